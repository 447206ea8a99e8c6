package packer

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/stage"
)

// Waits counts the packer's packs and answers, and how long each receipt took from its entry's arrival.
type Waits struct {
	Receipts               stage.Histogram
	Refusals               uint64
	Packs, Resent, Expired uint64 // packs that were signed; copies sent to make up for others; packs found expired

	HeldBytes int64 // of the memory quota, which unanswered entries take now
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
	m.mu.Lock()
	defer m.mu.Unlock()
	m.total.Receipts.Add(now.Sub(m.arrived), m.receipts)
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
