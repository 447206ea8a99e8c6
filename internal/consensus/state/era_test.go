package state_test

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestAnEraBeginsWithJustTheSignedChanges(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	seats := ledger.Group{{Node: l.Seat(0).Node, Incarnation: 2}}
	signed := []state.Change{{Kind: state.Recover, Matchmakers: seats}}
	charter := l.ByRecovery(nil, seats[0], seats, seats)
	charter.Recovery.Changes = state.HashChanges(signed)
	charter.Recovery = charter.Recovery.Sign(l.ID, l.RecoveryKey)
	check(t, l.Lineage.Add(charter))
	for name, controls := range map[string]state.Controls{
		"":                 {Changes: signed},
		"no changes":       {},
		"a revocation too": {Changes: append(signed, state.Change{Kind: state.Revoke, Node: l.Seat(1).Node})},
		"a checkpoint too": {Changes: signed, Checkpoint: &ledger.Hash{}},
	} {
		header := ledger.Header{Round: charter.Round, Charter: charter.Hash(), Height: 2, Parent: charter.Base.Hash()}
		b := &state.Block{Block: &ledger.Block{Proposal: ledger.Proposal{Header: header}}, Controls: controls}
		if err := l.State.Clone().Seal(b); (err == nil) != (name == "") {
			t.Errorf("with %q: %v", name, err)
		}
	}
}
