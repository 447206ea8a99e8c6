package kept

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// Where the holder's hospital and the leader's are a quorum, the log goes on with no third, and so must the holder's callers.
//
// Invariant: the leader's head covers a block only while every third hospital is away: it cannot be reached,
// or has given no cover for thirdAwayAfter. A leader cannot bring that about, since an acceptor that it starves fetches from the others.

const (
	// thirdAwayAfter is well over the time that a starved acceptor takes to catch up. Callers wait it out once for each outage.
	thirdAwayAfter = 2 * time.Second
	// thirdProbeEvery is how often a third hospital that is away is asked again.
	thirdProbeEvery = time.Second
)

var errThirdsDown = errors.New("no third hospital can be reached")

// fetch returns the first answer that covers one of the blocks.
func (c *Cover) fetch(ctx context.Context, blocks []*ledger.Header) (finding, error) {
	seats := c.seatsAt(blocks)
	if !seats.thirdIsDispensable() {
		return c.fetchAmong(ctx, seats, blocks)
	}
	if c.thirdLacks.Load() == nil {
		if found, err := c.fetchFromThird(ctx, seats, blocks); err == nil || ctx.Err() != nil {
			return found, err
		}
	}
	seats.thirdAway = true
	found, err := c.fetchAmong(ctx, seats, blocks)
	if err == nil && c.thirdLacks.Swap(&blocks) == nil {
		go c.probeThird()
	}
	return found, err
}

func (c *Cover) fetchFromThird(ctx context.Context, seats seats, blocks []*ledger.Header) (finding, error) {
	ctx, cancel := context.WithTimeout(ctx, thirdAwayAfter)
	defer cancel()
	for backoff := pace.NewBackoff(pace.FirstRetry, coverHedge); ; {
		found, err := c.fetchAmong(ctx, seats, blocks)
		if err == nil || errors.Is(err, errThirdsDown) || !await.Sleep(ctx, backoff.Next()) {
			return found, err
		}
	}
}

// probeThird returns once a third hospital has the latest blocks that it was not waited for.
func (c *Cover) probeThird() {
	for await.Sleep(c.config.Life, thirdProbeEvery) {
		blocks := *c.thirdLacks.Load()
		ctx, cancel := context.WithTimeout(c.config.Life, thirdAwayAfter)
		_, err := c.fetchAmong(ctx, c.seatsAt(blocks), blocks)
		cancel()
		if err == nil {
			c.thirdLacks.Store(nil)
			return
		}
	}
}

// unreachable reports whether a call has failed with no answer from the node.
func unreachable(err error) bool {
	return connect.CodeOf(err) == connect.CodeUnavailable && !connect.IsWireError(err)
}
