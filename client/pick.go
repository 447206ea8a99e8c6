package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const (
	hedgeDelay     = 300 * time.Millisecond // before the next node is tried as well
	reserveDelay   = 2 * time.Second        // before spares and leavers are tried, unless no better node may yet answer
	minHedgeDelay  = 100 * time.Millisecond // the same for the log's end, which takes a known time
	secondOpinion  = time.Second            // for another node to confirm a refusal
	attemptTimeout = 5 * time.Second
	maxAttempts    = 8 // at once
)

// An answer is the outcome of one call to one node.
type answer[T any] struct {
	node  *node
	value T
	err   error
}

// pick tries the nodes that suit, best first and over and over, until one succeeds or the call is
// refused for good. A slow attempt goes on while the next node is tried beside it. So a paused node
// costs little time, and a slow cluster is not sent the same call again and again. The
// context of the attempt that wins lasts as long as ctx.
func pick[T any](ctx context.Context, d *directory, suits filter, try func(context.Context, *node) (T, error)) answer[T] {
	return pickAfter(ctx, d, hedgeDelay, suits, try)
}

// pickAfter is pick, with its own wait before the second node is tried.
func pickAfter[T any](ctx context.Context, d *directory, hedge time.Duration, suits filter, try func(context.Context, *node) (T, error)) answer[T] {
	answers := make(chan answer[T], maxAttempts)
	attempts := map[*node]context.CancelFunc{}
	defer func() {
		for _, cancel := range attempts {
			cancel()
		}
	}()
	var last error
	var refused answer[T] // by one node, which may be lying
	var refusedAt time.Time
	var tried []*node
	for began := time.Now(); refused.err == nil || time.Since(refusedAt) < secondOpinion; {
		wait, reserves := minRest, len(attempts) == 0 || time.Since(began) > reserveDelay
		idle := d.best(func(n *node) bool {
			return attempts[n] == nil && n != refused.node && !n.resting() && (reserves || d.following(n)) && suits(n)
		})
		if len(idle) > 0 && len(attempts) < maxAttempts {
			n := idle[0]
			attempts[n], wait, hedge, tried = attempt(ctx, n, try, answers), hedge, hedgeDelay, append(tried[max(0, len(tried)-maxAttempts):], n)
		} else if refused.err != nil && len(attempts) == 0 {
			break
		}
		select {
		case <-ctx.Done():
			return answer[T]{err: cmp.Or(refused.err, ended(ctx, explain(last, attempts)))}
		case <-time.After(wait):
		case a := <-answers:
			if a.err == nil {
				delete(attempts, a.node)
				noteOvertaken(tried, a.node)
				return a
			}
			if final(a.err) && (refused.err != nil || isAny(a.err, ErrForked, ErrEvidence)) {
				return answer[T]{a.node, a.value, preferFork(a.err, refused.err)}
			} else if final(a.err) {
				refused, refusedAt = a, time.Now()
			} else if ctx.Err() == nil {
				last = d.blame(a.node, a.err)
			}
			attempts[a.node]()
			delete(attempts, a.node)
		}
	}
	return refused
}

// preferFork returns the first refusal, which is from the better node, unless the second is the client's own finding.
func preferFork(second, first error) error {
	if first == nil || isAny(second, ErrForked, ErrEvidence) {
		return second
	}
	return first
}

// noteOvertaken has the nodes that were asked before the winner tried last, until they answer again.
func noteOvertaken(tried []*node, winner *node) {
	for _, n := range tried[:max(0, slices.Index(tried, winner))] {
		n.overtaken.Store(true)
	}
	winner.overtaken.Store(false)
}

var errSilent = errors.New("it did not answer")

func attempt[T any](ctx context.Context, n *node, try func(context.Context, *node) (T, error), answers chan<- answer[T]) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		timer := time.AfterFunc(attemptTimeout, cancel)
		value, err := try(ctx, n)
		if !timer.Stop() {
			err = errSilent
		}
		answers <- answer[T]{n, value, err}
	}()
	return cancel
}

// explain says why no attempt has succeeded.
func explain(last error, unanswered map[*node]context.CancelFunc) error {
	for n := range unanswered {
		return noting(errors.New(n.name()+" did not answer: it may be down, or short of a quorum"), last)
	}
	return last
}

// pickByEnd picks a node that can say where the log ends.
func (c *Client) pickByEnd(ctx context.Context, suits filter, fresh bool) answer[ledger.Position] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedge := hedgeDelay
	if usual := time.Duration(c.usualEnd.Load()); usual > 0 {
		hedge = min(max(4*usual, minHedgeDelay), hedgeDelay)
	}
	return pickAfter(ctx, c.nodes, hedge, suits, func(ctx context.Context, n *node) (ledger.Position, error) {
		began := time.Now()
		end, err := c.verifier.end(ctx, n.link(), fresh)
		if took, usual := int64(time.Since(began)), c.usualEnd.Load(); err == nil && fresh {
			c.usualEnd.Store((7*cmp.Or(usual, took) + took) / 8)
		}
		return end, err
	})
}
