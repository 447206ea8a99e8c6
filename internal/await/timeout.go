package await

import (
	"fmt"
	"os"
	"sync"
	"time"

	"example.com/kestrel/internal/pace"
)

// A Timeout is a [pace.Timeout] on the real clock. It is safe for concurrent use.
type Timeout struct {
	mu   sync.Mutex
	rule pace.Timeout
}

// NewTimeout returns a timeout that is at its least.
func NewTimeout(least, most time.Duration) *Timeout {
	return &Timeout{rule: pace.NewTimeout(least, most)}
}

// Allow makes room for a try that is expected to take so long.
func (t *Timeout) Allow(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rule.Allow(took)
}

// Start times one try, and calls abort if that runs out of time. Call finish once, with the try's outcome.
// It returns that outcome, or [os.ErrDeadlineExceeded] if the try was aborted.
func (t *Timeout) Start(abort func()) (finish func(error) error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	began, limit := time.Now(), t.rule.Limit()
	timer := time.AfterFunc(limit, abort)
	return func(err error) error {
		t.mu.Lock()
		defer t.mu.Unlock()
		if !timer.Stop() {
			if t.rule.Limit() <= limit { // tries that expire together count as one
				t.rule.Expired()
			}
			return fmt.Errorf("no answer within %v: %w", limit, os.ErrDeadlineExceeded)
		}
		if err == nil {
			t.rule.Succeeded(time.Since(began))
		}
		return err
	}
}
