package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

func TestVotesGoToEveryAcceptor(t *testing.T) {
	for protocol, want := range map[ledger.Protocol]int{8: 4, 9: 4} {
		t.Run(fmt.Sprint(protocol), func(t *testing.T) {
			s := tell(t, Options{Acceptors: 5, Protocol: protocol})
			voter, hearers := s.followers()[0], map[*Machine]bool{}
			s.Intercept = func(from, to *Machine, m paxos.Message) bool {
				if is[*paxos.Vote](m) && from == voter && to != voter {
					hearers[to] = true
				}
				return true
			}
			s.append()
			s.Run(time.Second)
			if len(hearers) != want {
				t.Errorf("in version %d, %d nodes were sent a follower's votes, want %d", protocol, len(hearers), want)
			}
		})
	}
}

func TestTheLeadPassesToTheNearestAcceptorUnlessItsVotesAreLate(t *testing.T) {
	for _, late := range []time.Duration{0, 60 * time.Millisecond} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			s := tell(t, Options{Acceptors: 7})
			old, nearest := s.Leader(), s.followers()[0]
			for _, m := range s.Members() {
				m.reach = 30 * time.Millisecond
			}
			old.reach, nearest.reach = 10*time.Millisecond, 10*time.Millisecond
			s.append()
			s.Run(100 * time.Millisecond)
			s.Distance(nearest, late/2)
			for range 50 {
				s.append()
			}
			s.Replace(old)
			s.await("a successor", func() bool { return s.Leader() != nil && s.Leader() != old })
			if got := s.Leader() == nearest; got != (late == 0) {
				t.Errorf("the nearest acceptor leads: %v", got)
			}
		})
	}
}
