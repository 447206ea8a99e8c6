package client

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
)

// A log can carry only so many busy clients, so each may poll, and may dial as soon as an answer is late.
// Quiet clients come in thousands. Whatever one does on a timer, or because an answer is late, they all do at once,
// and a dial costs a node far more than an order does. So what a client may spend follows from how often it is called.
// See journal/design/quiet-clients.md.

const (
	// A client is busy if its last busyCalls came within busyWindow. It stays so until its next call, or for busyLasts.
	busyCalls  = 8
	busyWindow = 8 * time.Second
	busyLasts  = 30 * time.Second
	// newClientFor is how long a client that is not busy has no patience, since a command may have only one call to make.
	newClientFor = 2 * time.Second

	// leastPatience is how long a quiet client waits for a silent node, before it turns to other hospitals. Each client draws from one to two times this.
	leastPatience = 3 * time.Second
	// A node that is alive gets slowPatiences times as long. That leaves time to try every acceptor within the 45 s that the log promises.
	slowPatiences = 3
	// patiencesInTimeout keeps the longest wait to a quarter of [Options.Timeout].
	patiencesInTimeout = 4 * slowPatiences

	// slowestRoutine bounds the pause between a quiet client's routine questions, before its spread.
	slowestRoutine = time.Minute
)

// A tempo knows how often a client is called, and so how long the client waits before it spends a request or a dial.
type tempo struct {
	born      time.Time
	draw      float64       // from 1 to 2
	longest   time.Duration // that patience may be
	quickened await.Signal  // the client has become busy

	mu      sync.Mutex
	calls   [busyCalls]time.Time // a ring
	oldest  int
	quick   bool // the calls in the ring came within busyWindow
	holders int
}

func newTempo(timeout time.Duration) *tempo {
	return &tempo{
		born: time.Now(), draw: 1 + rand.Float64(), quickened: await.NewSignal(), //nolint:gosec // no secret
		longest: cmp.Or(timeout, math.MaxInt64) / patiencesInTimeout,
	}
}

// note counts a call.
func (t *tempo) note(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.calls[t.oldest] = now
	t.oldest = (t.oldest + 1) % busyCalls
	was := t.quick
	t.quick = now.Sub(t.calls[t.oldest]) < busyWindow
	if t.quick && !was {
		t.quickened.Raise()
	}
}

// hold keeps the client busy until release is called. It is for a call that has no end, as a read may not.
func (t *tempo) hold() (release func()) {
	add := func(n int) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.holders += n
	}
	add(1)
	t.quickened.Raise()
	return func() { add(-1) }
}

func (t *tempo) busy() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	latest := t.calls[(t.oldest+busyCalls-1)%busyCalls]
	return t.holders > 0 || t.quick && time.Since(latest) < busyLasts
}

// patience returns how long to wait for a silent node of the client's hospital. It is 0 unless the client is quiet: neither busy nor new.
func (t *tempo) patience() time.Duration {
	if t.busy() || time.Since(t.born) < newClientFor {
		return 0
	}
	return min(t.spread(leastPatience), t.longest)
}

// spread returns from one to two times d, so that clients which have seen one event do not act together.
func (t *tempo) spread(d time.Duration) time.Duration { return time.Duration(t.draw * float64(d)) }

// nextHedge returns the wait before one more node is tried, given the wait before the last.
func (t *tempo) nextHedge(last time.Duration) time.Duration {
	if t.busy() {
		return max(hedgeDelay, min(last, maxHedgeDelay))
	}
	return max(hedgeDelay, min(2*last, t.spread(leastPatience)/2, t.longest))
}

// nextLook returns when to look again at something that has been awaited for so long. A busy client looks as often as it may.
func (t *tempo) nextLook(least, waited time.Duration) time.Duration {
	const looks = 8 // so a look comes late by no more than that part of the wait
	return max(least, min(waited, t.patience())/looks)
}

// routine returns the pause after a routine question that was asked at the given time. It grows with the time that the last calls span.
func (t *tempo) routine(askedAt time.Time) time.Duration {
	if t.busy() {
		return refreshEvery
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	span := askedAt.Sub(cmp.Or(t.calls[t.oldest], t.born))
	return t.spread(min(max(span/2, refreshEvery), slowestRoutine))
}
