package archiver

import (
	"context"
	"sync/atomic"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// Until the log lists its stores, only KeepFrom records the archive's progress. It stands still while no trim may rest on the
// store. The log is still copied there, and the archivers learn from the listing how far they have got. No entry rests on that listing.

// listBlocks bounds one listing.
const listBlocks = 1 << 15

// A backup is such a store's progress.
type backup struct {
	listing atomic.Pointer[listing] // nil until there has been one
	failure atomic.Pointer[error]   // of the last listing

	was bool // the store was a backup when it was last present; it belongs to tick
}

// A listing has no gap from KeepFrom up to a height.
type listing struct {
	marker ledger.Hash
	below  ledger.Height
	ended  bool // it has once reached a gap, or the end of the log
}

// is reports whether the store is a backup. One that is away stays what it was.
func (b *backup) is(membership *state.Membership, present bool, verdict *custody.Verdict) bool {
	if present {
		b.was = verdict.Archive == ledger.Hash{}
	}
	b.was = b.was && membership.ReadsBack()
	if !b.was {
		b.listing.Store(nil) // a store that becomes protected is given everything again, and has it checked
	}
	return b.was
}

// copied returns the blocks that need no upload to the store with a marker, and whether that is known. The zero marker stands for any.
func (b *backup) copied(marker ledger.Hash) (_ ranges.Ranges, known bool) {
	l := b.listing.Load()
	if l == nil || marker != l.marker && marker != (ledger.Hash{}) {
		return nil, false
	}
	return ranges.Ranges{}.With(ranges.Range{Low: 1, High: l.below - 1}), l.ended
}

// follow takes the listing a step further, and reports whether there is more to list at once.
func (b *backup) follow(ctx context.Context, s *store, marker ledger.Hash) (more bool) {
	status := s.archiver.config.Status()
	next := listing{marker: marker}
	if last := b.listing.Load(); last != nil && last.marker == marker {
		next = *last
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	blocks := ranges.Range{Low: max(next.below, status.Membership.KeepFrom, 1), High: status.Committed.Height}.Bottom(listBlocks)
	gaps, err := archive.NewReader(s.place, s.archiver.config.Lineage.Branch()).Gaps(ctx, archive.Evidence, blocks)
	if err != nil {
		b.failure.Store(&err)
		return false
	}
	b.failure.Store(nil)
	next.below = max(blocks.Low, blocks.High+1)
	if len(gaps) > 0 {
		next.below = gaps[0].Low
	}
	more = len(gaps) == 0 && next.below <= status.Committed.Height
	next.ended = next.ended || !more
	b.listing.Store(&next)
	return more
}
