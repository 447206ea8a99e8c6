package client

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// A gateway answers only from blocks that it has, so one on a slow machine or link makes
// its writers wait while the log goes on. Long waits do not show that, since the whole
// cluster may be slow, or the client's own link. A hedge does: the gateway and another gateway each
// get a barrier committed, and the client moves if the other wins in spite of a late start.

const (
	// headStart is the present gateway's, and the least wait that calls for a hedge. A move
	// loads links that were not ready for it, so it is not worth making for less.
	headStart = 100 * time.Millisecond
	// stayFor lets a gateway's links take on the client's load before they are judged.
	stayFor = time.Second

	toleranceTicks = 32 // in which the tolerance shrinks to about a third
	handshakeTime  = 15 * time.Millisecond
)

var (
	errSlow = errors.New("another node answered much sooner")
	errStay = errors.New("the present gateway answered first")
)

// A hedger decides when to hedge, from how long answers take.
type hedger struct {
	quickest  time.Duration
	tolerance time.Duration // half as much again as the wait that began the last hedge, and shrinking
}

func (r *hedger) note(took time.Duration) { r.quickest = min(cmp.Or(r.quickest, took), took) }

// due reports whether a wait is long enough for a hedge. It is asked at each tick.
func (r *hedger) due(wait time.Duration) bool {
	r.tolerance = max(headStart+r.quickest, r.tolerance-r.tolerance/toleranceTicks)
	if wait <= r.tolerance {
		return false
	}
	r.tolerance = wait * 3 / 2
	return true
}

// hedge is how long the first choice of a new gateway has before the second is tried too. One
// that is much later than a good answer is lagging, and may be the one that other clients have left.
func (r *hedger) hedge() time.Duration {
	if r.quickest == 0 {
		return hedgeDelay
	}
	return min(r.quickest+handshakeTime, hedgeDelay)
}

// challenge hedges: it tries the gateway against another that is as good to use, if there is one.
func (a *appender) challenge() {
	nodes, present := a.client.nodes, a.stream.node
	other := func(n *node) bool { return n != present && nodes.rank(n) <= nodes.rank(present) && !n.shunned() }
	if len(nodes.best(other)) > 0 {
		a.seek(other, errSlow)
	}
}

type finder func(context.Context) answer[*stream]

// hedging returns a finder that starts late, and fails if the present gateway has answered by its end.
func (c *Client) hedging(present *node, find finder) finder {
	return func(ctx context.Context) answer[*stream] {
		ctx, lose := context.WithCancel(ctx)
		asking, finish := context.WithCancel(ctx)
		answered := make(chan bool, 1)
		go func() {
			_, err := c.verifier.end(asking, present.link(), true)
			if err == nil {
				lose()
			}
			answered <- err == nil
		}()
		next := answer[*stream]{err: errStay}
		select {
		case <-time.After(headStart):
			next = find(ctx)
		case <-ctx.Done():
		}
		if finish(); <-answered {
			next.err = errStay
		}
		return next
	}
}
