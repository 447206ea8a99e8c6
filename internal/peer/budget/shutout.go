package budget

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// MaxShutOut is the longest that a key is shut out for. Revocation is the lasting cure.
	MaxShutOut = 24 * time.Hour
	// maxOrders bounds the keys that one hospital's operators have shut out at a node.
	maxOrders = 256
)

// ShutOuts holds operators' orders to one node to refuse keys. They need no quorum. A node
// obeys its own hospital about any key, and another hospital about that hospital's keys. An order ends when its operator's key is deposed.
// It is safe for concurrent use. The zero value is empty.
type ShutOuts struct {
	mu     sync.Mutex
	orders atomic.Pointer[map[order]term] // replaced whole, since every frame and call looks
}

type order struct {
	key ledger.Key
	by  string // the operator's hospital
}

// A term says how long an order holds.
type term struct {
	until    time.Time
	operator ledger.Key
}

func (t term) holds(deposed func(ledger.Key) bool) bool {
	return time.Now().Before(t.until) && !deposed(t.operator)
}

// Order replaces a hospital's order about a key. No time at all lifts it.
func (s *ShutOuts) Order(key, operator ledger.Key, by string, lasts time.Duration, deposed func(ledger.Key) bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	orders := map[order]term{}
	theirs := 0
	if old := s.orders.Load(); old != nil {
		orders = maps.Clone(*old)
	}
	for o, t := range orders {
		if o == (order{key, by}) || !t.holds(deposed) {
			delete(orders, o)
		} else if o.by == by {
			theirs++
		}
	}
	if theirs == maxOrders {
		return fmt.Errorf("%s has shut out %d keys here already: revoke some", by, maxOrders)
	} else if lasts > 0 {
		orders[order{key, by}] = term{time.Now().Add(min(lasts, MaxShutOut)), operator}
	}
	s.orders.Store(&orders)
	return nil
}

// Operators lists the operators whose orders have yet to run out.
func (s *ShutOuts) Operators() (operators []ledger.Key) {
	if orders := s.orders.Load(); orders != nil {
		for _, t := range *orders {
			if time.Now().Before(t.until) && !slices.Contains(operators, t.operator) {
				operators = append(operators, t.operator)
			}
		}
	}
	return operators
}

// Each visits the orders, of which some may have run out.
func (s *ShutOuts) Each(visit func(key, operator ledger.Key, until time.Time)) {
	if orders := s.orders.Load(); orders != nil {
		for o, t := range *orders {
			visit(o.key, t.operator, t.until)
		}
	}
}

// Withdraw lifts all of an operator's orders.
func (s *ShutOuts) Withdraw(operator ledger.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.orders.Load(); old != nil {
		orders := maps.Clone(*old)
		maps.DeleteFunc(orders, func(_ order, t term) bool { return t.operator == operator })
		s.orders.Store(&orders)
	}
}

// Has reports whether a key of one hospital is shut out at a node of the host hospital.
func (s *ShutOuts) Has(key ledger.Key, hospital, host string, deposed func(ledger.Key) bool) bool {
	orders := s.orders.Load()
	if orders == nil || len(*orders) == 0 {
		return false
	}
	return (*orders)[order{key, host}].holds(deposed) || (*orders)[order{key, hospital}].holds(deposed)
}
