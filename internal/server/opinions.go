package server

import (
	"context"
	"iter"
	"time"

	"example.com/kestrel/internal/ask"
)

// opinions puts a call to some acceptors in turn, and yields their replies as they come, until ctx ends.
// The next is asked after each reply, or after hedge. A slow try goes on beside it for up to timeout,
// or for as long as its answer is arriving: the link or the whole log may be slow.
//
// The context of a try that succeeds lasts as long as ctx.
func opinions[T any](ctx context.Context, others []*acceptor, hedge, timeout time.Duration,
	call func(context.Context, *acceptor) (T, error),
) iter.Seq[ask.Reply[*acceptor, T]] {
	return func(yield func(ask.Reply[*acceptor, T]) bool) {
		tries := ask.NewHedged[*acceptor, T]()
		defer tries.End()
		for unasked := others; len(unasked) > 0 || tries.Open() > 0; {
			var next <-chan time.Time
			if tries.Working() {
				next = time.After(hedge)
			} else if len(unasked) > 0 {
				a := unasked[0]
				unasked = unasked[1:]
				next = time.After(tries.Delay(hedge))
				tries.Try(ctx, a, func(ctx context.Context) (T, error) {
					return ask.Within(ctx, timeout, func(ctx context.Context) (T, error) { return call(ctx, a) })
				})
			}
			select {
			case <-ctx.Done():
				return
			case <-next:
			case reply := <-tries.Replies():
				tries.Settle(reply)
				if !yield(reply) {
					return
				}
			}
		}
	}
}
