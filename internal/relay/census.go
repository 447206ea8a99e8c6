package relay

import (
	"slices"
	"sync"
	"time"

	"example.com/kestrel/ledger"
)

const (
	reportEvery = 500 * time.Millisecond // from each acceptor to the leader
	reportLife  = 2 * time.Second
)

// A census says which replicas are following. Each tells its guide of itself and
// of those that it guides, and each acceptor tells the leader. It is hearsay, and
// only the status uses it.
type census struct {
	mu      sync.Mutex
	reports map[ledger.Key]report
}

type report struct {
	heard bitmap
	at    time.Time
}

// A bitmap is a set of members, by their places in the roster.
type bitmap []byte

func (b bitmap) has(i int) bool { return i/8 < len(b) && b[i/8]&(1<<(i%8)) != 0 }

func (b bitmap) grown(bytes int) bitmap { return append(b, make(bitmap, max(0, bytes-len(b)))...) }

func (b bitmap) with(i int) bitmap {
	b = b.grown(i/8 + 1)
	b[i/8] |= 1 << (i % 8)
	return b
}

func (c *census) note(from ledger.Key, heard bitmap, members int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reports == nil {
		c.reports = map[ledger.Key]report{}
	}
	c.reports[from] = report{slices.Clone(heard[:min(len(heard), members/8+1)]), time.Now()}
}

func (c *census) total() (all bitmap) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for from, r := range c.reports {
		if time.Since(r.at) > reportLife {
			delete(c.reports, from)
			continue
		}
		all = all.grown(len(r.heard))
		for i, bits := range r.heard {
			all[i] |= bits
		}
	}
	return all
}

// Heard returns a test of whether the member at a place in the roster has lately
// been following through this node. Only a leader hears of all.
func (r *Relay) Heard() func(member int) bool { return r.census.total().has }
