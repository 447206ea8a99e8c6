package maker

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// waitBounds are the upper ends of the buckets, in seconds.
var waitBounds = [...]float64{.001, .002, .003, .005, .0075, .01, .015, .02, .03, .05, .075, .1, .25, .5, 1, 2.5, 5, 10}

// Waits counts the maker's packs and answers, and how long each receipt took from its entry's arrival.
type Waits struct {
	Receipts, Refusals  uint64
	Packs, Resent, Void uint64  // packs that were signed; sent again to another home; said to be void
	Seconds             float64 // of all receipts together

	counts [len(waitBounds) + 1]uint64
}

// Buckets returns how many receipts took no more than each of some numbers of seconds.
func (w *Waits) Buckets() map[float64]uint64 {
	buckets, total := map[float64]uint64{}, uint64(0)
	for i, bound := range waitBounds {
		total += w.counts[i]
		buckets[bound] = total
	}
	return buckets
}

// A Meter keeps Waits for one maker. It takes receipts in runs that arrived together, so that it costs an entry only a comparison.
type Meter struct {
	packs, resent, void atomic.Uint64

	mu    sync.Mutex
	total Waits

	// These are guarded by the maker's lock.
	arrived            time.Time
	receipts, refusals uint64
}

func (m *Meter) note(arrived, now time.Time, err error) {
	if err != nil {
		m.refusals++
		return
	}
	if !arrived.Equal(m.arrived) {
		m.flush(now)
		m.arrived = arrived
	}
	m.receipts++
}

func (m *Meter) flush(now time.Time) {
	if m.receipts+m.refusals == 0 {
		return
	}
	wait := now.Sub(m.arrived).Seconds()
	bucket, _ := slices.BinarySearch(waitBounds[:], wait)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.total.counts[bucket] += m.receipts
	m.total.Seconds += wait * float64(m.receipts)
	m.total.Receipts, m.total.Refusals = m.total.Receipts+m.receipts, m.total.Refusals+m.refusals
	m.receipts, m.refusals = 0, 0
}

// Waits returns the totals so far.
func (m *Meter) Waits() Waits {
	m.mu.Lock()
	defer m.mu.Unlock()
	total := m.total
	total.Packs, total.Resent, total.Void = m.packs.Load(), m.resent.Load(), m.void.Load()
	return total
}
