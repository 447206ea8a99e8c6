package archive

import (
	"context"
	"errors"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/ledger"
)

// maxSnapshotNames bounds the names that Snapshots returns.
const maxSnapshotNames = 1 << 16

func nameAt(height ledger.Height, era uint64) Name {
	return Name{Range: disk.Range{Low: max(height, 1), High: max(height, 1)}, Era: era}
}

// PutSnapshot stores the replicated state at a checkpoint of the given era.
func (a *Archive) PutSnapshot(ctx context.Context, marker ledger.Hash, era uint64, snapshot *state.Snapshot) error {
	err := a.CheckMarker(ctx, marker)
	if err == nil {
		_, err = a.put(ctx, snapshots, nameAt(snapshot.Height, era), snapshot)
	}
	return err
}

// Snapshots lists the snapshots, newest first. A name's High is the height of its checkpoint. Any may be false.
func (r *Reader) Snapshots(ctx context.Context) ([]Name, error) { return r.SnapshotsFrom(ctx, 0) }

// SnapshotsFrom is Snapshots, from a height up.
func (r *Reader) SnapshotsFrom(ctx context.Context, from ledger.Height) (names []Name, err error) {
	err = r.archive.each(ctx, snapshots, from, func(n Name) bool {
		if !r.void(n) {
			names = append(names[max(0, len(names)+1-maxSnapshotNames):], n)
		}
		return true
	})
	slices.Reverse(names)
	return names, err
}

// Snapshot returns a snapshot that its archived checkpoint names.
func (r *Reader) Snapshot(ctx context.Context, n Name) (*state.Snapshot, error) {
	span, err := r.Outlines(ctx, n.High, 1)
	if err != nil {
		return nil, err
	}
	checkpoint, err := state.Open(span.Blocks[0])
	if err != nil || checkpoint.Checkpoint == nil {
		return nil, damaged(snapshots, n, errors.New("its block is no checkpoint"))
	}
	snapshot := new(state.Snapshot)
	if err := r.archive.get(ctx, snapshots, n, snapshot); err != nil {
		return nil, err
	}
	if snapshot.Height != n.High || snapshot.Hash() != *checkpoint.Checkpoint {
		return nil, damaged(snapshots, n, errors.New("it is not the one that its checkpoint names"))
	}
	return snapshot, nil
}

// FindEras adds to the lineage the recoveries in the archive, and returns their eras. A reader with no
// cluster must call it first, or it may return blocks that a later era has given up.
func (r *Reader) FindEras(ctx context.Context) (found []uint64, err error) {
	listErr := r.archive.each(ctx, eras, 0, func(n Name) bool {
		recovery := new(ledger.Recovery)
		if err = r.archive.get(ctx, eras, n, recovery); err == nil && r.lineage.AddRecovery(recovery) == nil {
			found = append(found, recovery.Era())
		} else if Lacks(err) {
			err = nil
		}
		return err == nil
	})
	return found, errors.Join(err, listErr)
}

// PutRecovery stores the recovery that began an era.
func (a *Archive) PutRecovery(ctx context.Context, marker ledger.Hash, recovery *ledger.Recovery) error {
	err := a.CheckMarker(ctx, marker)
	if err == nil {
		_, err = a.put(ctx, eras, nameAt(recovery.Base.Height, recovery.Era()), recovery)
	}
	return err
}
