package server

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/quota"
)

const (
	// A connection or a stream that has been idle for this long gives up its place to one that finds none.
	yieldAfter = 2 * time.Second
	// sampledPlaces bounds the search for an idle place, so that a refusal stays cheap.
	sampledPlaces = 256
	// maxYields is how many places one newcomer may end. It may weigh more than one of them, or another may get in first.
	maxYields = 3
)

// A place is what one open connection or stream holds of its client's limits.
type place struct {
	limit     allowance
	end       func() // ends the connection or the stream, and does not block
	idleSince atomic.Pointer[time.Time]
}

func (p *place) markIdle() { p.idleSince.Store(new(time.Now())) }
func (p *place) markUsed() { p.idleSince.Store(nil) }

// limits lists the limits that the place counts against.
func (p *place) limits() [3]any { return [3]any{p.limit.own, p.limit.hospital, p.limit.memory.Group} }

// places knows the open connections and streams, so that idle ones never keep another out.
type places struct {
	yieldAfter time.Duration

	mu       sync.Mutex
	under    map[any]map[*place]bool // by each limit that they count against
	accounts map[*quota.Account]bool // of the hospitals that have had a place
}

func newPlaces(yieldAfter time.Duration) *places {
	return &places{yieldAfter: yieldAfter, under: map[any]map[*place]bool{}, accounts: map[*quota.Account]bool{}}
}

// makeRoom takes one of a limit, if need be from an idle place. Its error names the limit.
func (ps *places) makeRoom(limit allowance) error {
	for yields := 0; ; yields++ {
		full := limit.take(1)
		if full == nil {
			return nil
		}
		idle := ps.longestIdle(limit, full.scope)
		if idle == nil || yields == maxYields {
			return full
		}
		ps.leave(idle)
		idle.end()
	}
}

// enter returns a place that is in use, or an error that names the limit.
func (ps *places) enter(limit allowance, end func()) (*place, error) {
	if err := ps.makeRoom(limit); err != nil {
		return nil, err
	}
	p := &place{limit: limit, end: end}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.accounts[limit.memory.Group] = true
	for _, l := range p.limits() {
		if ps.under[l] == nil {
			ps.under[l] = map[*place]bool{}
		}
		ps.under[l][p] = true
	}
	return p, nil
}

// leave gives a place back. It may be repeated.
func (ps *places) leave(p *place) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if !ps.under[p.limit.own][p] {
		return
	}
	for _, l := range p.limits() {
		delete(ps.under[l], p)
	}
	p.limit.release(1)
}

// longestIdle returns an idle place under the limit that is full, or nil. If the node is full, the hospital with the most places gives one.
func (ps *places) longestIdle(limit allowance, full scope) (longest *place) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	var among map[*place]bool
	switch full {
	case ofKey:
		among = ps.under[limit.own]
	case ofHospital:
		among = ps.under[limit.hospital]
	case ofNode:
		for account := range ps.accounts {
			if len(ps.under[account]) > len(among) {
				among = ps.under[account]
			}
		}
	}
	before := time.Now().Add(-ps.yieldAfter)
	sampled := 0
	for p := range among {
		if since := p.idleSince.Load(); since != nil && since.Before(before) {
			longest, before = p, *since
		}
		sampled++
		if sampled == sampledPlaces {
			break
		}
	}
	return longest
}
