package archiver

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// The archive gets a snapshot about every snapshotBlocks, so a restore replays no more outlines than that.
	snapshotBlocks = 1 << 16
	snapshotEvery  = 4 * time.Second // on average, so that the acceptors seldom look at the same moment
	// maxSnapshotsTried bounds the false snapshots that one look reads.
	maxSnapshotsTried = 4
)

// kept is what one acceptor knows to be in the archive besides the segments.
type kept struct {
	snapshot ledger.Height // the height of a sound snapshot, or 0
	era      uint64        // the recoveries up to this era
}

// keepSnapshots sees to it that the archive has every recovery, and a recent snapshot. Each acceptor
// looks for itself, so that no one of them can withhold either.
func (k *Keeper) keepSnapshots(ctx context.Context) time.Duration {
	status, watching := k.watching()
	if !watching {
		k.kept = kept{} // the archive may not come back as it was
		return max(k.rest(status), choreEvery)
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	marker := status.Membership.Archive
	era := status.Committed.Round.Generation.Era()
	if k.kept.era != era && k.keepRecoveries(ctx, marker) == nil {
		k.kept = kept{era: era}
	}
	if s := status.Snapshot; s != nil && (k.kept.snapshot == 0 || s.Height >= k.kept.snapshot+snapshotBlocks) {
		k.kept.snapshot = max(k.kept.snapshot, k.keepSnapshot(ctx, marker, era, s))
	}
	return rand.N(2 * snapshotEvery) //nolint:gosec // any spread will do
}

func (k *Keeper) keepRecoveries(ctx context.Context, marker ledger.Hash) error {
	found, err := k.reader.FindEras(ctx)
	if errors.Is(err, archive.ErrWithheld) {
		err = nil // if that was a recovery, it is put again
	}
	for _, recovery := range k.config.Lineage.Recoveries() {
		if err == nil && !slices.Contains(found, recovery.Era()) {
			err = k.archive.PutRecovery(ctx, marker, recovery)
		}
	}
	return err
}

// keepSnapshot returns the height of a sound snapshot in the archive that is nearly as new as own, or 0.
func (k *Keeper) keepSnapshot(ctx context.Context, marker ledger.Hash, era uint64, own *state.Snapshot) ledger.Height {
	status := k.config.Status()
	names, err := k.reader.SnapshotsFrom(ctx, max(own.Height, snapshotBlocks)-snapshotBlocks+1)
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
	if k.archive.PutSnapshot(ctx, marker, era, own) != nil {
		return 0
	}
	return own.Height
}
