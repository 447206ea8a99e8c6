package client

import (
	"context"
	"errors"
	"time"

	"example.com/kestrel/ledger"
)

const (
	hedgeDelay     = 300 * time.Millisecond // before the next node is tried as well
	reserveDelay   = 2 * time.Second        // before spares and leavers are tried, unless no better node may yet answer
	attemptTimeout = 5 * time.Second
	maxAttempts    = 8 // at once
)

// An answer is the outcome of one call to one node.
type answer[T any] struct {
	node  *node
	value T
	err   error
}

// pick tries the nodes that suit, best first and over and over, until one succeeds or gives a
// final error. A slow attempt goes on while the next node is tried beside it. So a paused node
// costs little time, and a slow cluster is not sent the same call again and again. The
// context of the attempt that wins lasts as long as ctx.
func pick[T any](ctx context.Context, d *directory, suits filter, try func(context.Context, *node) (T, error)) answer[T] {
	answers := make(chan answer[T], maxAttempts)
	attempts := map[*node]context.CancelFunc{}
	defer func() {
		for _, cancel := range attempts {
			cancel()
		}
	}()
	var last error
	for began := time.Now(); ; {
		wait, reserves := minRest, len(attempts) == 0 || time.Since(began) > reserveDelay
		idle := d.best(func(n *node) bool {
			return attempts[n] == nil && !n.resting() && (reserves || d.following(n)) && suits(n)
		})
		if len(idle) > 0 && len(attempts) < maxAttempts {
			n := idle[0]
			attempts[n], wait = attempt(ctx, n, try, answers), hedgeDelay
		}
		select {
		case <-ctx.Done():
			return answer[T]{err: ended(ctx, explain(last, attempts))}
		case <-time.After(wait):
		case a := <-answers:
			if a.err == nil {
				delete(attempts, a.node)
				return a
			}
			if final(a.err) {
				return a
			}
			if ctx.Err() == nil {
				attempts[a.node]()
				delete(attempts, a.node)
				last = d.blame(a.node, a.err)
			}
		}
	}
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
	return pick(ctx, c.nodes, suits, func(ctx context.Context, n *node) (ledger.Position, error) {
		return c.verifier.end(ctx, n.link(), fresh)
	})
}
