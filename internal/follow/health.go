package follow

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/ledger"
)

// backoffFor is how long a peer that has failed is asked only for what no other has. Each new try
// of a peer that is still slow delays some blocks, and while it is avoided its work falls on the others.
const backoffFor = 4 * time.Second

// A service is something that peers are asked for.
type service int

const (
	newOutlines service = iota
	bodies
	hurrying
	OldBlocks
	services
)

// A Health is the one table of which peers have failed lately. Its zero value is empty, and it is safe for concurrent use.
//
// A peer that is slow or full fails only that service: an acceptor with no room for another child still has bodies to give.
// A peer that lies fails them all.
type Health struct {
	pressed atomic.Bool

	mu    sync.Mutex
	until map[ledger.Key][services]time.Time
}

// Pressed reports whether this node should do no work for others that another could: it is much slower than
// its mates, or its hospital writes so much that the copies take a large part of its link.
func (h *Health) Pressed() bool { return h.pressed.Load() }

// BackOff has a peer avoided for one service.
func (h *Health) BackOff(node ledger.Key, s service) { h.set(node, s, time.Now().Add(backoffFor)) }

// Distrust has a peer avoided for every service.
func (h *Health) Distrust(node ledger.Key) {
	for s := range services {
		h.BackOff(node, s)
	}
}

// forgive ends a peer's backoff for one service.
func (h *Health) forgive(node ledger.Key, s service) { h.set(node, s, time.Time{}) }

// shorten ends every backoff for a service within the given time. It is for when no peer is left to ask.
func (h *Health) shorten(s service, within time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	latest := time.Now().Add(within)
	for node, times := range h.until {
		if times[s].After(latest) {
			times[s] = latest
			h.until[node] = times
		}
	}
}

// set also forgets the peers whose backoffs are over, so the table is as small as the trouble.
func (h *Health) set(node ledger.Key, s service, until time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.until == nil {
		h.until = map[ledger.Key][services]time.Time{}
	}
	times := h.until[node]
	times[s] = until
	h.until[node] = times
	for other := range h.until {
		if !h.failing(other) {
			delete(h.until, other)
		}
	}
}

// backsOff reports whether a peer is in its backoff for a service.
func (h *Health) backsOff(node ledger.Key, s service) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Now().Before(h.until[node][s])
}

// Doubts reports whether a peer is in its backoff for any service.
func (h *Health) Doubts(node ledger.Key) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.failing(node)
}

func (h *Health) failing(node ledger.Key) bool {
	now := time.Now()
	for _, until := range h.until[node] {
		if now.Before(until) {
			return true
		}
	}
	return false
}
