package server

import (
	"context"
	"time"

	"example.com/kestrel/internal/feed"
	"example.com/kestrel/internal/light"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A page costs its source a message, and its light node a certificate and a root to check, however little the page holds.
// So only another hospital's entry, or a caller who waits at the light node, has a page sent at every root.

// The least time from one page to the next that has only the hospital's own entries, and to one that has no entry.
const ownPageGap, emptyPageGap = 100 * time.Millisecond, 250 * time.Millisecond

// nextTick waits for the root to which the next list is to go.
func (f *feeder) nextTick(ctx context.Context) (*feed.Tick, error) {
	gap := emptyPageGap
	for seen := f.sent; ; {
		_, moved := f.feeds.Newest()
		tick, err := f.feeds.Next(ctx, f.sent)
		if err != nil {
			return nil, err
		} else if near := f.feeds.Milestone(f.sent); near != nil && near.Root.After == tick.Root.After {
			return near, nil // a light node shows its readers nothing until it reaches a root
		}
		hurried := time.Since(time.Unix(0, f.hurriedAt.Load())).Abs() < light.HurryLasts
		if hurried || time.Since(f.listedAt) >= gap || tick.Root.Height == feed.EpochEnd(tick.Root.Height) {
			return tick, nil
		}
		gap = min(gap, f.gapFor(ctx, seen, tick.Root.Height))
		seen = tick.Root.Height
		wait := gap - time.Since(f.listedAt)
		if wait <= 0 {
			return tick, nil
		}
		select {
		case <-moved:
		case <-f.hurry:
		case <-time.After(wait):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// gapFor returns the gap that suits the blocks above one height, up to another. If it cannot tell, the page is to find the error at once.
func (f *feeder) gapFor(ctx context.Context, after, through ledger.Height) time.Duration {
	owed, err := f.feeds.Owed(f.hospital, after, through)
	if err != nil {
		return 0
	} else if len(owed) == 0 {
		return emptyPageGap
	}
	for _, o := range owed {
		span, err := f.blocks.Outlines(ctx, o.Height, 1)
		holding := pack.Holding(o.Positions)
		ofOthers := func(l *ledger.Listing, first ledger.Position) bool {
			return l.Signer.Hospital != f.hospital && holding(l, first)
		}
		if err != nil || packBytes(span.Blocks[0], ofOthers) > 0 {
			return 0
		}
	}
	return ownPageGap
}

// hurryFeeds has one light node's feeds sent at every root, for [light.HurryLasts].
func (s *host) hurryFeeds(node ledger.Key) {
	for key := range s.feeders.Range {
		if f := key.(*feeder); f.node == node {
			f.hurriedAt.Store(time.Now().UnixNano())
			f.hurry.Raise()
		}
	}
}
