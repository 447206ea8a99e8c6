package gather

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// A replica asks to be excused from carrying when it sends its own clients' packs and reads at over
	// excuseAbove of the log's rate, until that falls under excuseBelow. On a quiet log no one need be.
	excuseAbove, excuseBelow = 0.6, 0.4
	excuseFromRate           = 4 << 20
	excuseFor                = 3 * watchEvery // after it last asked

	// A cell excuses one member in this many at most, since the rest must take over.
	excuseOneIn = 4

	meterTime = 400 * time.Millisecond
)

// A meter is a rate, in bytes a second, over about the last meterTime.
type meter struct {
	rate float64
	at   time.Time
}

func (m *meter) add(bytes int) float64 {
	now := time.Now()
	m.rate, m.at = m.rate*math.Exp(-float64(now.Sub(m.at))/float64(meterTime))+float64(bytes)/meterTime.Seconds(), now
	return m.rate
}

// excuses knows which of a cell's replicas are too busy to carry. Each says so in its pings. What counts does not
// depend on how much a replica carries, so nothing swings. A liar gains no more than it would by falling silent.
type excuses struct {
	mu        sync.Mutex
	log, busy meter
	asking    bool
	askedAt   map[ledger.Key]time.Time
}

// note adds to the bytes committed, and to those that this node sends for its own clients. It returns the log's rate.
func (e *excuses) note(committed, own int) float64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.busy.add(own)
	return e.log.add(committed)
}

// asks reports whether this node should ask to be excused.
func (e *excuses) asks() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	log, bar := e.log.add(0), excuseAbove
	if e.asking {
		bar = excuseBelow
	}
	e.asking = log > excuseFromRate && e.busy.add(0) > bar*log
	return e.asking
}

func (e *excuses) hear(mate ledger.Key) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.askedAt == nil {
		e.askedAt = map[ledger.Key]time.Time{}
	}
	e.askedAt[mate] = time.Now()
}

// carriers returns the plan's cell, without the first few that have lately asked to be excused.
func (e *excuses) carriers(p *plan) cell {
	if !p.replica() {
		return nil
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.askedAt, func(_ ledger.Key, at time.Time) bool { return time.Since(at) > excuseFor })
	if len(e.askedAt) == 0 {
		return p.cells[0]
	}
	excused := 0
	return slices.DeleteFunc(slices.Clone(p.cells[0]), func(node ledger.Key) bool {
		if e.askedAt[node].IsZero() {
			return false
		}
		excused++
		return excused <= len(p.cells[0])/excuseOneIn
	})
}
