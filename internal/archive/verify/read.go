package verify

import (
	"context"
	"errors"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// listBlocks is how many blocks one bounded listing covers.
const listBlocks = 1 << 15

// unowed returns the blocks of which a store owes nothing: those that were discarded before the log had an archive, or are written off.
func unowed(m *state.Membership) ranges.Ranges {
	return m.Custody.Lost.With(ranges.Range{Low: 1, High: max(m.OwedFrom(), 1) - 1})
}

// List gives as missing the blocks that the store owes, and that no object's name claims. It finds none sound.
func (s *Store) List(ctx context.Context, marker ledger.Hash, blocks ranges.Range) (Result, error) {
	return s.marked(ctx, marker, func(r *Result) error {
		m := s.config.Status().Membership
		for blocks.Len() > 0 {
			lot := blocks.Bottom(listBlocks)
			for _, kind := range []archive.Kind{archive.Evidence, archive.Outlines, archive.Bodies} {
				if kind != archive.Evidence {
					lot.Low = max(lot.Low, m.Custody.ExpiredBelow)
				}
				gaps, err := bounded(ctx, func(ctx context.Context) (ranges.Ranges, error) { return s.whole.linked.Gaps(ctx, kind, lot) })
				if err != nil {
					return err
				}
				m = s.config.Status().Membership // more may have expired during the listing
				if kind != archive.Evidence {
					gaps = gaps.Without(ranges.Range{Low: 1, High: max(m.Custody.ExpiredBelow, 1) - 1})
				}
				r.Missing = r.Missing.Union(gaps.Minus(unowed(m)))
			}
			blocks.Low = lot.High + 1
		}
		return nil
	})
}

// Read reads back and verifies every segment that has one of the blocks. It never answers from memory.
// It goes on past a segment that it cannot link, and fails with ErrNotLinked in the end.
func (s *Store) Read(ctx context.Context, marker ledger.Hash, blocks ranges.Range) (Result, error) {
	return s.marked(ctx, marker, func(r *Result) error { return s.readAll(ctx, blocks, r) })
}

func (s *Store) readAll(ctx context.Context, blocks ranges.Range, r *Result) (unlinked error) {
	since := s.config.Status().Committed.Height
	var stride stride
	for blocks.Len() > 0 {
		next, err := stride.step(ctx, blocks, []*Store{s}, func(ctx context.Context, several ranges.Range) (ledger.Height, error) {
			// Rot comes in runs, and a rotten segment wastes those that are read with it. So just above a gap one is read alone.
			if several.Len() > 0 && !r.Missing.Has(blocks.Low-1) {
				if next := s.readSeveral(ctx, several, since); next > blocks.Low {
					r.addSound(ranges.Range{Low: blocks.Low, High: next - 1})
					return next, nil
				}
			}
			next, _, err := s.readOne(ctx, blocks, r)
			return next, err
		})
		if errors.Is(err, ErrNotLinked) {
			unlinked = err
		} else if err != nil {
			return err
		}
		blocks.Low = next
	}
	return unlinked
}

// readSeveral verifies the first few segments of some blocks side by side. It returns the first block that it has not found whole.
func (s *Store) readSeveral(ctx context.Context, blocks ranges.Range, since ledger.Height) ledger.Height {
	m := s.config.Status().Membership
	owed := unowed(m).Holes(blocks)
	if len(owed) == 0 || owed[0].Low > blocks.Low || blocks.Low < m.Custody.ExpiredBelow {
		return blocks.Low
	}
	height := func() ledger.Height { return s.config.Status().Committed.Height }
	return s.whole.linked.ReadBackWith(ctx, owed[0], func(n archive.Name) error {
		return s.downloads.do(ctx, n, since, height, func() error {
			_, err := s.whole.linked.Get(ctx, n, archive.WithBodies)
			return err
		})
	})
}

// readOne verifies the segment that has the first of some blocks, or notes a gap. It tries every segment that claims the block.
// It returns the next block to read, and about how many bytes it has taken.
func (s *Store) readOne(ctx context.Context, blocks ranges.Range, r *Result) (next ledger.Height, bytes uint64, _ error) {
	m := s.config.Status().Membership
	if run, ok := unowed(m).Around(blocks.Low); ok {
		r.addSound(run.Overlap(blocks))
		return run.High + 1, 0, nil
	}
	p, bytes, err := s.findOwed(ctx, blocks.Low, m.Custody.ExpiredBelow)
	if below := s.config.Status().Membership.Custody.ExpiredBelow; archive.Unusable(err) && below > max(blocks.Low, m.Custody.ExpiredBelow) {
		p, bytes, err = s.findOwed(ctx, blocks.Low, below) // it may have expired during the reading
	}
	switch {
	case err == nil:
		r.addSound(p.Name.Range)
		return p.Name.High + 1, bytes, nil
	case errors.Is(err, ErrNotLinked):
		return p.Name.High + 1, bytes, err
	case !archive.Unusable(err):
		return blocks.Low, 0, err
	}
	gap, listErr := s.whole.gapFrom(ctx, unowed(m).Holes(blocks)[0])
	if listErr != nil {
		return blocks.Low, 0, listErr
	}
	r.addMissing(gap, err)
	return gap.High + 1, segmentBytes, nil
}

// findOwed reads as much of a segment as the store must still have. That goes by the segment's last block.
func (s *Store) findOwed(ctx context.Context, h, expiredBelow ledger.Height) (_ *archive.Segment, bytes uint64, _ error) {
	if h < expiredBelow {
		if p, err := s.whole.find(ctx, h, archive.EvidenceOnly); p == nil {
			return nil, 0, err
		} else if p.Name.High < expiredBelow {
			return p, p.Name.Bytes, err
		}
	}
	p, err := s.whole.find(ctx, h, archive.WithBodies)
	if p == nil {
		return nil, 0, err
	}
	return p, p.Bytes(), err
}
