// Package budget keeps an account for each node's key, so that what one key asks for is bounded
// and is paid for by no other. Work is charged when its cost is known, which may be afterwards.
// It also remembers which keys have gone over a limit (noisy.go), and which are shut out (shutout.go).
package budget

import (
	"maps"
	"sync"
	"time"

	"example.com/kestrel/ledger"
)

// A key that has been idle may spend this much time's worth at once.
const burstTime = 250 * time.Millisecond

// Rates is what one client's key may ask of one node in a second.
type Rates struct {
	AppendBytes int // of entries, unpacked, and a few hundred more for each
	ReadBytes   int // unpacked
	Calls       int // other than appends
}

// DefaultRates let one key send the consortium's whole peak through one node, and catch up there as fast as a machine can read.
var DefaultRates = Rates{AppendBytes: 384 << 20, ReadBytes: 16 << 30, Calls: 5000}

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
func (a *Accounts) Charge(key ledger.Key, cost int) { a.ChargeFraction(key, float64(cost)) }

// ChargeFraction is Charge for a cost that need not be whole. It returns the debt.
func (a *Accounts) ChargeFraction(key ledger.Key, cost float64) time.Duration {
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
	paidAt = paidAt.Add(time.Duration(cost / a.perSecond * float64(time.Second)))
	a.paidAt[key] = paidAt
	return max(0, paidAt.Sub(now))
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
