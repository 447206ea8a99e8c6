package archiver

import (
	"context"
	"errors"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// list notes the blocks that no name claims.
func (k *Keeper) list(ctx context.Context, status *paxos.Status, heights disk.Range) error {
	var found disk.Ranges
	var err error
	for _, kind := range []archive.Kind{archive.Evidence, archive.Outlines, archive.Bodies} {
		gaps, listErr := k.reader.Gaps(ctx, kind, heights.Overlap(k.owed(status, kind)))
		found = append(found, gaps...)
		err = errors.Join(err, listErr)
	}
	k.report(unlisted, err)
	if err == nil && len(found) > 0 {
		err = k.noteGaps(ctx, status, archive.ErrNotArchived, found...)
	}
	return err
}

// A verifier reads a segment, and fails unless it is sound. Several run at once.
type verifier func(context.Context, archive.Name) error

// verifyWhole is the plain verifier.
func (k *Keeper) verifyWhole(ctx context.Context, n archive.Name) error {
	_, err := k.reader.Get(ctx, n, archive.WithBodies)
	return err
}

// readSome verifies the first few segments of some blocks, or notes a gap. It returns the next block to read.
func (k *Keeper) readSome(ctx context.Context, status *paxos.Status, heights disk.Range) (next ledger.Height, err error) {
	return k.readSomeWith(ctx, status, heights, k.verifyWhole)
}

func (k *Keeper) readSomeWith(ctx context.Context, status *paxos.Status, heights disk.Range, verify verifier) (next ledger.Height, err error) {
	next = heights.Low
	if k.depth(status, next) == archive.WithBodies {
		next = k.reader.ReadBackWith(ctx, heights, func(n archive.Name) error { return verify(ctx, n) })
	}
	if next == heights.Low {
		next, _, err = k.readAt(ctx, k.reader, status, next)
	}
	return next, err
}

// lookAt is readAt for those who look for damage, and not for leave to drop. It passes over what was never left to the archive, or is written off in the log.
func (k *Keeper) lookAt(ctx context.Context, status *paxos.Status, h ledger.Height) (next ledger.Height, bytes int, unlinked bool, err error) {
	if run, ok := status.Membership.Custody.Lost.With(disk.Range{Low: 1, High: k.owedFrom(status) - 1}).Around(h); ok {
		return run.High + 1, 0, false, nil
	}
	next, bytes, err = k.readAt(ctx, k.reader, status, h)
	unlinked = isRefusal(err) && ctx.Err() == nil
	if unlinked {
		// Just below a gap nothing may ever link a segment to the log. That must hide neither its own rot nor that of the others.
		next, bytes, err = k.readAt(ctx, k.unlinked, status, h)
	}
	return next, bytes, unlinked, err
}

// readAt verifies the segment that has a block, or notes a gap. It returns the next block to read.
func (k *Keeper) readAt(ctx context.Context, reader *archive.Reader, status *paxos.Status, h ledger.Height) (next ledger.Height, bytes int, err error) {
	p, err := k.find(ctx, reader, status, h)
	if err == nil {
		return p.Name.High + 1, int(p.Bytes()), nil //nolint:gosec // bounded
	} else if !archive.Unusable(err) {
		return h, 0, err
	}
	gap, listErr := k.gapFrom(ctx, status, h)
	if listErr != nil {
		return h, 0, listErr
	}
	return max(gap.High, h) + 1, segmentBytes, k.noteGaps(ctx, status, err, gap)
}

// gapFrom returns the blocks from a lost one up to where the next segment begins.
func (k *Keeper) gapFrom(ctx context.Context, status *paxos.Status, h ledger.Height) (disk.Range, error) {
	gap := disk.Range{Low: h, High: status.Membership.KeepFrom - 1}
	if next, err := k.reader.After(ctx, h); err == nil {
		gap.High = min(gap.High, next-1)
	} else if !archive.Lacks(err) {
		return gap, err
	}
	return gap, nil
}

// find reads as much of a segment as the archive must still have.
// That goes by its last block, whose header this node may lack.
func (k *Keeper) find(ctx context.Context, reader *archive.Reader, status *paxos.Status, h ledger.Height) (*archive.Segment, error) {
	depth := k.depth(status, h)
	p, err := reader.Find(ctx, h, depth)
	if err == nil && depth < archive.WithBodies && !k.expired(status, &p.Proposal(p.Name.High).Header) {
		depth = archive.WithBodies
		p, err = reader.Find(ctx, h, depth)
	}
	if err == nil && reader == k.unlinked {
		err = reader.CheckRivals(ctx, p, depth)
	}
	return p, err
}

// depth says how much of a block the archive must still have.
func (k *Keeper) depth(status *paxos.Status, h ledger.Height) archive.Depth {
	if inCustody(status) && h < status.Membership.Custody.ExpiredBelow {
		return archive.EvidenceOnly
	} else if inCustody(status) || h >= k.owed(status, archive.Bodies).Low {
		return archive.WithBodies
	}
	// A header that this node cannot read may have made younger blocks pass for expired.
	if p, err := k.config.Proposal(h); err == nil && !k.archive.MayHaveExpired(&p.Header) {
		return archive.WithBodies
	}
	return archive.EvidenceOnly
}

// isRefusal reports whether a read has met a certified segment that this node cannot link to its chain.
func isRefusal(err error) bool {
	return errors.As(err, new(*archive.RefusedError))
}
