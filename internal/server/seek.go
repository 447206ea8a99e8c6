package server

import (
	"context"
	"errors"
	"slices"

	"example.com/kestrel/internal/history"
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
// Blocks' times never fall, so this is a binary search. A declared gap matters only if no later block is earlier than the time.
func lastBefore(ctx context.Context, log Log, unixMs uint64, top ledger.Height) (*ledger.Header, error) {
	earlier := new(ledger.Header)
	var gap *history.GoneError // that which ends at low
	for low, high := ledger.Height(0), top+1; low+1 < high; {
		middle, header, err := headerBetween(ctx, log, low, high)
		gone, isGone := errors.AsType[*history.GoneError](err)
		switch {
		case isGone:
			low, gap = max(middle, gone.Blocks.High), gone
		case err != nil:
			return nil, err
		case header.Time < unixMs:
			low, gap, earlier = middle, nil, header
		default:
			high = middle
		}
	}
	if gap == nil {
		return earlier, nil
	}
	// The time is no later than a declared gap. It is inside that gap unless a block below the gap is late enough.
	below := max(gap.Blocks.Low, 1) - 1
	earlier, err := lastBefore(ctx, log, unixMs, below)
	if err == nil && earlier.Height == below {
		return nil, gap
	}
	return earlier, err
}

// headerBetween finds a block between two heights whose header can be read, or is gone. Any will do for the search.
// It tries the middle, and then halves the way to each end. So it gets past any one run of headers that cannot be had now.
func headerBetween(ctx context.Context, log Log, low, high ledger.Height) (ledger.Height, *ledger.Header, error) {
	var unread error
	for step := (high - low) / 2; step > 0; step /= 2 {
		for _, height := range slices.Compact([]ledger.Height{high - step, low + step}) {
			header, err := log.Header(ctx, height)
			if _, gone := errors.AsType[*history.GoneError](err); err == nil || gone || ctx.Err() != nil {
				return height, header, err
			}
			unread = err
		}
	}
	return 0, nil, unread
}
