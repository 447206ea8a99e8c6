// Package await has the ways in which a goroutine rests: for a time (Sleep), until there is work (Signal), and until it has its turn (Mutex).
package await

import (
	"context"
	"time"
)

// PollEvery is how often a goroutine looks at a condition in this process that has no signal. It is about one sync of a disk.
const PollEvery = 2 * time.Millisecond

// Sleep waits for a time, or until ctx ends. It reports whether ctx is still alive.
// It sets no timer for a time that is not above 0.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// A Signal wakes one goroutine, now or when it next receives from the signal.
// Any number of raises before that count as one.
type Signal chan struct{}

// NewSignal returns a signal that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks. On a nil signal it does nothing.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
