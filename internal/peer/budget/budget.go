// Package budget keeps an account for each node's key, so that what one key asks for is bounded
// and is paid for by no other. Work is charged when its cost is known, which may be afterwards.
// It also remembers which keys have gone over a limit (noisy.go), which only seem to (backlog.go, bunches.go), and which are shut out (shutout.go).
package budget

import (
	"maps"
	"sync"
	"time"

	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	// A key that has been idle may spend this much time's worth at once.
	burstTime = 250 * time.Millisecond
	// sweepEvery is how often idle keys are forgotten.
	sweepEvery = time.Minute
)

// Rates is what one key may ask of one node in a second.
type Rates struct {
	AppendBytes int // of entries, unpacked, and a few hundred more for each
	ReadBytes   int // unpacked
	Calls       int // other than appends
	Packs       int // and other frames of pack streams

	// These are for a node without a seat, at the peer port. An honest one sends a few heartbeats, barriers and fetches.
	NodeMessages   int
	NodeFetchBytes int // of the outlines and evidence that it asks for
}

// PeakAppendBytes is the default for a node's key, so that one hospital can send the consortium's whole peak.
// The peak is charged as about 175 MiB a second. This is half as much again, and under the default link.
const PeakAppendBytes = 256 << 20

// A node's limit on its memory. The least leaves room for hospitals' reserves and the log's own queues, which do not shrink with it.
const (
	DefaultMemoryBytes = 4 << 30
	LeastMemoryBytes   = 2 << 30
)

// DefaultRates hold one client's key to two fifths of the consortium's peak, and let it catch up as fast as a machine can read.
var DefaultRates = Rates{AppendBytes: 64 << 20, ReadBytes: 16 << 30, Calls: 5000, Packs: 4000, NodeMessages: 1000, NodeFetchBytes: 32 << 20}

// Accounts is safe for concurrent use. It keeps nothing about a key that has long been idle.
type Accounts struct {
	perSecond float64
	start     time.Time // of the buckets' clock; early enough that a new key has its whole burst

	mu      sync.Mutex
	buckets map[ledger.Key]pace.Bucket
	sweepAt time.Duration
}

// New gives each key the same allowance, in whatever unit the caller charges.
func New(perSecond int) *Accounts {
	return &Accounts{perSecond: float64(perSecond), start: time.Now().Add(-burstTime), buckets: map[ledger.Key]pace.Bucket{}}
}

// Charge adds to a key's debt.
func (a *Accounts) Charge(key ledger.Key, cost int) { a.ChargeFraction(key, float64(cost)) }

// ChargeFraction is Charge for a cost that need not be whole. It returns the debt.
func (a *Accounts) ChargeFraction(key ledger.Key, cost float64) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Since(a.start)
	if now > a.sweepAt {
		maps.DeleteFunc(a.buckets, func(_ ledger.Key, b pace.Bucket) bool { return b.PaidAt() < now-burstTime })
		a.sweepAt = now + sweepEvery
	}
	bucket := a.buckets[key]
	bucket.Charge(now, pace.TimeFor(cost, a.perSecond), burstTime)
	a.buckets[key] = bucket
	return bucket.Debt(now)
}

// Debt returns how long until a key has paid for all that it was charged, or 0.
func (a *Accounts) Debt(key ledger.Key) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.buckets[key].Debt(time.Since(a.start))
}

// Await waits out a key's present debt. It returns false if stop was closed first.
func (a *Accounts) Await(key ledger.Key, stop <-chan struct{}) bool {
	if debt := a.Debt(key); debt > 0 {
		select {
		case <-time.After(debt):
		case <-stop:
			return false
		}
	}
	return true
}
