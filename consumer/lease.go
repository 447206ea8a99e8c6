package consumer

import (
	"context"
	"errors"
	"sync"
	"time"
)

var errStopping = errors.New("the instance is giving the shard up")

var errLapsed = errors.New("the instance's lease has run out")

// A leaseClock says until when an instance may deliver.
type leaseClock struct {
	mu      sync.Mutex
	until   time.Time
	term    context.Context // ends at until
	timer   *time.Timer     // ends term
	renewed chan struct{}   // is closed when until next moves
}

func (l *leaseClock) extend(until time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !until.After(l.until) {
		return
	}
	l.until = until
	if l.timer != nil && l.timer.Stop() {
		l.timer.Reset(time.Until(until))
	} else {
		var end context.CancelFunc
		l.term, end = context.WithCancel(context.Background())
		l.timer = time.AfterFunc(time.Until(until), end)
	}
	close(l.renewed)
	l.renewed = make(chan struct{})
}

// current returns a context that ends with the lease or, if that has run out, nil and a channel to wait on.
// It reads the clock, since the timer of a process that was paused fires late.
func (l *leaseClock) current() (term context.Context, renewed <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().Before(l.until) {
		return l.term, nil
	}
	return nil, l.renewed
}
