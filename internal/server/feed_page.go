package server

import (
	"context"
	"time"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// This file sizes a feed's pages. A source lacks some bodies: an acceptor two in seven, and a replica those that are late.
// Each page then costs a fetch, so a feed keeps up only if a page covers more of the log than a fetch lasts.

const (
	// widePageBytes is the packs that one page may open. It leaves room for a whole span, which is a quarter of a second of the peak.
	widePageBytes = 64 << 20
	// Streams within nearLag of the newest root share their reading. Any other holds its packs alone, so only a few have wide pages at once.
	nearLag      = 10 * time.Second
	maxWidePages = 4
)

// width returns the bytes of packs that the next page may open, and a function to call once it is made.
func (f *feeder) width() (_ int, done func()) {
	if f.near {
		return widePageBytes, func() {}
	} else if f.widePages.Add(1) <= maxWidePages && (f.isFar == nil || !f.isFar(f.sent+1)) {
		return widePageBytes, func() { f.widePages.Add(-1) }
	}
	f.widePages.Add(-1)
	return filteredPageBytes, func() {}
}

// filling returns how many blocks are likely to fill a page with the entries at some positions. It takes each for the mean of its block.
func filling(blocks []*ledger.Block, positions []ledger.Position) (count int) {
	for size := 0; count < len(blocks) && size <= filteredPageBytes; count++ {
		b := blocks[count]
		if n := countBefore(positions, b.End()); n > 0 {
			size += packBytes(b, func(*ledger.Listing, ledger.Position) bool { return true }) / int(b.Count) * n //nolint:gosec // a block's count
			positions = positions[n:]
		}
	}
	return count
}

// withinPage cuts some blocks' entries after the block that fills a page, and returns how many blocks are left.
func withinPage(blocks []*ledger.Block, proved []pack.Proved) (_ []pack.Proved, count int) {
	size := 0
	for _, p := range proved {
		size += len(p.Entry)
		if size > filteredPageBytes {
			last := blockWith(blocks, p.Position)
			proved, _ = pack.CutProved(proved, blocks[last].End())
			return proved, last + 1
		}
	}
	return proved, len(blocks)
}

// A sharedLog is the [Held] of feeds. What several hospitals are owed is read once for all their streams.
type sharedLog struct{ fullLog }

func (l sharedLog) Read(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position) ([]pack.Proved, error) {
	return l.excerpts.Read(ctx, blocks, positions, l.fullLog.Read)
}
