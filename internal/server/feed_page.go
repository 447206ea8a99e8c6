package server

import (
	"bytes"
	"cmp"
	"context"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// This file sizes a feed's pages, and reads their entries. A source lacks some bodies: an acceptor two in seven, and a replica those that are late.
// Each page then costs a round trip to the holders, so a feed keeps up only if a page covers more of the log than that lasts.

// widePageBytes is the packs that one page may draw on. It leaves room for a whole span, which is a quarter of a second of the peak.
const widePageBytes = 64 << 20

// An ExcerptReader is [follow.BodyFetcher.Excerpts].
type ExcerptReader func(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position, inTurn func(bytes int, work func()) error) ([]pack.Proved, error)

// width returns the bytes of packs that the next page may draw on.
func (f *feeder) width() int {
	if !f.byExcerpts && f.isFar != nil && f.isFar(f.sent+1) { // they are likely to come from the archive
		return filteredPageBytes
	}
	return widePageBytes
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

// sharedByFeeds returns a block's shared positions that are owed to the feeds which have yet to send the block.
func (s *host) sharedByFeeds(height ledger.Height) []ledger.Position {
	waiting := map[string]bool{}
	for key := range s.feeders.Range {
		if f := key.(*feeder); ledger.Height(f.passed.Load()) < height {
			waiting[f.hospital] = true
		}
	}
	return s.feeds.Shared(height, func(hospital string) bool { return waiting[hospital] })
}

// A sharedLog is the [Held] of feeds. What several hospitals are owed is read once for all their streams.
type sharedLog struct {
	*readServer
	byExcerpts *bool // cleared if a read needs a body that is not here
}

func (l sharedLog) Read(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position) ([]pack.Proved, error) {
	return l.excerpts.Read(ctx, blocks, positions, l.readAfresh)
}

// readAfresh is a [pack.Reader]. It waits for a whole body only if no holder gives the entries alone.
func (l sharedLog) readAfresh(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position) ([]pack.Proved, error) {
	proved, err := l.readExcerpts(ctx, blocks, positions, func(size int, work func()) error {
		return cmp.Or(l.pacer.inTurn(ctx, func() error { work(); return nil }), l.quotas.meters.readBytes.spend(ctx, pageCost+size))
	})
	if err != nil {
		return nil, err
	}
	var lacking []ledger.Position
	for _, p := range proved {
		if p.Entry == nil {
			lacking = append(lacking, p.Position)
		}
	}
	for len(lacking) > 0 {
		step := lacking[:withinBytes(blocks, lacking, filteredPageBytes)]
		*l.byExcerpts = false
		read, err := fullLog{l.readServer, 2 * filteredPageBytes}.Read(ctx, blocks, step)
		for _, p := range read {
			p.Entry = bytes.Clone(p.Entry) // or the page would hold all its packs
			proved[countBefore(positions, p.Position)] = p
		}
		if len(read) < len(step) {
			return proved[:countBefore(positions, step[len(read)])], err
		}
		lacking = lacking[len(step):]
	}
	return proved, nil
}

// withinBytes returns how many positions there are up to the end of the block at which their packs pass a size.
func withinBytes(blocks []*ledger.Block, positions []ledger.Position, most int) int {
	for _, b := range blocks {
		most -= packBytes(b, pack.Holding(positions))
		if most < 0 {
			return countBefore(positions, b.End())
		}
	}
	return len(positions)
}
