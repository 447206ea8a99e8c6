package custody

import (
	"math"
	"sync"
	"time"
)

const (
	// A node may always move objects at a little more than its share of the log, so that the archive
	// keeps up however full the link is. Beyond that it takes only what the live log leaves spare.
	assuredFactor = 1.25

	// While the archive is on time, more speed would buy nothing, and would lengthen the queues that appends cross.
	enoughFactor         = 2
	enoughBytesPerSecond = 32 << 20
	lateAfter            = 4 * time.Second

	leastBytesPerSecond = 1 << 20
	// burstTime is how much of a rate may be saved up.
	burstTime = 20 * time.Millisecond
)

// A pacer spreads the transfers in one direction over time.
type pacer struct {
	spare func(bytes int) time.Duration

	mu              sync.Mutex
	assured, enough allowance
	spareAt         time.Time // when the last use of the spare link is paid for
}

// An allowance is a rate, and when all that has been taken from it is paid for.
type allowance struct {
	bytesPerSecond float64
	freeAt         time.Time
}

func (a allowance) after(bytes int, now time.Time) allowance {
	if earliest := now.Add(-burstTime); a.freeAt.Before(earliest) {
		a.freeAt = earliest
	}
	a.freeAt = a.freeAt.Add(time.Duration(float64(bytes) / a.bytesPerSecond * float64(time.Second)))
	return a
}

func newPacer(spare func(int) time.Duration) *pacer {
	p := &pacer{spare: spare}
	p.set(0, false)
	return p
}

func (p *pacer) set(share float64, late bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.assured.bytesPerSecond = max(assuredFactor*share, leastBytesPerSecond)
	if p.enough.bytesPerSecond = max(enoughFactor*share, enoughBytesPerSecond); late {
		p.enough.bytesPerSecond = math.Inf(1)
	}
}

// wait takes bytes from the assured rate, or from the spare link if that is free sooner. Others
// may book the spare link for seconds, so it never waits longer than the assured rate would have it.
func (p *pacer) wait(bytes int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	assured := p.assured.after(bytes, now)
	wait := assured.freeAt.Sub(now)
	if wait > 0 && p.spareAt.Before(assured.freeAt) {
		p.spareAt = now.Add(p.spare(bytes))
		wait = min(wait, p.spareAt.Sub(now))
	} else {
		p.assured = assured
	}
	p.enough = p.enough.after(bytes, now)
	return max(wait, p.enough.freeAt.Sub(now))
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
	share := 1000 * float64(bytes) / float64(able) / float64(max(k.cut.last.Time-from, leastMillis))
	k.up.set(share, lag > lateAfter)
	k.down.set(share, lag > lateAfter)
}
