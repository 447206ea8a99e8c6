package custody

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// A node may always move objects at a little more than its share of the log, so that the archive
	// keeps up however full the link is. Beyond that it takes only what the live log leaves spare.
	assuredFactor = 1.25

	// While the archive is on time, more speed would buy nothing, and would lengthen the queues that appends cross.
	enoughFactor         = 2
	enoughBytesPerSecond = 32 << 20
	lateAfter            = 4 * time.Second

	paceBurstBytes = 256 << 10
)

// A pacer spreads the transfers in one direction over time.
type pacer struct {
	assured, enough *rate.Limiter
	spare           func(bytes int) time.Duration
}

func newPacer(spare func(int) time.Duration) *pacer {
	return &pacer{rate.NewLimiter(0, paceBurstBytes), rate.NewLimiter(enoughBytesPerSecond, paceBurstBytes), spare}
}

func (p *pacer) wait(bytes int) time.Duration {
	now := time.Now()
	wait := p.enough.ReserveN(now, bytes).DelayFrom(now)
	if p.assured.AllowN(now, bytes) {
		return wait
	}
	return max(wait, p.spare(bytes))
}

// pace works out this node's share from the rate at which the pieces in the window were written.
func (k *Keeper) pace(lag time.Duration, now time.Time) {
	able, bytes, from := 1, 0, uint64(0)
	for _, node := range k.crew.first {
		if node != k.self && k.able(node, now) {
			able++
		}
	}
	for _, p := range k.cut.pieces {
		if from == 0 {
			from = p.time
		}
		bytes += p.bytes
	}
	const leastMillis = 250 // a shorter stretch says little
	share := rate.Limit(1000 * float64(bytes) / float64(able) / float64(max(k.cut.last.Time-from, leastMillis)))
	enough := max(enoughFactor*share, enoughBytesPerSecond)
	if lag > lateAfter {
		enough = rate.Inf
	}
	for _, p := range []*pacer{k.up, k.down} {
		p.assured.SetLimitAt(now, assuredFactor*share)
		p.enough.SetLimitAt(now, enough)
	}
}
