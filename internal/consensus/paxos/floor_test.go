package paxos

import (
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestNoLiarCanBuildOnAnUnsureRoundOfALogThatIsNotYetLifted(t *testing.T) {
	l := ledgertest.NewAt(ledger.FirstProtocol, 1, 5, 0)
	v := newVictim(t, l)
	unsure := l.ByPromises(l.Seat(0), l.Charter().Acceptors)
	l.Answer(&unsure.Promises[0], 2, l.Group(0, 2, 3, 4)...)
	if v.hear(pending(l, l.Open(unsure).Height)) == nil {
		t.Error("it holds a block of a round that old disks could have opened")
	}
	above := l.ByYield(l.Seat(0), l.Charter().Acceptors)
	_ = v.hear(pending(l, l.Open(above).Height)) // it may refuse the block, or ask for its parent
	if slices.ContainsFunc(v.said, func(s ledger.Statement) bool { return s.Kind == ledger.KindVote && s.Tip.Round == above.Round }) {
		t.Error("it voted above that round")
	}
}
