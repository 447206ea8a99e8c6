package paxos

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

func TestAnAcceptorWitnessesOnlyWhatItHasFoundItself(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v := newVictim(t, l)
	for range 10 {
		v.mustHear(committed(l, l.Add(state.Controls{}).Height))
	}
	v.mustHear(committed(l, l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 10, Archive: ledger.Hash{1}})).Height))
	finding := func(fact state.Fact, low, high, at ledger.Height) state.Finding {
		return state.Finding{Fact: fact, Blocks: ranges.Range{Low: low, High: high}, At: at}
	}
	v.ObserveFindings(state.Findings{finding(state.Checked, 1, 3, 10), finding(state.Checked, 4, 6, 11), finding(state.Checked, 8, 9, 11)})
	for f, want := range map[state.Finding]bool{
		finding(state.Checked, 1, 6, 10): true,
		finding(state.Checked, 1, 6, 11): false,
		finding(state.Checked, 4, 9, 10): false,
		finding(state.Sealed, 1, 3, 0):   false,
	} {
		if got := v.witnesses(state.Deed{Kind: state.Attest, Finding: f}); got != want {
			t.Errorf("it witnessed %+v: %v", f, got)
		}
	}
}
