package client

import (
	"sync/atomic"
	"time"
)

// idleEvery is how often an idle client asks each of its routine questions. A hospital may have thousands of clients.
const idleEvery = 5 * time.Second

// A lull lets a routine question skip its turns, from an answer that left nothing open until the client is next active.
type lull struct {
	activity *atomic.Uint64 // see [verifier.activity]
	seen     uint64         // as the last turn began
	began    time.Time      // zero if there is no lull
}

func (l *lull) begin() { l.began = time.Now() }

// lasts reports whether a turn may be skipped. Turns come once a second, so it rounds to that.
func (l *lull) lasts() bool {
	return l.activity.Load() == l.seen && time.Since(l.began).Round(time.Second) < idleEvery
}

// end is called as a turn begins. It returns how long the lull was, or 0 if there was none.
func (l *lull) end() (length time.Duration) {
	if !l.began.IsZero() {
		length = time.Since(l.began)
	}
	l.seen, l.began = l.activity.Load(), time.Time{}
	return length
}

// idle reports whether no entry awaits an answer.
func (a *appender) idle() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.sent)+len(a.unsent) == 0
}
