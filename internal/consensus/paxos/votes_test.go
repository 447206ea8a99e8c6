package paxos

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func (v *victim) voteOf(node int, tip ledger.Tip) *Vote {
	return &Vote{Tip: tip, Vote: v.log.Certify(tip, v.log.Seat(node)).Votes[0]}
}

// overhears has some nodes each send the victim their own vote.
func (v *victim) overhears(tip ledger.Tip, nodes ...int) {
	for _, node := range nodes {
		v.isSent(node, v.voteOf(node, tip))
	}
}

func (v *victim) isSent(by int, m *Vote) {
	if err := v.Step(v.log.Seat(by).Node, m); err != nil {
		v.t.Fatal(err)
	}
}

func (v *victim) wantCommitted(tip ledger.Tip, want bool, when string) {
	v.t.Helper()
	if got := v.chain.Height() >= tip.Height; got != want {
		v.t.Fatalf("%s: the block is committed: %v", when, got)
	}
}

func TestAFollowerCommitsOnlyOnTheTrueVotesOfAMajority(t *testing.T) {
	l := ledgertest.New(1, 5, 1)
	v := newVictim(t, l)
	b := l.Append("order")
	tip := b.Tip()
	v.mustHear(outline(b))
	v.overhears(tip, 0, 2, 2)
	v.wantCommitted(tip, false, "two of five have voted, and one of them twice")
	v.overhears(tip, 5)
	v.wantCommitted(tip, false, "so has a spare")
	v.isSent(0, v.voteOf(3, tip))
	v.wantCommitted(tip, false, "a vote has come from another node than its voter")
	other := tip
	other.Hash[0]++
	v.overhears(other, 3)
	v.wantCommitted(tip, false, "a third has voted for another block")
	forged := v.voteOf(3, tip)
	forged.Vote.Signature[0]++
	v.isSent(3, forged)
	v.wantCommitted(tip, false, "a third has sent a bad signature")
	v.overhears(tip, 4)
	v.wantCommitted(tip, true, "three have voted")
	if v.overhears(tip, 3); len(v.follower.overheard) > 0 {
		t.Error("votes for a committed block are kept")
	}
}

func TestVotesThatOvertakeTheirBlockOutlastAnotherSeatsFlood(t *testing.T) {
	l := ledgertest.New(1, 5, 0)
	v := newVictim(t, l)
	b := l.Append("order")
	v.overhears(b.Tip(), 0, 2, 3)
	for i := range 2 * maxOverheard {
		v.isSent(4, &Vote{Tip: ledger.Tip{Round: b.Round, Height: b.Height + ledger.Height(i)}, Vote: ledger.Vote{By: l.Seat(4)}})
	}
	if kept := len(v.follower.overheard[l.Seat(4)]); kept != maxOverheard {
		t.Errorf("%d votes of one seat are kept", kept)
	}
	v.mustHear(outline(b))
	v.wantCommitted(b.Tip(), true, "the block has come")
}
