package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/ledger"
)

// seek moves the cursor past the blocks that are earlier than the time asked for.
func (c *cursor) seek(ctx context.Context, top ledger.Height) error {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	earlier, err := lastBefore(ctx, c.server.blocks, c.request.SinceUnixMs, top)
	if err != nil || earlier.Height == 0 {
		return c.withLeft(ctx, err)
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

// errTimeToCome takes the place of an empty page, whose position a reader would go on from.
var errTimeToCome = errors.New("the time has yet to come, so the read has no position: ask again")

// timeToCome returns how long a plain read that follows the log must wait for its time, up to longPoll.
func timeToCome(req *api.ReadRequest) time.Duration {
	now := uint64(time.Now().UnixMilli())
	if !req.Follow || req.Spans || req.SinceUnixMs <= now {
		return 0
	}
	return time.Duration(min(req.SinceUnixMs-now, uint64(longPoll.Milliseconds()))) * time.Millisecond
}

// awaitTime is for a node with no log, whose acceptor would answer a page at the next entry.
func awaitTime(ctx context.Context, req *api.ReadRequest) error {
	if wait := timeToCome(req); wait > 0 && (!await.Sleep(ctx, wait) || wait == longPoll) {
		return errTimeToCome
	}
	return nil
}

// freshIfEarly returns the request to make again if a plain read since a time has begun at an acceptor's end, since that acceptor may be behind.
func freshIfEarly(req *api.ReadRequest, first *api.ReadResponse) *api.ReadRequest {
	if req.SinceUnixMs == 0 || req.Spans || req.Fresh || req.Follow || first.GetFrom() < first.GetEnd() {
		return nil
	}
	fresh := proto.CloneOf(req)
	fresh.Fresh = true
	return fresh
}

// dropEarly is for a node with no log. It takes the plain entries that are before a time out of a page.
func dropEarly(page *api.ReadResponse, unixMs uint64) {
	for len(page.GetEntries()) > 0 && page.Entries[0].UnixMs < unixMs {
		page.From = page.Entries[0].Position + 1
		page.Entries = page.Entries[1:]
	}
}

// passEarly moves an early cursor over the new blocks that are still before its time, and returns an empty page there.
func (c *cursor) passEarly(ctx context.Context) (*api.ReadResponse, error) {
	head := c.server.holder.Head()
	c.early = head.Time < c.request.SinceUnixMs
	if c.early {
		c.next = head.End()
	} else if err := c.seek(ctx, head.Height); err != nil {
		return nil, err
	}
	c.setStop()
	c.lastBlock = c.server.startBlock(c.request, c.next)
	return c.server.emptyPage(ctx, c.next, c.lastBlock), c.server.activity.checkBranch(ctx)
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
