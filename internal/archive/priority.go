package archive

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/await"
)

// A store's link is shared by three classes of work. Uploads never wait. Checks wait only while this node has many transfers
// under way. Spare work takes what those two leave. So a store that carries 2.5 times the log keeps up while it is scrubbed,
// filled or read.
//
// One node cannot see another's transfers. But every archiver sees a store fall behind, and all then hold their spare work back.
// Reads slow down. Filling stops, since a tenth of the time of each of many nodes would fill the link.
// It goes on each time that the uploads have caught up, so that it gets all that a thin link has left.

// A Class says how urgent the requests of a context are.
type Class int

// The classes, the least urgent first. A context that names none is of Spare.
const (
	Spare  Class = iota // scrubs, mending, and reads of old blocks
	Check               // a reading that a trim, a drop or a finding of damage waits for
	Upload              // new blocks
)

const (
	// leastQueuedBytes is the smallest transfer that may have to wait. Smaller ones cost round trips, and little of the link.
	leastQueuedBytes = 256 << 10
	// A check waits while so many uploads and checks are under way, unless it would be the only check.
	maxUrgentTransfers = 12
	// maxSpareTransfers may run beside uploads and checks.
	maxSpareTransfers = 4
	// While a store is behind, a node makes one spare transfer at a time, and then rests this many times as long as that took.
	spareRestFactor  = 9
	longestSpareRest = 10 * time.Second

	// While a store is behind, a node's filling takes one segment in this time. So it goes on in a store that is always behind.
	yieldFor = 30 * time.Second
	// For this long after a store was last behind, such work takes one segment at a time.
	tightFor  = time.Minute
	yieldPoll = 100 * time.Millisecond
)

type classKey struct{}

// Apply returns a context whose requests are of the class.
func (c Class) Apply(ctx context.Context) context.Context {
	return context.WithValue(ctx, classKey{}, c)
}

// ClassOf returns the class of a context's requests.
func ClassOf(ctx context.Context) Class {
	class, _ := ctx.Value(classKey{}).(Class)
	return class
}

// SetBehind says whether the store is falling behind the log, though it takes uploads.
func (a *Archive) SetBehind(behind bool) {
	if a.traffic.behind.Swap(behind) != behind {
		a.traffic.change(func() { a.traffic.turnedAt = time.Now() })
	}
}

// SetCaughtUp says whether the store has just about all the segments that are closed. One that is behind may do so for a moment after each.
func (a *Archive) SetCaughtUp(caughtUp bool) { a.traffic.caughtUp.Store(caughtUp) }

// Behind reports what SetBehind last said.
func (a *Archive) Behind() bool { return a.traffic.behind.Load() }

// Yield comes before each step of filling a store, or of following rot. It waits while the store is behind and has not caught up,
// unless the context's class is above Spare.
// It reports whether the step may take several segments at once.
func (a *Archive) Yield(ctx context.Context) (ample bool) {
	if ClassOf(ctx) > Spare {
		return true
	}
	for {
		goOn, ample := a.traffic.mayStep(time.Now())
		if goOn || !await.Sleep(ctx, yieldPoll) {
			return ample
		}
	}
}

type yieldedKey struct{}

// Yielded returns the context for a step that Yield has let through. Its transfers have waited already, and need no rests.
func Yielded(ctx context.Context) context.Context { return context.WithValue(ctx, yieldedKey{}, true) }

func (t *traffic) mayStep(now time.Time) (goOn, ample bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch since := now.Sub(t.turnedAt); {
	case !t.behind.Load():
		return true, since > tightFor
	case t.caughtUp.Load(), since > yieldFor:
		t.turnedAt = now
		return true, false
	}
	return false, false
}

// traffic is one node's large transfers to and from one store.
//
// Invariant: no class waits for ever. A class with no transfer under way is admitted within longestSpareRest.
type traffic struct {
	behind, caughtUp atomic.Bool

	mu        sync.Mutex
	running   [Upload + 1]int
	restUntil time.Time     // of spare work; it counts only while the store is behind
	turnedAt  time.Time     // when behind last changed, or a step was let through all the same
	changed   chan struct{} // closed when a waiting transfer may be admitted; nil if none waits
}

// begin waits for a transfer's turn. The caller must call end when the transfer is over.
func (t *traffic) begin(ctx context.Context, bytes uint64) (end func(), _ error) {
	if bytes < leastQueuedBytes {
		return func() {}, nil
	}
	class := ClassOf(ctx)
	for {
		changed, rested := t.admit(class, ctx.Value(yieldedKey{}) != nil)
		if changed == nil {
			began := time.Now()
			return func() { t.end(class, time.Since(began)) }, nil
		}
		select {
		case <-changed:
		case <-rested:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// admit counts a transfer as running and returns nil channels, or else returns what the transfer must wait for.
func (t *traffic) admit(class Class, yielded bool) (changed <-chan struct{}, rested <-chan time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	urgent := t.running[Upload] + t.running[Check]
	var admitted bool
	switch rest := time.Until(t.restUntil); {
	case class == Upload:
		admitted = true
	case class == Check:
		admitted = t.running[Check] == 0 || urgent < maxUrgentTransfers
	case yielded || !t.behind.Load():
		admitted = urgent == 0 || t.running[Spare] < maxSpareTransfers
	case rest > 0:
		rested = time.After(rest)
	default:
		admitted = t.running[Spare] == 0
	}
	if admitted {
		t.running[class]++
		return nil, nil
	} else if t.changed == nil {
		t.changed = make(chan struct{})
	}
	return t.changed, rested
}

func (t *traffic) end(class Class, took time.Duration) {
	t.change(func() {
		t.running[class]--
		if class == Spare {
			t.restUntil = time.Now().Add(min(spareRestFactor*took, longestSpareRest))
		}
	})
}

// change edits the traffic, and has each waiting transfer look again.
func (t *traffic) change(edit func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	edit()
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}
