package server

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestANodeGivesNoReceiptWithALineageThatDoesNotVerify(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("before the anchor")
	l.Open(l.ByYield(l.Seat(1), l.Group(0, 1, 2)))
	l.Append("after it")
	s := &host{lineage: ledger.NewLineage(l.Genesis)}
	if err := s.lineage.Add(l.Anchor()); err != nil {
		t.Fatal(err)
	}
	if _, err := s.document(l.Receipt(0), true); err == nil {
		t.Error("it gives a receipt whose charter it lacks")
	}
	if _, err := s.document(l.Receipt(1), true); err != nil {
		t.Error(err)
	}
}
