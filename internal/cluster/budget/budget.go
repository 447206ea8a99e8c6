// Package budget keeps an account for each node's key, so that what one key asks for is bounded
// and is paid for by no other. Work is charged when its cost is known, which may be afterwards.
package budget

import (
	"maps"
	"sync"
	"time"

	"example.com/kestrel/ledger"
)

// A key that has been idle may spend this much time's worth at once.
const burstTime = 250 * time.Millisecond

// Accounts is safe for concurrent use. It keeps nothing about a key that has long been idle.
type Accounts struct {
	perSecond float64

	mu      sync.Mutex
	paidAt  map[ledger.Key]time.Time
	sweepAt time.Time
}

// New gives each key the same allowance, in whatever unit the caller charges.
func New(perSecond int) *Accounts {
	return &Accounts{perSecond: float64(perSecond), paidAt: map[ledger.Key]time.Time{}}
}

// Charge adds to a key's debt.
func (a *Accounts) Charge(key ledger.Key, cost int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	paidAt, earliest := a.paidAt[key], now.Add(-burstTime)
	if paidAt.Before(earliest) {
		paidAt = earliest
	}
	if now.After(a.sweepAt) {
		maps.DeleteFunc(a.paidAt, func(_ ledger.Key, at time.Time) bool { return at.Before(earliest) })
		a.sweepAt = now.Add(time.Minute)
	}
	a.paidAt[key] = paidAt.Add(time.Duration(float64(cost) / a.perSecond * float64(time.Second)))
}

// Debt returns how long until a key has paid for all that it was charged, or 0.
func (a *Accounts) Debt(key ledger.Key) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return max(0, time.Until(a.paidAt[key]))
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
