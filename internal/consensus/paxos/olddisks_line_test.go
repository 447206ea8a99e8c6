package paxos

import (
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A liar opens a round on two recalled answers, gets no vote, and yields to itself. If one answer was its own
// and the other a restored node's, a fork would name both.
func TestALiarCannotBuildOnAnUnsureRoundOfItsOwn(t *testing.T) {
	l := ledgertest.New(1, 5, 0)
	v := newVictim(t, l)
	unsure := l.ByPromises(l.Seat(0), l.Charter().Acceptors)
	l.Answer(&unsure.Promises[0], 2, l.Group(0, 2, 3, 4)...)
	v.mustRefuse(pending(l, l.Open(unsure).Height), "old disks could have opened")
	above := l.ByYield(l.Seat(0), l.Charter().Acceptors)
	_ = v.hear(pending(l, l.Open(above).Height)) // it may only seem early

	if slices.ContainsFunc(v.said, func(s ledger.Statement) bool { return s.Kind == ledger.KindVote && s.Tip.Round == above.Round }) {
		t.Error("it voted above a round that old disks could have opened")
	}
}
