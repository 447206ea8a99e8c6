package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"example.com/kestrel/internal/ask"
)

// A watchdog ends a call that has gone for too long without progress. It waits for an answer that is arriving.
type watchdog struct {
	timer *ask.Limit
	limit time.Duration
}

// watch returns a context that ends with the cause ErrUnavailable when the
// watchdog has not been fed for limit, if that is not 0.
func (c *core) watch(ctx context.Context, limit time.Duration) (context.Context, *watchdog, context.CancelFunc) {
	c.tempo.note(time.Now())
	ctx, release := c.within(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	dog := &watchdog{limit: cmp.Or(limit, math.MaxInt64)}
	ctx, dog.timer = ask.NewLimit(ctx, func() {
		if c.verifier.fetcher.progressedWithin(limit) {
			dog.feed()
		} else {
			cancel(stalled(limit))
		}
	})
	dog.feed()
	return ctx, dog, func() {
		dog.rest()
		release()
	}
}

// feed notes progress.
func (d *watchdog) feed() { d.timer.Reset(d.limit) }

// rest suspends the watchdog until it is next fed.
func (d *watchdog) rest() { d.timer.Stop() }

func stalled(limit time.Duration) error {
	return fmt.Errorf("%w: no progress for %v", ErrUnavailable, limit)
}
