package disk

import (
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/await"
)

// lingerBytes is how much may wait for a sync that no one has asked for.
const lingerBytes = 1 << 20

// A Trigger tells the goroutine that owns a journal when to write and sync all that is queued (group commit).
// A write that someone waits for goes at once. Others linger, in the hope of riding on its sync.
type Trigger struct {
	queued, due await.Signal
	busySince   *atomic.Pointer[time.Time] // nil while that goroutine waits
}

// NewTrigger returns the trigger of an empty queue.
func NewTrigger() Trigger {
	return Trigger{await.NewSignal(), await.NewSignal(), new(atomic.Pointer[time.Time])}
}

// Busy returns how long the journal's goroutine has been at its present write and sync, or 0 if it has none.
func (t Trigger) Busy() time.Duration {
	if since := t.busySince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Queued says that a write has joined the queue, whether someone waits for it, and how many bytes are now waiting. It never blocks.
func (t Trigger) Queued(awaited bool, bytes int) {
	if awaited || bytes >= lingerBytes {
		t.due.Raise()
	} else {
		t.queued.Raise()
	}
}

// Done says that the present write and sync are over.
func (t Trigger) Done() { t.busySince.Store(nil) }

// Await returns when a sync is due, and reports whether that is because the store is closing.
// linger gives the longest that a write may wait, as of when it is queued.
func (t Trigger) Await(linger func() time.Duration, closing <-chan struct{}) (closed bool) {
	t.Done()
	defer func() { t.busySince.Store(new(time.Now())) }()
	var lingered <-chan time.Time
	for queued := t.queued; ; {
		select {
		case <-queued:
			lingered = time.After(linger())
			queued = nil // later writes do not put the sync off
		case <-lingered:
			return false
		case <-t.due:
			return false
		case <-closing:
			return true
		}
	}
}
