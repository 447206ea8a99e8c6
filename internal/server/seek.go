package server

import (
	"context"
	"errors"

	"example.com/kestrel/internal/replicate"
	"example.com/kestrel/ledger"
)

// seek moves the cursor past the blocks that are earlier than the time asked for.
func (c *cursor) seek(ctx context.Context, top ledger.Height) error {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	earlier, err := lastBefore(ctx, c.server.blocks, c.request.SinceUnixMs, top)
	if err != nil || earlier.Height == 0 {
		return err
	}
	c.next = earlier.End()
	if !c.request.Spans {
		return nil
	}
	commit, err := c.server.blocks.CommitFrom(ctx, earlier.Height)
	if err == nil {
		c.before = ledger.Marshal(commit)
	}
	return err
}

// lastBefore returns the header of the last block, up to top, that is earlier than a time. It is zero if there is none.
// Blocks' times never fall, so this is a binary search. A header that cannot be read matters only if no later one is earlier than the time.
func lastBefore(ctx context.Context, log Log, unixMs uint64, top ledger.Height) (*ledger.Header, error) {
	earlier := new(ledger.Header)
	var unread error // why the header at low is not known
	for low, high := ledger.Height(0), top+1; low+1 < high; {
		middle := low + (high-low)/2
		header, err := log.Header(ctx, middle)
		gone, isGone := errors.AsType[*replicate.GoneError](err)
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case isGone:
			low, unread = max(middle, gone.Blocks.High), err
		case err != nil:
			low, unread = middle, err
		case header.Time < unixMs:
			low, unread, earlier = middle, nil, header
		default:
			high = middle
		}
	}
	gone, isGone := errors.AsType[*replicate.GoneError](unread)
	if !isGone || gone.Blocks.Low <= 1 {
		return earlier, unread
	}
	// The time is no later than a declared gap. It is inside that gap unless a block below the gap is late enough.
	below := gone.Blocks.Low - 1
	earlier, err := lastBefore(ctx, log, unixMs, below)
	if err == nil && earlier.Height == below {
		return nil, gone
	}
	return earlier, err
}
