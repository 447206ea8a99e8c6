package archiver

import (
	"context"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/archive/verify"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// Until the log lists its stores, only KeepFrom records the archive's progress. It stands still while no trim may rest on the
// store. The log is still copied there, and the archivers learn from the listing how far they have got. No entry rests on that listing.
// Nor can the log record damage there, so each acceptor mends what its own scrub finds.

// listBlocks bounds one listing.
const listBlocks = 1 << 15

// mendBlocks bounds one copy.
const mendBlocks = 1024

// A backup is such a store's progress.
type backup struct {
	listing atomic.Pointer[listing] // nil until there has been one
	failure atomic.Pointer[error]   // of the last listing

	mu      sync.Mutex
	missing ranges.Ranges // what this node has found wanting, of the blocks that the listing had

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
		b.changeMissing(func(ranges.Ranges) ranges.Ranges { return nil })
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

// changeMissing returns the blocks that are missing afterwards.
func (b *backup) changeMissing(change func(ranges.Ranges) ranges.Ranges) ranges.Ranges {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.missing = change(b.missing)
	return b.missing
}

// note takes what a reading or a copy has found.
func (b *backup) note(r verify.Result) {
	b.changeMissing(func(missing ranges.Ranges) ranges.Ranges { return missing.Minus(r.Sound).Union(r.Missing) })
}

// lacks returns the missing blocks that are not written off.
func (b *backup) lacks(membership *state.Membership) ranges.Ranges {
	return b.changeMissing(func(missing ranges.Ranges) ranges.Ranges { return missing.Minus(membership.Custody.Lost) })
}

// keepMending stores again, from the nodes, what a backup has lost. A copy first reads the store, so it finds another acceptor's work.
func (s *store) keepMending(ctx context.Context) {
	a := s.archiver
	for turn := 0; a.config.Status().Membership.ReadsBack() && await.Sleep(ctx, await.Aligned(lookEvery)); {
		if standing := a.Store(s.name); len(standing.lost) > 0 && standing.Marker != (ledger.Hash{}) {
			turn++
			blocks := standing.lost[turn%len(standing.lost)].Top(mendBlocks)
			r, _ := s.work.Copy(a.config.SparePace.Apply(ctx), standing.Marker, blocks, nil) // the loss stays reported
			s.backup.note(r)
		}
	}
}
