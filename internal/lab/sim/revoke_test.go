package sim

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

// The request is handed to the nodes as it is, so no client judges it.
func TestOneOperatorCannotRevokeTheQuorumAway(t *testing.T) {
	for name, target := range map[string]func(story) *Machine{"the leader": story.Leader, "a follower": func(s story) *Machine { return s.followers()[1] }} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, Options{Seed: 1, Acceptors: 3})
			down, live := s.followers()[0], target(s)
			down.PowerOff()
			s.hand(s.ownRequest(live, ledger.Revoking(live.Key())))
			for range 30 {
				s.Run(2 * time.Second)
				s.append()
			}
			if s.membership.IsRevoked(live.Key()) || !s.membership.BeingRevoked(live.Key()) {
				t.Fatalf("the revocation is not pending\n%s", s.describe())
			}
			down.Start()
			s.await("the revocation is in force", func() bool { return s.membership.IsRevoked(live.Key()) })
			s.append()
		})
	}
}

func TestALeaderCannotKeepItsOwnRevocationPending(t *testing.T) {
	s := tell(t, Options{Seed: 1, Acceptors: 3})
	liar := s.Leader()
	s.censor(liar, func(_ *Machine, m paxos.Message) bool {
		switch m.(type) {
		case *paxos.Petition, *paxos.Transfer:
			return true
		}
		return false
	})
	s.hand(s.ownRequest(liar, ledger.Revoking(liar.Key())))
	s.await("the revocation is in force", func() bool { return s.membership.IsRevoked(liar.Key()) })
	s.append()
}
