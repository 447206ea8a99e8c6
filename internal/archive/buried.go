package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// A certificate does not show that its block is in the log, since a lying leader can have a block certified and then leave it out.
// But every certificate has an honest vote, and a voter holds at most BuriedDepth blocks of a round that it has not committed.
// So a block that lies that deep under a certified one of its round is buried: an honest node has committed it.
//
// The rule: a buried block counts as the log's only where lost headers leave no descent to it. It does not count if the charters
// exclude it, if a later recovery knew of a fork, or if a store or the asking node has a certified rival.

// BuriedDepth is how many blocks must lie above one to bury it.
const BuriedDepth = maxGhostBlocks

// ErrRival reports a second branch among blocks to which no descent leads.
var ErrRival = errors.New("two blocks are certified there, so nothing below a gap can be taken for the log's; run an audit")

// Buried returns the header at a height, if the store shows it to be buried, and the charters allow it to be an ancestor of head.
// Missing is the height of the header for want of which the descent from head has failed. If the store does not show it, [Unusable] is true of the error.
func (r *Reader) Buried(ctx context.Context, h, missing ledger.Height, head *ledger.Header) (*ledger.Header, error) {
	return r.buried(ctx, h, missing, head, r)
}

// buried takes the headers of the descent from another source, which may be several stores.
func (r *Reader) buried(ctx context.Context, h, missing ledger.Height, head *ledger.Header, all proposalSource) (*ledger.Header, error) {
	if missing <= h+BuriedDepth { // whatever the store has there is not what the descent names
		return nil, ErrNotArchived
	}
	kept := r.allowedBelow(head)
	p, err := kept.Find(ctx, h+BuriedDepth, EvidenceOnly)
	if err != nil {
		return nil, err
	}
	at := &p.Proposal(h + BuriedDepth).Header
	round := at.Round
	for _, height := range ledger.Descent(at.Height, h) {
		hash := at.Skip
		if height == at.Height-1 {
			hash = at.Parent
		}
		found, err := all.Proposals(ctx, hash, []ledger.Height{height})
		if err != nil {
			return nil, err
		}
		at = &found[0].Header
	}
	forked := func(recovery *ledger.Recovery) bool {
		return recovery.Era() > round.Generation.Era() && len(recovery.Proof) > 0
	}
	if at.Round != round || p.Last().Round != round || slices.ContainsFunc(r.lineage.Recoveries(), forked) {
		return nil, ErrNotArchived
	}
	return at, kept.checkUndisputed(ctx, at, missing)
}

type proposalSource interface {
	Proposals(ctx context.Context, hash ledger.Hash, heights []ledger.Height) ([]ledger.Proposal, error)
}

// allowedBelow returns a reader of the certified segments that the charters allow to be on a block's branch.
func (r *Reader) allowedBelow(block *ledger.Header) *Reader {
	below := NewReader(r.archive, r.lineage)
	below.Accept = func(_ context.Context, p *Segment) error {
		if below.lineage.Diverge(p.Last(), block) {
			return damaged(Evidence, p.Name, errors.New("it is of another branch"))
		}
		return nil
	}
	return below
}

// checkUndisputed fails with ErrRival if the reader accepts another block at a header's height, or any at the height of the missing one.
func (r *Reader) checkUndisputed(ctx context.Context, block *ledger.Header, missing ledger.Height) error {
	if err := r.checkOnly(ctx, block.Height, block.Hash()); err != nil {
		return err
	}
	return r.checkOnly(ctx, missing, ledger.Hash{})
}

// checkOnly fails with ErrRival if a segment that the reader accepts has a block at a height, with another hash.
func (r *Reader) checkOnly(ctx context.Context, h ledger.Height, hash ledger.Hash) (err error) {
	listErr := r.eachSegment(ctx, h, func() bool { return err != nil }, func(n Name) bool {
		if n.Has(h) && !r.givenUp(n) {
			var p *Segment
			if p, err = r.Get(ctx, n, EvidenceOnly); err == nil && p.Proposal(h).Hash() != hash {
				err = fmt.Errorf("block %d: %w", h, ErrRival)
			} else if Unusable(err) { // any node can leave a false object
				err = nil
			}
		}
		return err == nil && n.High < h+maxSegmentBlocks
	})
	return errors.Join(err, listErr)
}

// Buried is as [Reader.Buried]. No store that is present may have a rival.
func (r *SetReader) Buried(ctx context.Context, h, missing ledger.Height, head *ledger.Header) (*ledger.Header, error) {
	block, err := fromAny(ctx, r, h+BuriedDepth, func(ctx context.Context, one *Reader) (*ledger.Header, error) {
		return one.buried(ctx, h, missing, head, r)
	})
	order, _ := r.candidates(h)
	for i := 0; err == nil && len(order) > 1 && i < len(order); i++ {
		if c := order[i]; !c.away {
			err = r.readers[c.name].allowedBelow(head).checkUndisputed(ctx, block, missing)
		}
	}
	if err != nil {
		return nil, err
	}
	return block, nil
}
