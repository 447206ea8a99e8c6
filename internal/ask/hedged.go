package ask

import (
	"context"
	"errors"
	"iter"
	"maps"
	"time"
)

// ErrSilent is the error of a try that ran out of time.
var ErrSilent = errors.New("it did not answer")

// A Reply is the outcome of one try.
type Reply[N, T any] struct {
	From  N
	Value T
	Err   error
}

// A Hedged call is tried at several nodes side by side. One goroutine owns it, and chooses whom to try and when.
type Hedged[N comparable, T any] struct {
	open    map[N]context.CancelFunc
	replies chan Reply[N, T]
	began   time.Time
	watcher watcher
}

// NewHedged returns a call with no tries. The caller must End it.
func NewHedged[N comparable, T any]() *Hedged[N, T] {
	return &Hedged[N, T]{open: map[N]context.CancelFunc{}, replies: make(chan Reply[N, T]), began: time.Now()}
}

// Try begins a try at a node, unless one is open there.
func (h *Hedged[N, T]) Try(ctx context.Context, node N, call func(context.Context) (T, error)) {
	if h.Awaits(node) {
		return
	}
	ctx, h.open[node] = context.WithCancel(h.watcher.watch(ctx))
	go func() {
		value, err := call(ctx)
		select {
		case h.replies <- Reply[N, T]{node, value, err}:
		case <-ctx.Done():
		}
	}()
}

// Delay returns how long to wait before one more try. That is the usual time, unless an answer is arriving.
// More copies of it would divide a thin link, so the wait is then several times the call's age.
func (h *Hedged[N, T]) Delay(usual time.Duration) time.Duration {
	const ages = 3
	if h.Open() > 0 && h.watcher.arriving(time.Now()) {
		return max(usual, ages*time.Since(h.began))
	}
	return usual
}

// Working reports whether a try is open, and a node has just said that it is working on the call: see [HearWorking].
// Another try would only add to the load. A liar can say so for ever, so each try needs a time limit.
func (h *Hedged[N, T]) Working() bool {
	h.watcher.mu.Lock()
	defer h.watcher.mu.Unlock()
	return h.Open() > 0 && time.Since(h.watcher.working) < workingLasts
}

// Replies gives the outcomes as they come. A try stays open until its reply is passed to Settle.
func (h *Hedged[N, T]) Replies() <-chan Reply[N, T] { return h.replies }

// Settle closes a try. One that succeeded keeps its context, since its value may be a stream.
func (h *Hedged[N, T]) Settle(r Reply[N, T]) {
	if r.Err != nil {
		h.open[r.From]()
	}
	delete(h.open, r.From)
}

// Awaits reports whether a try is open at a node.
func (h *Hedged[N, T]) Awaits(node N) bool { return h.open[node] != nil }

// Awaited lists the nodes at which tries are open.
func (h *Hedged[N, T]) Awaited() iter.Seq[N] { return maps.Keys(h.open) }

// Open counts the open tries.
func (h *Hedged[N, T]) Open() int { return len(h.open) }

// End cancels the open tries.
func (h *Hedged[N, T]) End() {
	for _, cancel := range h.open {
		cancel()
	}
}

// Within ends a call that fails, or has not returned within a [Limit]. Otherwise its context lasts as long as ctx.
func Within[T any](ctx context.Context, timeout time.Duration, call func(context.Context) (T, error)) (T, error) {
	try, cancel := context.WithCancel(ctx)
	try, limit := NewLimit(try, cancel)
	limit.Reset(timeout)
	value, err := call(try)
	if !limit.Stop() {
		err = ErrSilent
	}
	if err != nil {
		cancel()
	} else {
		context.AfterFunc(ctx, cancel)
	}
	return value, err
}
