package history

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/storage/archive"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

const (
	backfillPoll = 50 * time.Millisecond
	stuckPoll    = 500 * time.Millisecond
	stuckTime    = 5 * time.Second // before a hole that no one can fill is reported
	maxRest      = 200 * time.Millisecond

	// A release that takes longer than this is waiting for copies. By then the change of round has settled.
	slowRelease = 3 * time.Second

	// Backfill stands aside while this much of the live log is waiting for the disk.
	maxLiveBacklogBytes = 8 << 20

	// A replica fetches this many pieces of a hole at once, since one link may not carry even the live log.
	piecesAtOnce = 6
	pieceBlocks  = 128
)

// A backfill fills holes among the outlines from the top down. Each block is named by the parent
// hash of the one above, which this node has, so no peer has to be trusted.
type backfill struct {
	*History
	stuckSince  time.Time
	leaverSince time.Time // zero while no member awaits release
}

// step fills the top of a hole. A node that votes then rests as long as it worked. That leaves the live
// log at least half of whatever is scarce (disk, processor or network), with no rate to configure.
// It does without the rest while a leaver is kept waiting, but still has only one request on its way.
func (b *backfill) step(ctx context.Context) time.Duration {
	self, awaited := b.self(), b.awaited()
	if self == nil || !self.HasRole() && !self.Replica {
		b.report(holes, nil)
		return b.unhurried(backfillPoll)
	}
	if b.busy() {
		return backfillPoll
	}
	began := time.Now()
	filled, err := b.fillOne(ctx)
	if err == nil {
		b.stuckSince = time.Time{}
		b.report(holes, nil)
		switch {
		case !filled:
			return b.unhurried(backfillPoll)
		case self.Relayed(), awaited:
			return 0
		}
		return min(time.Since(began), maxRest)
	}
	if b.stuckSince.IsZero() {
		b.stuckSince = began
	} else if time.Since(b.stuckSince) > stuckTime && ctx.Err() == nil {
		b.report(holes, err)
	}
	return min(max(time.Since(b.stuckSince), backfillPoll), stuckPoll) // the peers may only be busy
}

func (b *backfill) busy() bool { return b.store.Backlog()+b.packs.Backlog() > maxLiveBacklogBytes }

// awaited reports whether some leaver's release is slow.
func (b *backfill) awaited() bool {
	switch {
	case !slices.ContainsFunc(b.config.Status().Membership.Members, func(m state.Member) bool { return m.IsLeaver() }):
		b.leaverSince = time.Time{}
	case b.leaverSince.IsZero():
		b.leaverSince = time.Now()
	default:
		return time.Since(b.leaverSince) > slowRelease
	}
	return false
}

// fillOne fills part of the highest hole that it can. Blocks come first, since they bring their evidence.
func (b *backfill) fillOne(ctx context.Context) (filled bool, err error) {
	inventory := b.store.Inventory()
	top, fill := inventory.Top.Height, b.fillBlocks
	if b.config.Status().Relayed {
		fill = b.fillPieces
	}
	for _, hole := range slices.Backward(inventory.Held.Holes(store.Range{Low: b.keepFrom(), High: top})) {
		if err = fill(ctx, hole); err == nil {
			return true, nil
		}
		err = fmt.Errorf("%v are missing here: %w", hole, err)
	}
	for _, hole := range slices.Backward(inventory.Proven.Holes(store.Range{Low: 1, High: top})) {
		if err = b.fillEvidence(ctx, hole); err == nil {
			return true, nil
		}
		err = fmt.Errorf("the evidence of %v is missing here: %w", hole, err)
	}
	return false, err
}

// fillPieces gets the evidence for the top of a hole first. That names every block,
// so that the pieces need not wait for each other. It fails only if it could fill nothing.
func (b *backfill) fillPieces(ctx context.Context, hole store.Range) error {
	hole = hole.Top(piecesAtOnce * pieceBlocks)
	for _, unproven := range b.store.Inventory().Proven.Holes(hole) {
		_ = b.fillEvidence(ctx, unproven) // the highest piece can do without
	}
	var pieces []store.Range
	for rest := hole; rest.Len() > 0; rest.High = pieces[len(pieces)-1].Low - 1 {
		pieces = append(pieces, rest.Top(pieceBlocks))
	}
	errs := together(pieces, func(piece store.Range) error {
		first := b.fillBlocks(ctx, piece)
		for err := first; err == nil && ctx.Err() == nil && !b.busy(); {
			missing := b.store.Inventory().Held.Holes(store.Range{Low: max(piece.Low, b.keepFrom()), High: piece.High})
			if len(missing) == 0 {
				break
			}
			err = b.fillBlocks(ctx, missing[len(missing)-1])
		}
		return first
	})
	if slices.Contains(errs, nil) {
		return nil
	}
	return errs[0]
}

// fillBlocks fills the top of a hole from this disk, from a peer or from the archive, in that order.
func (b *backfill) fillBlocks(ctx context.Context, hole store.Range) error {
	hash, err := b.hashAt(hole.High)
	if err != nil {
		return err
	}
	check := func(chain *store.Chain) error { return b.checkChain(chain, hole, hash) }
	// This disk may hold the blocks from before they were committed. That copy is the nearest, and may be the only one.
	chain, err := b.store.ReadChain(hole, hash, maxAnswerBytes)
	if err != nil || check(chain) != nil {
		chain, err = ask(ctx, b.History, askChain, request{Heights: hole, Hash: hash, MaxBytes: maxAnswerBytes}, check)
	}
	archived := err != nil && b.archive != nil
	if archived {
		chain, err = b.archivedChain(ctx, hole, hash)
	}
	if err != nil {
		return err
	}
	// A lost copy of these blocks may have carried bodies that this one does not.
	b.packs.Doubt(store.Range{Low: chain.Blocks[0].Height, High: hole.High})
	for i, block := range chain.Blocks {
		if b.packs.Listed(block); archived { // the pack store has taken the bodies
			chain.Blocks[i] = block.Outline()
		}
	}
	return b.store.Fill(chain)
}

// fillEvidence is fillBlocks for heights whose entries need not be kept.
func (b *backfill) fillEvidence(ctx context.Context, hole store.Range) error {
	hash, err := b.hashAt(hole.High)
	if err != nil {
		return err
	}
	check := func(e *store.Evidence) error { return b.checkEvidence(e, hole, hash) }
	evidence, err := ask(ctx, b.History, askEvidence, request{Heights: hole}, check)
	if err != nil && b.archive != nil {
		evidence, err = b.archivedEvidence(ctx, hole, hash)
	}
	if err != nil {
		// The proposals may be whole here, and only a certificate between them lost.
		evidence, _ = b.store.Evidence(hole)
		if evidence == nil || check(evidence) != nil {
			return err
		}
	}
	return b.store.FillEvidence(evidence)
}

func (b *backfill) archivedChain(ctx context.Context, hole store.Range, hash ledger.Hash) (*store.Chain, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	piece, err := b.archive.At(ctx, hole.High, archive.WithBodies)
	if err != nil {
		return nil, err
	}
	chain := new(store.Chain)
	for _, span := range piece.Spans {
		for _, block := range span.Blocks {
			if hole.Has(block.Height) {
				chain.Blocks = append(chain.Blocks, block)
			}
		}
		if hole.Has(span.Certificate.Tip.Height) {
			chain.Certificates = append(chain.Certificates, span.Certificate)
		}
	}
	if chain.Blocks[len(chain.Blocks)-1].Hash() != hash {
		return nil, fmt.Errorf("the archive's block %d is not this node's", hole.High)
	}
	return chain, nil
}

func (b *backfill) archivedEvidence(ctx context.Context, hole store.Range, hash ledger.Hash) (*store.Evidence, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	piece, err := b.archive.Find(ctx, hole.High, archive.EvidenceOnly)
	if err != nil {
		return nil, err
	}
	e := &piece.Evidence
	e.Proposals = slices.DeleteFunc(e.Proposals, func(p ledger.Proposal) bool { return !hole.Has(p.Height) })
	e.Certificates = slices.DeleteFunc(e.Certificates, func(c ledger.Certificate) bool { return !hole.Has(c.Tip.Height) })
	return e, b.checkEvidence(e, hole, hash)
}

// together calls do for all the items at once, and returns their errors in order.
func together[T any](items []T, do func(T) error) []error {
	errs := make([]error, len(items))
	var tasks sync.WaitGroup
	for i, item := range items {
		tasks.Go(func() { errs[i] = do(item) })
	}
	tasks.Wait()
	return errs
}
