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

var lateCommits = []lateCommit{{8, false}, {9, false}, {9, true}}

// commitLate has the followers hold the leader's next two blocks, and only then commit a block at the height of the first.
// If the leader lies, that block is a twin of the first. The leader is then gone for good.
// So many followers as rivals get the twin last, and so vote for the longer branch.
func (s story) commitLate(how lateCommit, lies bool, rivals int) {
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
	for _, to := range followers[:rivals] {
		for _, b := range blocks[1:] {
			to.step(leader, clone(b))
		}
	}
	for _, b := range blocks {
		tellAll(leader, b)
	}
	tip := blocks[0].Tip()
	s.await("every follower has voted", func() bool { return len(votes[tip]) == len(followers)-rivals })
	if rivals > 0 {
		own := ledger.Statement{Kind: ledger.KindVote, By: tip.Round.Leader, Tip: tip}.Sign(s.lineage.ID(), leader.key)
		votes[tip] = append(votes[tip], ledger.Vote{By: own.By, Signature: own.Signature})
	}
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

// wantOnlyTheLiarNamed ends the story with its usual checks, but that the audit may name the liar.
func (s story) wantOnlyTheLiarNamed() {
	s.t.Helper()
	report := s.auditor.Report()
	named := (&fork{worlds: [2]*World{s.World, s.World}}).checkNamed(report.Verdict)
	if err := errors.Join(s.err, named, s.checkRecalled(), s.checkProofs(s.lineage)); err != nil || report.Fork != nil || len(s.proofs) == 0 {
		s.t.Errorf("the honest nodes hold %d proofs against the liar, and the audit finds the fork %v: %v", len(s.proofs), report.Fork, err)
	}
	s.forked = true // which ends the checks
}

// The followers' tip is the top of the longer branch, which no round can build on.
func TestALongerRivalBranchStopsNoElection(t *testing.T) {
	for _, how := range lateCommits {
		for _, acceptors := range []int{3, 5, 7} {
			for rivals := range acceptors / 2 {
				t.Run(fmt.Sprintf("%+v, %d of %d voted for it", how, rivals, acceptors), func(t *testing.T) {
					s := tell(t, Options{Acceptors: acceptors, Protocol: how.Protocol, Seed: *firstSeed})
					s.commitLate(how, true, rivals)
					s.append()
					s.wantOnlyTheLiarNamed()
				})
			}
		}
	}
}

// With its own vote the liar has a certificate for each branch. That is a fork, though no honest node has been shown it.
func TestLimitACertifiableRivalBranchStopsElections(t *testing.T) {
	for _, how := range lateCommits {
		t.Run(fmt.Sprintf("%+v", how), func(t *testing.T) {
			s := tell(t, Options{Acceptors: 5, Protocol: how.Protocol})
			s.commitLate(how, true, 2)

			var broken error
			if !s.Append(timeout) {
				broken = errors.New("no append is taken, with four honest acceptors of five")
			}
			s.wantOnlyTheLiarNamed()
			knownbug.ExpectLimit(t, broken, "no append is taken")
		})
	}
}

func TestALateCommitOfAnHonestLeaderStopsNoElection(t *testing.T) {
	for _, how := range lateCommits {
		t.Run(fmt.Sprintf("%+v", how), func(t *testing.T) {
			s := tell(t, Options{Acceptors: 5, Protocol: how.Protocol})
			s.commitLate(how, false, 0)
			s.append()
		})
	}
}
