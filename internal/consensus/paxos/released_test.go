package paxos

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestAReleasedNodeGivesNoBlocks(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	l.Append("order")
	serves := func() bool {
		v := newVictim(t, l)
		if err := v.Step(l.Seat(2).Node, &Fetch{From: 1}); err != nil {
			t.Fatal(err)
		}
		return len(v.Effects().Serve) > 0
	}
	if !serves() {
		t.Fatal("a node in service gives none")
	}
	l.Command(ledger.Replacing("n2=n4"))
	l.Reconcile()
	l.Release(l.Seat(1).Node)
	if serves() {
		t.Error("it gives blocks to a node that may have been revoked since")
	}
}
