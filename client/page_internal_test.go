package client

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A writer whose every other condition fails can give its pack thousands of skips, and the tree over the listings hashes them all.
func TestAFreshFilteredReadProvesEachPackOnce(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	var packs []*ledger.Pack
	for p := range 4 {
		entries := make([]ledger.Entry, 64)
		for i := range entries {
			entries[i] = ledgertest.Entry(uint64(p*len(entries)+i+1), "x")
			entries[i].Key = "patient"
			if i%2 == 1 {
				entries[i].Condition = &ledger.Mark{}
			}
		}
		packs = append(packs, l.Pack(entries...))
	}
	b := l.List(state.Controls{}, packs...)
	p := page{commit: *l.Commit(b.Height, b.Height)}
	if err := p.addBlocks(pageRequest{stop: b.End(), key: "patient", outlined: true}, []*ledger.Block{b.Block}, nil); err != nil {
		t.Fatal(err)
	}
	placements := map[*ledger.Placement]bool{}
	for _, e := range p.entries {
		if err := l.Lineage.CheckReceipt(e.Receipt); err != nil {
			t.Fatal(err)
		}
		placements[e.Receipt.Pack] = true
	}
	if len(p.entries) != int(b.Count) || len(placements) != len(packs) {
		t.Errorf("%d entries of %d packs have %d placements", len(p.entries), len(packs), len(placements))
	}
}
