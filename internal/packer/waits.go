package packer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// waitBounds are the upper ends of the buckets, in seconds.
var waitBounds = [...]float64{.001, .002, .003, .005, .0075, .01, .015, .02, .03, .05, .075, .1, .25, .5, 1, 2.5, 5, 10}

// Waits counts the packer's packs and answers, and how long each receipt took from its entry's arrival.
type Waits struct {
	Receipts, Refusals     uint64
	Packs, Resent, Expired uint64  // packs that were signed; copies sent to make up for others; packs found expired
	Seconds                float64 // of all receipts together

	HeldBytes int64 // of the memory quota, which unanswered entries take now

	counts [len(waitBounds) + 1]uint64
}

// Buckets returns how many receipts took no more than each of some numbers of seconds.
func (w *Waits) Buckets() map[float64]uint64 {
	buckets := map[float64]uint64{}
	total := uint64(0)
	for i, bound := range waitBounds {
		total += w.counts[i]
		buckets[bound] = total
	}
	return buckets
}

// A Meter keeps Waits for one packer. It takes receipts in runs that arrived together, so that it costs an entry only a comparison.
type Meter struct {
	packs, resent, expired atomic.Uint64
	heldBytes              atomic.Int64

	mu    sync.Mutex
	total Waits

	// These are guarded by the packer's lock.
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
	m.total.Receipts += m.receipts
	m.total.Refusals += m.refusals
	m.receipts, m.refusals = 0, 0
}

// Waits returns the totals so far.
func (m *Meter) Waits() Waits {
	m.mu.Lock()
	defer m.mu.Unlock()
	total := m.total
	total.Packs = m.packs.Load()
	total.Resent = m.resent.Load()
	total.Expired = m.expired.Load()
	total.HeldBytes = m.heldBytes.Load()
	return total
}
