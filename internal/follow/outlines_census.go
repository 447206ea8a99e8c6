package follow

import (
	"slices"
	"sync"
	"time"

	"example.com/kestrel/ledger"
)

const (
	reportEvery = wordLife / 4 // from each acceptor to the others

	maxReportBytes = 4 << 10
)

// A census says which replicas are following. Each tells its primary parent of itself and
// of those whose primary parent it is, and each acceptor tells the others. It is hearsay, and
// only the status uses it.
type census struct {
	mu      sync.Mutex
	reports map[ledger.Key]censusReport
}

type censusReport struct {
	heard bitmap
	at    time.Time
	child bool // only a child's word is passed on, or it would go round for ever
}

// A bitmap is a set of members, by their places in the membership.
type bitmap []byte

func (b bitmap) has(i int) bool { return i/8 < len(b) && b[i/8]&(1<<(i%8)) != 0 }

func (b bitmap) grown(bytes int) bitmap { return append(b, make(bitmap, max(0, bytes-len(b)))...) }

func (b bitmap) with(i int) bitmap {
	b = b.grown(i/8 + 1)
	b[i/8] |= 1 << (i % 8)
	return b
}

func (c *census) note(from ledger.Key, heard bitmap, child bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reports == nil {
		c.reports = map[ledger.Key]censusReport{}
	}
	c.reports[from] = censusReport{slices.Clone(heard[:min(len(heard), maxReportBytes)]), time.Now(), child}
}

// below returns those that follow by way of this node.
func (c *census) below() bitmap { return c.sum(func(r censusReport) bool { return r.child }) }

func (c *census) sum(counts func(censusReport) bool) (all bitmap) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for from, r := range c.reports {
		if time.Since(r.at) > wordLife {
			delete(c.reports, from)
		} else if counts(r) {
			all = all.grown(len(r.heard))
			for i, bits := range r.heard {
				all[i] |= bits
			}
		}
	}
	return all
}

// Heard returns a test of whether the member at a place in the membership has lately
// been following. Only a node that is not relayed to hears of all.
func (r *Relay) Heard() func(member int) bool {
	return r.census.sum(func(censusReport) bool { return true }).has
}
