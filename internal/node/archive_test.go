package node

import (
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestALeaverWithNoAddressForTheArchiveHasReadNothingBack(t *testing.T) {
	n := newBareNode(t, ledgertest.New(1, 3, 0)) // its seat is in no charter
	status := n.Status()
	status.Membership.Archive = ledger.Hash{1}
	status.Membership.Member(status.Seat.Node).Standing = state.Leaving
	held := paxos.Holding{Oldest: 100}
	if said := n.withReading(held); said != held.WithReadBelow(0) {
		t.Errorf("it says that it has read %d entries back", said.Lacking)
	}
}
