package server

import (
	"testing"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

func TestAFeedsPageEndsAtTheBlockThatFillsIt(t *testing.T) {
	const perBlock, entryBytes = 4, filteredPageBytes / 6
	var blocks []*ledger.Block
	var all []pack.Proved
	for n := range 5 {
		b := &ledger.Block{Packs: make([]ledger.Listing, 1)}
		b.First, b.Count = ledger.Position(n*perBlock), perBlock
		b.Packs[0].Count, b.Packs[0].Bytes = perBlock, perBlock*entryBytes
		for p := b.First; p < b.End(); p++ {
			all = append(all, pack.Proved{Position: p, Entry: make([]byte, entryBytes)})
		}
		blocks = append(blocks, b)
	}
	for name, c := range map[string]struct {
		proved          []pack.Proved
		blocks, entries int
	}{
		"all are owed":         {all, 2, 8},
		"the later ones are":   {all[9:], 4, 7},
		"few of many are":      {[]pack.Proved{all[0], all[5], all[10], all[19]}, 5, 4},
		"none of them is owed": {nil, 5, 0},
	} {
		likely := filling(blocks, pack.Positions(c.proved))
		if kept, count := withinPage(blocks, c.proved); likely != c.blocks || count != c.blocks || len(kept) != c.entries {
			t.Errorf("%s: %d blocks were likely, and %d are kept, with %d entries", name, likely, count, len(kept))
		}
	}
}

func TestAFeedHasWidePagesUnlessItsBodiesComeFromTheArchive(t *testing.T) {
	f := &feeder{lister: lister{host: &host{isFar: func(h ledger.Height) bool { return h < 5 }}}}
	far := f.width()
	f.byExcerpts = true
	held := f.width()
	f.byExcerpts, f.sent = false, 4
	if near := f.width(); far != filteredPageBytes || held != widePageBytes || near != widePageBytes {
		t.Errorf("the widths are %d, %d while holders give the entries, and %d of blocks that are not trimmed", far, held, near)
	}
}
