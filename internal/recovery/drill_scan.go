package recovery

import (
	"context"
	"fmt"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A scan reads and verifies every entry of an archive, up to a draft's base. A restore leaves most of that to the log's later readers.
type scan struct {
	survivors  *Survivors
	base       *ledger.Header
	writtenOff blockstore.Ranges

	last   ledger.Header                  // the highest block read so far
	wanted map[ledger.Height]*ledger.Hash // the archive's blocks at the receipts' heights; nil until one is read
}

func newScan(s *Survivors, d *Draft, receipts []NamedReceipt) *scan {
	custody := &d.Membership.Custody
	owedFrom := custody.ExpiredBelow
	if d.Membership.HasArchive() {
		owedFrom = max(owedFrom, d.Membership.OwedFrom())
	}
	writtenOff := s.archive.place.AllWrittenOff(s.lineage).Union(custody.Lost).With(blockstore.Range{Low: 1, High: max(owedFrom, 1) - 1})
	c := &scan{survivors: s, base: d.Base(), writtenOff: writtenOff, wanted: map[ledger.Height]*ledger.Hash{}}
	for _, r := range receipts {
		c.wanted[r.Block.Height] = nil
	}
	return c
}

// run adds the entries that it verifies, and the holes, to the result.
func (c *scan) run(ctx context.Context, result *Drilled) error {
	c.survivors.declare(true) // what the store withholds cannot be restored
	for found, err := range walk(ctx, c.survivors.archive, blockstore.Range{Low: 1, High: c.base.Height}) {
		if err != nil {
			return err
		} else if found.span == nil {
			continue
		}
		for _, b := range found.span.Blocks {
			if b.Height > c.base.Height {
				break
			} else if !b.Whole() { // it is in a tail, and is a hole like any other
				continue
			} else if err := c.take(ctx, b, result); err != nil {
				return fmt.Errorf("block %d: %w", b.Height, err)
			}
		}
	}
	return c.noteHole(ctx, c.base.Height+1, c.base.End(), result)
}

func (c *scan) take(ctx context.Context, b *ledger.Block, result *Drilled) error {
	if err := c.noteHole(ctx, b.Height, b.First, result); err != nil {
		return err
	}
	if c.last.Height > 0 && b.Height == c.last.Height+1 && c.survivors.lineage.CheckLink(&c.last, &b.Header) != nil {
		result.Forked = true
	}
	c.last = b.Header
	if _, wanted := c.wanted[b.Height]; wanted {
		c.wanted[b.Height] = new(b.Hash())
	}
	return visitBlock(b, nil, func(_ *ledger.Header, _ ledger.Position, e *ledger.Entry) error {
		result.Entries++
		result.Bytes += uint64(len(e.Payload))
		return nil
	})
}

// noteHole notes the blocks, if there are any, between the last that was read and the next, which begins at the given position.
// Where the log has written off only some of them, the archive's headers say which entries those had.
func (c *scan) noteHole(ctx context.Context, next ledger.Height, first ledger.Position, result *Drilled) error {
	gap := blockstore.Range{Low: c.last.Height + 1, High: next - 1}
	if gap.Len() == 0 {
		return nil
	}
	owed := c.writtenOff.Holes(gap)
	if len(owed) > 0 {
		expired, err := c.lastExpired(ctx, blockstore.Range{Low: owed[0].Low, High: gap.High})
		if err != nil {
			return err
		}
		owed = owed.Without(blockstore.Range{Low: 1, High: expired})
	}
	hole := Hole{Blocks: gap, From: c.last.End(), Until: first, WrittenOff: len(owed) == 0}
	if len(owed) > 0 && owed[0].Low > gap.Low {
		excused, err := c.header(ctx, owed[0].Low-1)
		if err != nil {
			return err
		} else if excused != nil {
			result.Holes = append(result.Holes, Hole{blockstore.Range{Low: gap.Low, High: excused.Height}, hole.From, excused.End(), true})
			hole.Blocks.Low, hole.From = owed[0].Low, excused.End()
		}
	}
	result.Holes = append(result.Holes, hole)
	return nil
}

// lastExpired returns the highest of some blocks that the address lets the store delete for its age, or 0.
func (c *scan) lastExpired(ctx context.Context, heights blockstore.Range) (last ledger.Height, _ error) {
	place := c.survivors.archive.place
	for place.Expire > 0 && heights.Len() > 0 {
		middle := heights.Low + (heights.High-heights.Low)/2
		block, err := c.header(ctx, middle)
		if err != nil {
			return 0, err
		} else if block != nil && place.MayHaveExpired(block) {
			last, heights.Low = middle, middle+1
		} else {
			heights.High = middle - 1
		}
	}
	return last, nil
}

// header returns nil if the archive has lost the block's evidence too.
func (c *scan) header(ctx context.Context, h ledger.Height) (*ledger.Header, error) {
	segment, err := c.survivors.archive.reader.Find(ctx, h, archive.EvidenceOnly)
	if archive.Unusable(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &segment.Proposal(h).Header, nil
}

// fateOf judges a receipt, once the scan has run.
func (c *scan) fateOf(r NamedReceipt, result *Drilled) ReceiptFate {
	read := c.wanted[r.Block.Height]
	hole := slices.IndexFunc(result.Holes, func(h Hole) bool { return h.Blocks.Has(r.Block.Height) })
	earlierEra := r.Block.Round.Generation.Era() < c.base.Round.Generation.Era()
	switch {
	case read != nil && *read == r.Block.Hash():
		return Restored
	case c.survivors.lineage.Overrider(&r.Block) != nil, earlierEra && read != nil:
		return AlreadyOrphaned
	case r.Block.Height > c.base.Height && !c.survivors.judge.Diverge(&r.Block, c.base):
		return BeyondTheEnd
	case hole < 0:
		return OnAnotherBranch
	case result.Holes[hole].WrittenOff:
		return WrittenOff
	}
	return InAHole
}
