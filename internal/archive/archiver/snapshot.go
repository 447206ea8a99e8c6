package archiver

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// The archive gets a snapshot about every snapshotBlocks, so a restore replays no more outlines than that.
	snapshotBlocks = 1 << 16
	snapshotEvery  = 4 * time.Second // on average, so that the acceptors seldom look at the same moment
	// maxSnapshotsTried bounds the false snapshots that one look reads.
	maxSnapshotsTried = 4
	// A snapshot is read again after this many times as long as that took.
	snapshotRestFactor = 1000
)

// kept is what one acceptor knows to be in the archive besides the segments and the charters.
type kept struct {
	snapshot ledger.Height // the height of a sound snapshot, or 0
	outlines ledger.Height // those that a restore needs, up to this block, will not expire
	listed   ledger.Height // with discard: the archive has been listed up to this block,
	skipped  ledger.Height // and this is the last that it never got
	era      uint64        // the recoveries up to this era
	until    time.Time     // after this it looks at all of that again
}

// keepSnapshots sees to it that the archive has every recovery, and a snapshot that a restore can go on from. Each acceptor
// looks for itself, so that no one of them can withhold either.
func (k *Keeper) keepSnapshots(ctx context.Context) time.Duration {
	status, watching := k.tending()
	began := time.Now()
	if !watching || began.After(k.kept.until) {
		k.kept = kept{} // the archive may not be as it was
	}
	if !watching {
		return max(k.rest(status), choreEvery)
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	marker := status.Membership.Archive
	era := status.Committed.Round.Generation.Era()
	if k.kept.era != era && k.keepRecoveries(ctx, marker) == nil {
		k.kept = kept{era: era}
	}
	if status.Snapshot != nil {
		if oldest := k.oldestUseful(ctx, status); k.kept.snapshot < oldest {
			k.kept.snapshot = k.keepSnapshot(ctx, status, oldest)
			k.kept.until = time.Time{}
		}
	}
	k.keepOutlines(ctx, status)
	if k.kept.until.IsZero() {
		k.kept.until = time.Now().Add(min(max(listingLasts, snapshotRestFactor*time.Since(began)), disk.LongestScrubPause))
	}
	return rand.N(2 * snapshotEvery) //nolint:gosec // any spread will do
}

// oldestUseful returns the height of the oldest snapshot that will do. A restore replays every block from its snapshot
// on, so none of those may be lost, written off, or ageing. The node's own is the best that there is.
func (k *Keeper) oldestUseful(ctx context.Context, status *paxos.Status) ledger.Height {
	own := status.Snapshot.Height
	oldest := max(max(own, snapshotBlocks)-snapshotBlocks+1, k.owedFrom(status))
	for _, gap := range slices.Concat(k.gaps(status), k.lost(status)) {
		oldest = max(oldest, gap.High+1)
	}
	if k.config.Discard {
		oldest = max(oldest, k.lastSkipped(ctx, disk.Range{Low: oldest, High: status.Membership.KeepFrom - 1})+1)
	}
	if k.archive.Expire > 0 {
		heights := disk.Range{Low: oldest, High: own}
		oldest += ledger.Height(sort.Search(heights.Len(), func(i int) bool { //nolint:gosec // not negative
			header, err := k.dated(ctx, heights.Low+ledger.Height(i)) //nolint:gosec // not negative
			return err == nil && !k.ageing(header)
		}))
	}
	return min(oldest, own)
}

// lastSkipped returns the last of some blocks that the archive lacks, or 0. A log that discards goes on without
// the archive, so the lack of their entries is no damage, and nothing else looks for it.
func (k *Keeper) lastSkipped(ctx context.Context, heights disk.Range) ledger.Height {
	heights.Low = max(heights.Low, k.kept.listed+1)
	for _, kind := range []archive.Kind{archive.Evidence, archive.Outlines, archive.Bodies} {
		gaps, err := k.reader.Gaps(ctx, kind, heights)
		if err != nil {
			return k.kept.skipped // the next look lists them again
		} else if n := len(gaps); n > 0 {
			k.kept.skipped = max(k.kept.skipped, gaps[n-1].High)
		}
	}
	k.kept.listed = heights.High
	return k.kept.skipped
}

// ageing reports whether a restore must no longer count on a block's outline, in a store that may let it expire. If every node
// is lost before that, all later blocks are nearly as old, and [archive.Archive.MayHaveExpired] holds of them too when this one goes.
func (k *Keeper) ageing(block *ledger.Header) bool {
	age := min(k.archive.Expire/2, max(k.archive.Expire/20, time.Minute))
	return k.archive.Expire > 0 && time.Since(time.UnixMilli(int64(block.Time))) >= age //nolint:gosec // a time
}

// keepOutlines keeps the outlines from the last checkpoint up from expiring. A quiet log may make no newer checkpoint in time.
func (k *Keeper) keepOutlines(ctx context.Context, status *paxos.Status) {
	h := max(k.kept.outlines+1, k.owed(status, archive.Evidence).Low)
	if status.Snapshot != nil {
		h = max(h, status.Snapshot.Height)
	}
	for k.archive.Expire > 0 && h < status.Membership.KeepFrom {
		if header, err := k.dated(ctx, h); err != nil || !k.ageing(header) {
			return // another acceptor has a header that this one lacks
		}
		through, err := k.reader.KeepOutlines(ctx, status.Membership.Archive, h)
		if archive.Lacks(err) {
			through = h // a later look tries it again
		} else if err != nil {
			return
		}
		k.kept.outlines = through
		h = through + 1
	}
}

func (k *Keeper) keepRecoveries(ctx context.Context, marker ledger.Hash) error {
	found, err := k.reader.FindEras(ctx)
	if errors.Is(err, archive.ErrUnknownEra) {
		err = nil // if that was a recovery, it is put again
	}
	for _, recovery := range k.config.Lineage.Recoveries() {
		if err == nil && !slices.Contains(found, recovery.Era()) {
			err = k.archive.PutRecovery(ctx, marker, recovery)
		}
	}
	return err
}

// keepSnapshot returns the height of a sound snapshot in the archive that is at or above oldest, or 0.
func (k *Keeper) keepSnapshot(ctx context.Context, status *paxos.Status, oldest ledger.Height) ledger.Height {
	own := status.Snapshot
	names, err := k.reader.SnapshotsFrom(ctx, oldest)
	if err != nil {
		return 0
	}
	most := 2*uint64(ledger.Size(own)) + segmentBytes //nolint:gosec // not negative
	names = slices.DeleteFunc(names, func(n archive.Name) bool { return n.High > status.Committed.Height || n.Bytes > most })
	for _, n := range names[:min(len(names), maxSnapshotsTried)] {
		if n.High >= status.Membership.KeepFrom {
			return 0 // it cannot be verified until its checkpoint is archived too
		} else if _, err := k.reader.Snapshot(ctx, n); err == nil {
			return n.High
		} else if !archive.Unusable(err) {
			return 0
		}
	}
	if own.Height < status.Membership.KeepFrom {
		if _, err := k.reader.Find(ctx, own.Height, archive.WithOutlines); err != nil {
			return 0 // no copy can be verified without its checkpoint, so each look would add another
		}
	}
	if k.archive.PutSnapshot(ctx, status.Membership.Archive, status.Committed.Round.Generation.Era(), own) != nil {
		return 0
	}
	return own.Height
}
