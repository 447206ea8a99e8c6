package budget

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/await"
)

// leastYieldBurst is the most bytes of one wait that count against a share.
const leastYieldBurst = 256 << 10

// Yielding returns a wait for work that must keep up with the log, and that the link is not otherwise told of.
// The work always gets a share of the link, and more only while the link has no queue.
func (d *Direction) Yielding(share float64) func(ctx context.Context, bytes int) error {
	assured := rate.NewLimiter(rate.Limit(share*d.rate), max(leastYieldBurst, int(d.rate*burstFor.Seconds())))
	return func(ctx context.Context, bytes int) error {
		for !assured.AllowN(time.Now(), min(bytes, assured.Burst())) && d.Queue() > 0 {
			if !await.Sleep(ctx, timeFor(bytes, d.rate)) {
				return ctx.Err()
			}
		}
		d.Count(bytes)
		return nil
	}
}
