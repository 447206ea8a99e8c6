package gateway

import (
	"context"
	"time"

	"example.com/kestrel/internal/consensus/state"
)

// maxBarriers bounds those on their way. Further callers share one that waits its turn.
const maxBarriers = 256

// A barrier is shared by all who asked for one before it was first sent.
type barrier struct {
	passed chan struct{}

	// The rest belongs to Run.
	number    uint64
	firstSent time.Time
	forGaps   bool
}

// barriers is those on their way. When one is committed it stands for every
// earlier one too, so only the latest is ever sent again.
type barriers struct {
	sent     []*barrier // oldest first
	number   uint64     // the latest
	lastSent time.Time
	resend   bool
	forGaps  bool // one of them, or the next, is to judge held entries
}

// Barrier returns a head that is at or above every append that was
// acknowledged, by any node, before the call began. It needs a live quorum.
func (g *Gateway) Barrier(ctx context.Context) (*Head, error) {
	g.waiting.Add(1)
	defer g.waiting.Add(-1)
	b := g.wantBarrier()
	poke(g.poked)
	select {
	case <-b.passed:
		return g.Head(), nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-g.stopped:
		return nil, ErrStopped
	}
}

// wantBarrier returns a barrier that has not been sent yet.
func (g *Gateway) wantBarrier() *barrier {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.nextBarrier == nil {
		g.nextBarrier = &barrier{passed: make(chan struct{})}
	}
	return g.nextBarrier
}

func (g *Gateway) barrierDue() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.barriers.resend || g.nextBarrier != nil && len(g.barriers.sent) < maxBarriers
}

// takeBarrier returns the barrier to send now, if there is one.
func (g *Gateway) takeBarrier() []state.Barrier {
	bs := &g.barriers
	send := bs.resend && len(bs.sent) > 0
	bs.resend = false

	g.mu.Lock()
	defer g.mu.Unlock()
	if b := g.nextBarrier; b != nil && len(bs.sent) < maxBarriers {
		bs.number++
		b.number, b.firstSent = bs.number, g.now
		bs.sent, g.nextBarrier, send = append(bs.sent, b), nil, true
	}
	if !send {
		return nil
	}
	bs.lastSent = g.now
	return []state.Barrier{{Gateway: g.config.Seat, Number: bs.number}}
}

func (g *Gateway) checkBarriers() {
	if len(g.barriers.sent) > 0 && g.now.Sub(g.barriers.lastSent) > firstBackoff {
		g.barriers.resend = true
	}
}

// onBarrier lets go all who wait for the barriers up to number.
func (g *Gateway) onBarrier(number uint64) {
	bs := &g.barriers
	for ; len(bs.sent) > 0 && bs.sent[0].number <= number; bs.sent = bs.sent[1:] {
		b := bs.sent[0]
		close(b.passed)
		if b.forGaps {
			bs.forGaps = false
			g.refuseHeld(b.firstSent.Add(-gapHold))
		}
	}
}
