package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// The rule: a member owes the headers from EvidenceFrom, and no others. Only the log raises that, once enough stores have
// the headers below. So what a newcomer copies does not depend on the log's age, nor on how the archive is today.

// evidenceFrom returns the lowest height whose header this node owes.
func (h *History) evidenceFrom() ledger.Height {
	return h.config.Status().Membership.Custody.EvidenceFrom
}

// dropEvidence frees the headers below EvidenceFrom that the node's retention has passed, by whole tiles.
// Until the log lists its stores, nothing but a reading would show that they still have those. So a full node keeps them meanwhile.
func (h *History) dropEvidence(ctx context.Context) time.Duration {
	if !h.scoped() && h.config.Status().Membership.ReadsBack() {
		return follow.IdleRest
	}
	below := min(h.evidenceFrom(), ledger.Height(h.stock.from.Load()))
	if held := h.copies(); len(held) > 0 {
		below = min(below, held[0].Low)
	}
	due := blockstore.Range{Low: 1, High: archive.TileOf(below).Low - 1}
	kept := h.keptEvidence()
	for _, run := range h.store.Inventory().Runs() {
		parts := kept.Holes(run.Overlap(due))
		if len(parts) == 0 || !h.onOwnChain(ctx, run) {
			continue
		}
		for _, part := range parts {
			_ = h.store.DropEvidence(part) // it reports its own failure
		}
	}
	return follow.IdleRest
}

// keptEvidence returns the tiles that have a header which too few stores may have.
// Those of a gap that is written off are among them: the log does not record who has those, and they link the blocks before the gap.
func (h *History) keptEvidence() (tiles blockstore.Ranges) {
	if h.scoped() { // nobody counts on its copy
		return nil
	}
	membership := h.config.Status().Membership
	needed := membership.ShortOfCopies().Union(h.doubted()).Union(membership.Custody.Lost)
	for _, store := range membership.Stores {
		needed = needed.Union(store.Damaged) // the evidence of expired blocks is still owed
	}
	for _, run := range needed {
		tiles = tiles.With(blockstore.Range{Low: archive.TileOf(run.Low).Low, High: archive.TileOf(run.High).High})
	}
	return tiles
}

// onOwnChain reports whether a run of this disk's headers is shown to be of the log.
// One below a hole may be of another branch. The archive has not sealed that, and it may be the only evidence of the fork.
func (h *History) onOwnChain(ctx context.Context, run blockstore.Range) bool {
	if h.store.Unbroken().Has(run.Low) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	last, err := h.store.Header(run.High)
	if err != nil {
		return false
	}
	own, err := h.committed(ctx, run.High)
	return err == nil && *own == *last
}

// sealedHash is hashAt for a block whose header this node does not owe.
func (h *History) sealedHash(ctx context.Context, height ledger.Height) (ledger.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	own, err := h.committed(ctx, height)
	if err != nil {
		return ledger.Hash{}, err
	}
	return own.Hash(), nil
}

// archivedEvidence returns, verified, the evidence of the top of some heights. The last block has the given hash.
// It reads an archive segment, which is small. If that is lost or withheld, a sealed tile may have the headers.
func (h *History) archivedEvidence(ctx context.Context, heights blockstore.Range, hash ledger.Hash) (*blockstore.Evidence, error) {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	narrowAndCheck := func(e *blockstore.Evidence) error {
		e.Proposals = slices.DeleteFunc(e.Proposals, func(p ledger.Proposal) bool { return !heights.Has(p.Height) })
		e.Certificates = slices.DeleteFunc(e.Certificates, func(c ledger.Certificate) bool { return !heights.Has(c.Tip.Height) })
		return h.checkEvidence(e, heights, hash)
	}
	segment, segmentErr := h.archive.Find(ctx, heights.High, archive.EvidenceOnly)
	if segmentErr == nil {
		return &segment.Evidence, narrowAndCheck(&segment.Evidence)
	} else if !archive.Unusable(segmentErr) || heights.High >= h.evidenceFrom() {
		return nil, segmentErr
	}
	if tile, err := h.archive.Sealed(ctx, heights.High, narrowAndCheck); !archive.Lacks(err) {
		return tile, err
	}
	return nil, segmentErr
}

// sealedCommit returns a commit that begins with a block whose header this node does not owe. It needs no outline.
func (h *History) sealedCommit(ctx context.Context, height ledger.Height) (*ledger.Commit, error) {
	rest := blockstore.Range{Low: height, High: h.store.Unbroken().High}.Bottom(blockstore.MaxBareEvidence)
	top, err := h.committed(ctx, rest.High)
	if err != nil {
		return nil, err
	}
	var commit ledger.Commit
	for hash := top.Hash(); rest.Len() > 0; {
		e, err := h.evidenceAnywhere(ctx, rest, hash)
		if err != nil {
			return nil, err
		}
		commit.Proposals = slices.Concat(e.Proposals, commit.Proposals)
		if len(e.Certificates) > 0 {
			commit.Certificate = e.Certificates[0]
		}
		rest.High = e.Proposals[0].Height - 1
		hash = e.Proposals[0].Parent
	}
	if len(commit.Certificate.Votes) == 0 {
		return nil, fmt.Errorf("block %d: %w", height, errBare)
	}
	commit.Proposals = commit.Proposals[:commit.Certificate.Tip.Height-height+1]
	return &commit, nil
}

// evidenceAnywhere is archivedEvidence, from this disk, the archive or a peer.
func (h *History) evidenceAnywhere(ctx context.Context, heights blockstore.Range, hash ledger.Hash) (*blockstore.Evidence, error) {
	if proven, ok := h.store.Inventory().Proven.Around(heights.High); ok {
		if own, err := h.store.Evidence(heights.Overlap(proven)); err == nil && h.checkEvidence(own, heights, hash) == nil {
			return own, nil
		}
	}
	var archiveErr error
	if h.archive != nil {
		archived, err := h.archivedEvidence(ctx, heights, hash)
		if err == nil {
			return archived, nil
		}
		archiveErr = err
	}
	e, err := (&backfill{History: h}).askEvidence(ctx, heights, hash)
	if err != nil {
		return nil, errors.Join(archiveErr, err)
	}
	return e, nil
}
