package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// maxSnapshotNames bounds the names that Snapshots returns.
const maxSnapshotNames = 1 << 16

func nameAt(height ledger.Height, era uint64) Name {
	return Name{Range: disk.Range{Low: max(height, 1), High: max(height, 1)}, Era: era}
}

// partBytes is about how much of the state one object holds.
const partBytes = 16 * state.ChunkBytes

// A storedSnapshot is the first part of a snapshot, and the names of the objects that hold the other parts.
type storedSnapshot struct {
	state.Snapshot
	parts []Name
}

func (s *storedSnapshot) Code(c *ledger.Codec) {
	s.Snapshot.Code(c)
	ledger.Each(c, &s.parts, func(n *Name) {
		ledger.Uint64(c, &n.Bytes)
		n.Hash.Code(c)
	})
}

// PutSnapshot stores the replicated state at a checkpoint of the given era.
func (a *Archive) PutSnapshot(ctx context.Context, marker ledger.Hash, era uint64, snapshot *state.Snapshot) error {
	if err := a.CheckMarker(ctx, marker); err != nil {
		return err
	}
	name := nameAt(snapshot.Height, era)
	first, rest := takePart(snapshot.Chunks)
	stored := &storedSnapshot{Snapshot: *snapshot.With(first)}
	for len(rest) > 0 {
		var part []state.Chunk
		part, rest = takePart(rest)
		n, err := a.put(ctx, chunks, name, &state.Snapshot{Chunks: part})
		if err != nil {
			return err
		}
		stored.parts = append(stored.parts, n)
	}
	_, err := a.put(ctx, snapshots, name, stored)
	return err
}

func takePart(chunks []state.Chunk) (part, rest []state.Chunk) {
	n := 0
	for bytes := 0; n < len(chunks) && bytes < partBytes; n++ {
		bytes += len(chunks[n].Data)
	}
	return chunks[:n], chunks[n:]
}

// Snapshots lists the snapshots, newest first. A name's High is the height of its checkpoint. Any may be false.
func (r *Reader) Snapshots(ctx context.Context) ([]Name, error) { return r.SnapshotsFrom(ctx, 0) }

// SnapshotsFrom is Snapshots, from a height up.
func (r *Reader) SnapshotsFrom(ctx context.Context, from ledger.Height) (names []Name, err error) {
	err = r.archive.each(ctx, snapshots, from, func(n Name) bool {
		if !r.givenUp(n) {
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
	var stored storedSnapshot
	if err := r.archive.get(ctx, snapshots, n, &stored); err != nil {
		return nil, err
	}
	snapshot := &stored.Snapshot
	if err := snapshot.Check(checkpoint); err != nil {
		return nil, damaged(snapshots, n, err)
	}
	for _, name := range stored.parts {
		name.Range = n.Range
		name.Era = n.Era
		var part state.Snapshot
		if err := r.archive.get(ctx, chunks, name, &part); Lacks(err) {
			return r.archive.completeSnapshot(ctx, n, snapshot, err)
		} else if err != nil {
			return nil, err
		}
		// Each part must be of use, or a false list could keep a reader busy for long.
		before := snapshot
		snapshot = snapshot.With(slices.Concat(snapshot.Held(), part.Held()))
		if snapshot.Lacks() == before.Lacks() {
			return nil, damaged(chunks, name, errors.New("it has no chunk that its snapshot lacks"))
		}
	}
	if snapshot.Lacks() > 0 {
		return nil, damaged(snapshots, n, errors.New("it lacks some of its chunks"))
	}
	return snapshot, nil
}

// completeSnapshot takes what a snapshot lacks from every object of chunks at its height. An object that was sealed
// on its way to this store no longer has the name that the snapshot lists. If they do not suffice, it returns why they were needed.
func (a *Archive) completeSnapshot(ctx context.Context, n Name, snapshot *state.Snapshot, why error) (*state.Snapshot, error) {
	var err error
	listErr := a.each(ctx, chunks, n.High, func(name Name) bool {
		var part state.Snapshot
		if name.Range != n.Range {
			return name.High == n.High
		} else if err = a.get(ctx, chunks, name, &part); err == nil {
			snapshot = snapshot.With(slices.Concat(snapshot.Held(), part.Held()))
		} else if Unusable(err) {
			err = nil
		}
		return err == nil && snapshot.Lacks() > 0
	})
	if snapshot.Lacks() > 0 {
		return nil, cmp.Or(err, listErr, why)
	}
	return snapshot, nil
}

// PutRecovery stores the recovery that began an era.
func (a *Archive) PutRecovery(ctx context.Context, marker ledger.Hash, recovery *ledger.Recovery) error {
	err := a.CheckMarker(ctx, marker)
	if err == nil {
		_, err = a.put(ctx, eras, nameAt(recovery.Base.Height, recovery.Era()), recovery)
	}
	return err
}
