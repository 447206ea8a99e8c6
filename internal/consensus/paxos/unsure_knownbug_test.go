package paxos

import (
	"errors"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestKnownBugAtVersion6ALiarCanBuildOnAnUnsureRound(t *testing.T) {
	l := ledgertest.NewAt(ledger.FirstProtocol, 1, 5, 0)
	v := newVictim(t, l)
	unsure := l.ByPromises(l.Seat(0), l.Charter().Acceptors)
	l.Answer(&unsure.Promises[0], 2, l.Group(0, 2, 3, 4)...)
	v.mustHear(pending(l, l.Open(unsure).Height))
	above := l.ByYield(l.Seat(0), l.Charter().Acceptors)
	v.mustHear(pending(l, l.Open(above).Height))
	var broken error
	if slices.ContainsFunc(v.said, func(s ledger.Statement) bool { return s.Kind == ledger.KindVote && s.Tip.Round == above.Round }) {
		broken = errors.New("it voted above a round that old disks could have opened")
	}
	knownbug.Expect(t, broken, "it voted above")
}
