package ask

import (
	"context"
	"math"
	"sync"
	"time"
)

// overtimeStep is how often a limit that has passed looks whether an answer is still arriving.
const overtimeStep = 100 * time.Millisecond

// A Limit is a timeout that does not cut off an answer that is arriving through a [Transport]. On a thin link,
// the next try would be cut off at the same place. Requests that are made after the time is up do not put it off.
//
// A liar can draw out one answer for hours, so ask another node beside it. A Limit is safe for concurrent use.
type Limit struct {
	watcher watcher
	expire  func()

	mu    sync.Mutex
	timer *time.Timer
	due   time.Time // zero unless it is running
}

// NewLimit returns a limit on the calls that are made with the returned context. It runs once it is Reset.
func NewLimit(ctx context.Context, expire func()) (context.Context, *Limit) {
	l := &Limit{expire: expire}
	l.timer = time.AfterFunc(math.MaxInt64, l.review)
	return l.watcher.watch(ctx), l
}

// Reset starts the limit afresh.
func (l *Limit) Reset(timeout time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.due = time.Now().Add(timeout)
	l.timer.Reset(timeout)
}

// Stop suspends the limit, and reports whether it was running.
func (l *Limit) Stop() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	running := !l.due.IsZero()
	l.due = time.Time{}
	l.timer.Stop()
	return running
}

func (l *Limit) review() {
	if l.runOut() {
		l.expire()
	}
}

func (l *Limit) runOut() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.due.IsZero() || time.Now().Before(l.due): // it was stopped or reset as the timer fired
		return false
	case l.watcher.arriving(l.due):
		l.timer.Reset(overtimeStep)
		return false
	}
	l.due = time.Time{}
	return true
}
