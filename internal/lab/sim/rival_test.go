package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// A lateCommit is a way for acceptors to learn of a commit once they hold higher blocks.
type lateCommit struct {
	Protocol ledger.Protocol
	ByVotes  bool // each other's, and not the leader's certificate
}

var lateCommits = []lateCommit{{6, false}, {7, false}, {7, true}}

// commitLate has the followers hold the leader's next two blocks, and only then commit a block at the height of the first.
// If the leader lies, that block is a twin of the first. The leader is then gone for good.
func (s story) commitLate(how lateCommit, lies bool) {
	leader, followers := s.Leader(), s.followers()
	s.Run(time.Second)
	var blocks []*paxos.Propose
	votes := map[ledger.Tip][]ledger.Vote{}
	s.Intercept = func(from, _ *Machine, message paxos.Message) bool {
		switch m := message.(type) {
		case *paxos.Propose:
			if len(blocks) == 0 || blocks[len(blocks)-1].Height < m.Height {
				blocks = append(blocks, m)
			}
		case *paxos.Vote:
			if from != leader && !slices.Contains(votes[m.Tip], m.Vote) {
				votes[m.Tip] = append(votes[m.Tip], m.Vote)
			}
		}
		return !is[*paxos.Propose](message) && !is[*paxos.Vote](message) && !is[*paxos.Blocks](message)
	}
	for i := range 2 {
		leader.act(func() { leader.toLeader(&paxos.Barrier{Barrier: state.Barrier{Gateway: leader.Status().Seat}}) })
		s.await("the leader has proposed a block", func() bool { return len(blocks) > i })
	}
	if lies {
		s.liars[leader.Key()] = true
		twin := clone(blocks[0]).(*paxos.Propose)
		twin.Time++
		signAgain(twin, leader)
		blocks = slices.Insert(blocks, 0, twin)
	}
	tellAll := func(from *Machine, m paxos.Message) {
		for _, to := range followers {
			to.step(from, clone(m))
		}
	}
	for _, b := range blocks {
		tellAll(leader, b)
	}
	tip := blocks[0].Tip()
	s.await("every follower has voted", func() bool { return len(votes[tip]) == len(followers) })
	if how.ByVotes {
		for _, vote := range votes[tip] {
			tellAll(s.byKey[vote.By.Node], &paxos.Vote{Tip: tip, Vote: vote})
		}
	} else {
		tellAll(leader, &paxos.Certify{Certificate: ledger.Certificate{Tip: tip, Votes: votes[tip]}})
	}
	for _, m := range followers {
		if got := m.Status().Committed.Tip(); got != tip {
			s.t.Fatalf("%s has committed %v, want %v", m.Name, got, tip)
		}
	}
	leader.PowerOff()
	s.Intercept = nil
}

// Every promise names the top of the longer branch, which no round can build on.
func TestLimitALongerRivalBranchStopsElections(t *testing.T) {
	for _, how := range lateCommits {
		t.Run(fmt.Sprintf("%+v", how), func(t *testing.T) {
			s := tell(t, Options{Acceptors: 5, Protocol: how.Protocol})
			s.commitLate(how, true)

			var broken error
			if !s.Append(timeout) {
				broken = errors.New("no append is taken, with four honest acceptors of five")
			}
			if err := s.checkProofs(s.lineage); err != nil || len(s.proofs) == 0 {
				t.Errorf("the honest nodes hold %d proofs against the liar: %v", len(s.proofs), err)
			}
			knownbug.ExpectLimit(t, broken, "no append is taken")
		})
	}
}

func TestALateCommitOfAnHonestLeaderStopsNoElection(t *testing.T) {
	for _, how := range lateCommits {
		t.Run(fmt.Sprintf("%+v", how), func(t *testing.T) {
			s := tell(t, Options{Acceptors: 5, Protocol: how.Protocol})
			s.commitLate(how, false)
			s.append()
		})
	}
}
