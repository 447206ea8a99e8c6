package verify

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// A store gets a snapshot about every snapshotBlocks, so a restore replays no more outlines than that.
	snapshotBlocks = 1 << 16
	snapshotEvery  = 4 * time.Second // on average, so that the acceptors seldom look at the same moment
	// maxSnapshotsTried bounds the false snapshots that one look reads.
	maxSnapshotsTried = 4
	// A snapshot is read again after this many times as long as that took.
	snapshotRestFactor = 1000
)

// snapshotsChore sees to it that a store has every recovery, and a snapshot from which a restore can go on with that store alone.
// Each acceptor looks for itself, so that no one of them can withhold either.
type snapshotsChore struct {
	store *Store

	snapshot ledger.Height // the height of a sound snapshot, or 0
	outlines ledger.Height // those that a restore needs, up to this block, will not expire
	listed   ledger.Height // with discard: the store has been listed up to this block,
	skipped  ledger.Height // and this is the last that it never got
	era      uint64        // the store has the recoveries up to this era
	until    time.Time     // after this all of that is looked at again
}

func newSnapshots(s *Store) chore { return (&snapshotsChore{store: s}).step }

func (c *snapshotsChore) step(ctx context.Context, w *watch) time.Duration {
	began := time.Now()
	if began.After(c.until) {
		*c = snapshotsChore{store: c.store}
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	if era := w.status.Committed.Round.Generation.Era(); c.era != era && c.keepRecoveries(ctx, w.marker) == nil {
		*c = snapshotsChore{store: c.store, era: era}
	}
	if w.status.Snapshot != nil && len(w.has) > 0 {
		if oldest := c.oldestUseful(ctx, w); c.snapshot < oldest {
			c.snapshot, c.until = c.keepSnapshot(ctx, w, oldest), time.Time{}
		}
	}
	c.keepOutlines(ctx, w)
	if c.until.IsZero() {
		c.until = time.Now().Add(min(max(leastLasting, snapshotRestFactor*time.Since(began)), disk.LongestScrubPause))
	}
	return rand.N(2 * snapshotEvery) //nolint:gosec // any spread will do
}

func (c *snapshotsChore) keepRecoveries(ctx context.Context, marker ledger.Hash) error {
	found, err := c.store.whole.linked.FindEras(ctx)
	if errors.Is(err, archive.ErrUnknownEra) {
		err = nil // if that was a recovery, it is put again
	}
	for _, recovery := range c.store.config.Lineage.Recoveries() {
		if err == nil && !slices.Contains(found, recovery.Era()) {
			err = c.store.archive.PutRecovery(ctx, marker, recovery)
		}
	}
	return err
}

// oldestUseful returns the height of the oldest snapshot that will do. A restore replays every block from its snapshot
// on, so the store must lack none of those, and none may be written off or ageing. The node's own is the best that there is.
func (c *snapshotsChore) oldestUseful(ctx context.Context, w *watch) ledger.Height {
	m, own := w.status.Membership, w.status.Snapshot.Height
	oldest := max(own, snapshotBlocks) - snapshotBlocks + 1
	gaps := unowed(m).Union(w.has.Holes(ranges.Range{Low: 1, High: min(w.top(), max(m.KeepFrom, 1)-1)}))
	if listed := m.Store(c.store.name); listed != nil {
		gaps = gaps.Union(listed.Damaged)
	}
	if len(gaps) > 0 {
		oldest = max(oldest, gaps[len(gaps)-1].High+1)
	}
	if c.store.config.Discard {
		oldest = max(oldest, c.lastSkipped(ctx, ranges.Range{Low: oldest, High: w.top()})+1)
	}
	if c.store.archive.Expire > 0 {
		blocks := ranges.Range{Low: oldest, High: own}
		oldest += ledger.Height(sort.Search(blocks.Len(), func(i int) bool { //nolint:gosec // not negative
			header, err := c.store.verifier.dated(ctx, blocks.Low+ledger.Height(i)) //nolint:gosec // not negative
			return err == nil && !c.ageing(header)
		}))
	}
	return min(oldest, own)
}

// lastSkipped returns the last of some blocks that the store lacks, or 0. A log that discards goes on without
// the stores, so the lack of their entries is no damage, and nothing else looks for it.
func (c *snapshotsChore) lastSkipped(ctx context.Context, blocks ranges.Range) ledger.Height {
	blocks.Low = max(blocks.Low, c.listed+1)
	for _, kind := range []archive.Kind{archive.Evidence, archive.Outlines, archive.Bodies} {
		gaps, err := c.store.whole.linked.Gaps(ctx, kind, blocks)
		if err != nil {
			return c.skipped // the next look lists them again
		} else if n := len(gaps); n > 0 {
			c.skipped = max(c.skipped, gaps[n-1].High)
		}
	}
	c.listed = blocks.High
	return c.skipped
}

// ageing reports whether a restore must no longer count on a block's outline, in a store that may let it expire. If every node
// is lost before that, all later blocks are nearly as old, and [archive.Archive.MayHaveExpired] holds of them too when this one goes.
func (c *snapshotsChore) ageing(block *ledger.Header) bool {
	expire := c.store.archive.Expire
	return expire > 0 && time.Since(time.UnixMilli(int64(block.Time))) >= min(expire/2, max(expire/20, time.Minute)) //nolint:gosec // a time
}

// keepSnapshot returns the height of a sound snapshot in the store that is at or above oldest, or 0.
func (c *snapshotsChore) keepSnapshot(ctx context.Context, w *watch, oldest ledger.Height) ledger.Height {
	own, reader := w.status.Snapshot, c.store.whole.linked
	names, err := reader.SnapshotsFrom(ctx, oldest)
	if err != nil {
		return 0
	}
	most := 2*uint64(ledger.Size(own)) + segmentBytes //nolint:gosec // not negative
	names = slices.DeleteFunc(names, func(n archive.Name) bool { return n.High > w.status.Committed.Height || n.Bytes > most })
	for _, n := range names[:min(len(names), maxSnapshotsTried)] {
		if n.High > w.top() {
			return 0 // it cannot be verified until its checkpoint is archived too
		} else if _, err := reader.Snapshot(ctx, n); err == nil {
			return n.High
		} else if !archive.Unusable(err) {
			return 0
		}
	}
	if own.Height <= w.top() {
		if _, err := reader.Find(ctx, own.Height, archive.WithOutlines); err != nil {
			return 0 // no copy can be verified without its checkpoint, so each look would add another
		}
	}
	if c.store.archive.PutSnapshot(ctx, w.marker, w.status.Committed.Round.Generation.Era(), own) != nil {
		return 0
	}
	return own.Height
}

// keepOutlines keeps the outlines from the last checkpoint up from expiring. A quiet log may make no newer checkpoint in time.
func (c *snapshotsChore) keepOutlines(ctx context.Context, w *watch) {
	s := c.store
	h := max(c.outlines+1, w.status.Membership.OwedFrom())
	if w.status.Snapshot != nil {
		h = max(h, w.status.Snapshot.Height)
	}
	for s.archive.Expire > 0 && h <= w.top() {
		if header, err := s.verifier.dated(ctx, h); err != nil || !c.ageing(header) {
			return // another acceptor has a header that this one lacks
		}
		through, err := s.whole.linked.KeepOutlines(ctx, w.marker, h)
		if archive.Lacks(err) {
			through = c.copyOutlines(ctx, w.marker, h)
		} else if err != nil {
			return
		}
		c.outlines, h = through, through+1
	}
}

// copyOutlines takes a block's outline from another store, for one that was filled after it had expired.
// It returns the last block that it has dealt with. If no store has the outline, a later look tries again.
func (c *snapshotsChore) copyOutlines(ctx context.Context, marker ledger.Hash, h ledger.Height) ledger.Height {
	for _, from := range c.store.present() {
		p, err := from.salvaged.find(ctx, h, archive.WithOutlines)
		if err == nil && c.store.archive.CopyOutlines(ctx, marker, from.lineage, p) == nil {
			return p.Name.High
		}
	}
	return h
}
