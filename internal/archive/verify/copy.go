package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// ErrNotTaken reports that the blocks can be had, and that the store will not take them.
var ErrNotTaken = errors.New("write nothing off: other copies have the lost blocks, and the archive is failing to take them")

// Copy reads back what the store has of some blocks, and stores the rest. It takes those from the named stores, else from
// nodes, else from what is left of their segments here. Every block is verified against this node's chain before it is stored.
//
// It passes over the blocks that it can get nowhere, and gives those as missing.
// A source that fails keeps no other from being tried, and is an error only if some blocks are still missing.
func (s *Store) Copy(ctx context.Context, marker ledger.Hash, blocks ranges.Range, sources []string) (Result, error) {
	return s.marked(ctx, marker, func(r *Result) error {
		unlinked := s.readAll(ctx, blocks, r)
		if unlinked != nil && !errors.Is(unlinked, ErrNotLinked) {
			return unlinked
		}
		c := &copier{to: s, marker: marker, result: r, expiredBelow: s.config.Status().Membership.Custody.ExpiredBelow}
		return cmp.Or(c.fill(ctx, s.others(sources)), unlinked)
	})
}

// A copier stores the blocks that a result has as missing, and moves those to its sound ones.
type copier struct {
	to           *Store
	marker       ledger.Hash
	expiredBelow ledger.Height // of a segment that ends below this, the evidence will do

	mu     sync.Mutex // guards result while segments are copied side by side
	result *Result
}

// A filler stores what one source has of a run of blocks. It fails with ErrNotTaken, or if the source does not answer.
type filler = func(context.Context, ranges.Range) error

func (c *copier) fill(ctx context.Context, sources []*Store) (doubt error) {
	var fillers []filler
	for _, from := range sources {
		fillers = append(fillers, c.fromStore(from))
	}
	for _, fill := range append(fillers, c.fromNodes, c.fromStore(c.to), c.fromOwnEvidence) {
		for _, gap := range slices.Backward(slices.Clone(c.result.Missing)) {
			if err := fill(ctx, gap); errors.Is(err, ErrNotTaken) || ctx.Err() != nil {
				return cmp.Or(ctx.Err(), err)
			} else if err != nil {
				doubt = cmp.Or(doubt, err)
				break
			}
		}
	}
	if len(c.result.Missing) == 0 {
		return nil
	}
	return doubt
}

// stored takes the outcome of a put.
func (c *copier) stored(blocks ranges.Range, err error) error {
	if err != nil {
		return fmt.Errorf("%w: %s", ErrNotTaken, err.Error()) // which must not pass for a fault of the source
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.result.addSound(blocks)
	c.result.Wrote = true
	return nil
}

// fromStore copies a gap from the bottom, segment for segment.
func (c *copier) fromStore(from *Store) filler {
	var stride stride
	return func(ctx context.Context, gap ranges.Range) error {
		for left := c.result.Sound.Holes(gap); len(left) > 0; left = c.result.Sound.Holes(gap) {
			next, err := stride.step(ctx, left[0], []*Store{c.to, from}, func(ctx context.Context, several ranges.Range) (ledger.Height, error) {
				if several.Len() > 0 {
					if next := c.copySeveral(ctx, from, several); next > left[0].Low {
						return next, nil
					}
				}
				return c.copyOne(ctx, from, left[0])
			})
			if errors.Is(err, ErrNotTaken) {
				return err
			} else if err != nil {
				return fmt.Errorf("store %s: %w", from.name, err)
			}
			gap.Low = next
		}
		return nil
	}
}

// copySeveral copies the first few segments of some blocks side by side, if they are whole. It returns the first block that it has not copied.
func (c *copier) copySeveral(ctx context.Context, from *Store, blocks ranges.Range) ledger.Height {
	if from == c.to || blocks.Low < c.expiredBelow {
		return blocks.Low
	}
	return from.whole.linked.ReadBackWith(ctx, blocks, func(n archive.Name) error {
		p, err := from.whole.linked.Get(ctx, n, archive.WithBodies)
		if err != nil {
			return err
		}
		return c.put(ctx, from, p)
	})
}

// copyOne copies the segment that has the first of some blocks, if the source can give one. It returns the next block to try.
func (c *copier) copyOne(ctx context.Context, from *Store, blocks ranges.Range) (next ledger.Height, _ error) {
	p, err := c.findBest(ctx, from, blocks.Low)
	switch {
	case err == nil:
		return p.Name.High + 1, c.put(ctx, from, p)
	case errors.Is(err, ErrNotLinked):
		return p.Name.High + 1, nil
	case !archive.Unusable(err):
		return 0, err
	}
	if from != c.to {
		from.confirmLoss(ctx, blocks)
	}
	next, err = from.salvaged.linked.AfterAny(ctx, blocks.Low)
	if archive.Lacks(err) {
		return blocks.High + 1, nil
	}
	return next, err
}

// confirmLoss looks at the first of some blocks as the scrub would, if the store is taken to have it.
func (s *Store) confirmLoss(ctx context.Context, blocks ranges.Range) {
	marker, has := s.config.Watched(s.name)
	if run, ok := has.Around(blocks.Low); ok && marker != (ledger.Hash{}) {
		r, _ := s.marked(ctx, marker, func(r *Result) error { // the scrub will meet any failure itself
			_, _, err := s.readOne(ctx, run.Overlap(blocks), r)
			return err
		})
		if len(r.Missing) > 0 {
			s.tell(marker, r)
		}
	}
}

// findBest returns a whole segment, or else its evidence where that will do.
// It takes no entries that may have expired, since a new object would keep those for as long again.
func (c *copier) findBest(ctx context.Context, from *Store, h ledger.Height) (*archive.Segment, error) {
	if h >= c.expiredBelow {
		return from.salvaged.find(ctx, h, archive.WithBodies)
	}
	evidence, err := from.salvaged.find(ctx, h, archive.EvidenceOnly)
	if err != nil {
		return evidence, err
	}
	enough := evidence.Name.High < c.expiredBelow
	if enough && from.archive.MayHaveExpired(&evidence.Proposal(evidence.Name.High).Header) {
		return evidence, nil
	}
	whole, err := from.salvaged.find(ctx, h, archive.WithBodies)
	if enough && archive.Unusable(err) {
		return evidence, nil
	}
	return whole, err
}

// put stores a segment that a store has given: whole, or only its evidence if no more was read.
func (c *copier) put(ctx context.Context, from *Store, p *archive.Segment) (err error) {
	if p.Spans == nil {
		err = c.to.archive.CopyEvidence(ctx, c.marker, from.lineage, p)
	} else {
		_, err = c.to.archive.Put(ctx, c.marker, from.lineage, p.Spans)
	}
	return c.stored(p.Name.Range, err)
}
