package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestVerifyingAheadHidesNoForgeryAndSkipsNoCharter(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	for i := range 70 {
		l.Open(l.ByYield(l.Seat(i%3), l.Group(0, 1, 2)))
	}
	line := slices.Clone(l.Charters)
	forged := *line[len(line)-1]
	forged.Base.Signature[0]++
	line[len(line)-1] = &forged
	lineage := ledger.NewLineage(l.Genesis)
	var seen []*ledger.Charter
	for c := range lineage.VerifiedAhead(line) {
		seen = append(seen, c)
		if err := lineage.Add(c); c != &forged && err != nil || c == &forged && !errors.Is(err, ledger.ErrSignature) {
			t.Errorf("charter %d: got %v", len(seen), err)
		}
	}
	if !slices.Equal(seen, line) {
		t.Errorf("it yielded %d charters of %d, or out of order", len(seen), len(line))
	}
}
