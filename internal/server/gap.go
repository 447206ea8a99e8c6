package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/replicate"
	"example.com/kestrel/ledger"
)

// A node drops packs, and not blocks. So the block at either edge of a gap may have kept some of its entries.

// edgeTimeout bounds the search at one edge. The read that failed has already waited for the silent.
const edgeTimeout = 250 * time.Millisecond

// beforeGap returns the cursor's block with the bodies that are left from the cursor on, and where those end. If none is left, it returns gone.
func (c *cursor) beforeGap(ctx context.Context, gone error) (span *ledger.Span, stop ledger.Position, _ error) {
	ctx, cancel := context.WithTimeout(replicate.WithoutStart(ctx), edgeTimeout)
	defer cancel()
	for _, start := range c.server.packStarts(ctx, c.height) {
		if start <= c.next || start >= c.stop {
			continue
		}
		longer, err := c.server.blocks.ReadSome(ctx, c.height, 1, choice{c.filter, c.next, start}.needs)
		if err != nil {
			break
		}
		span = longer
		stop = start
	}
	if span == nil {
		return nil, 0, gone
	}
	return span, stop, nil
}

// withTrueStart returns a read's failure. If that names the block after a gap, it is made to name what is left of the block before.
func (c *cursor) withTrueStart(ctx context.Context, failure error) error {
	gone, ok := errors.AsType[*replicate.GoneError](failure)
	if !ok || gone.First <= c.next+1 {
		return failure
	}
	ctx, cancel := context.WithTimeout(replicate.WithoutStart(ctx), edgeTimeout)
	defer cancel()
	height, err := c.server.blocks.Locate(ctx, gone.First-1)
	if err != nil {
		return failure
	}
	first := gone.First
	for _, start := range slices.Backward(c.server.packStarts(ctx, height)) {
		if start <= c.next || start >= first {
			continue
		}
		if _, err := c.server.blocks.ReadSome(ctx, height, 1, choice{from: start, stop: first}.needs); err != nil {
			break
		}
		first = start
	}
	return &replicate.GoneError{First: first}
}

// packStarts returns the first position of each of a block's packs that takes any, or nil if the block's outline cannot be read.
func (s *server) packStarts(ctx context.Context, height ledger.Height) (starts []ledger.Position) {
	span, err := s.blocks.Outlines(ctx, height, 1)
	if err != nil {
		return nil
	}
	b := span.Blocks[0]
	next := b.First
	for i := range b.Packs {
		if taken := b.Packs[i].Taken(); taken > 0 {
			starts = append(starts, next)
			next += ledger.Position(taken)
		}
	}
	return starts
}
