package mempool

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// A home judges each holder by how long the holder's oldest copy has gone unanswered, beyond
// the least time that the holder has lately needed. That is the queue on its link and its disk.
const (
	lateAfter    = 8 * time.Millisecond  // the holder is given new packs only if there is no other
	overdueAfter = 25 * time.Millisecond // the copy is no longer counted on
	lostAfter    = time.Second           // the holder's copies are taken for lost

	// maxCopyBytes bounds what is on its way to one holder.
	maxCopyBytes = 4 << 20
	// leastAges is how many generations of forgetAfter the least time is taken over.
	leastAges = 5
)

// A peer is what is known of another acceptor.
type peer struct {
	node        ledger.Key
	incarnation ledger.Incarnation
	held        recentSet

	copies  []*sentCopy // unanswered, oldest first
	bytes   int
	least   [leastAges]time.Duration // the least time to an answer in each generation, newest first; 0 if there was none
	suspect bool                     // copies were lost, so it is sent one at a time, and none is counted on
}

type sentCopy struct {
	to       *peer
	id       ledger.Hash
	bytes    int
	at       time.Duration
	answered bool // or taken for lost
}

func (m *Mempool) peer(node ledger.Key) *peer {
	p := m.peers[node]
	if p == nil {
		p = &peer{node: node}
		m.peers[node] = p
	}
	return p
}

func (p *peer) age() {
	p.held.age()
	if p.least[0] != 0 {
		copy(p.least[1:], p.least[:])
		p.least[0] = 0
	}
}

// delay returns how much longer than it must a copy that was sent at the given time has taken.
func (p *peer) delay(at, now time.Duration) time.Duration {
	var least time.Duration
	for _, d := range p.least {
		least = min(cmp.Or(least, d), cmp.Or(d, least))
	}
	return now - at - least
}

// queue returns the delay of the oldest copy.
func (p *peer) queue(now time.Duration) time.Duration {
	if len(p.copies) == 0 {
		return 0
	}
	return p.delay(p.copies[0].at, now)
}

// answered takes off the peer's queue the copies that it holds or has refused.
func (m *Mempool) answered(p *peer, refused []ledger.Hash) {
	p.copies = slices.DeleteFunc(p.copies, func(c *sentCopy) bool {
		if p.held.has(c.id) {
			took := max(m.now-c.at, 1)
			p.least[0] = min(cmp.Or(p.least[0], took), took)
		} else if !slices.Contains(refused, c.id) {
			return false
		}
		c.answered, p.bytes, p.suspect, m.tend = true, p.bytes-c.bytes, false, true
		return true
	})
}

// checkLoss gives up on all of the peer's copies if the oldest seems lost.
func (p *peer) checkLoss(now time.Duration) {
	if p.queue(now) > lostAfter {
		for _, c := range p.copies {
			c.answered = true
		}
		p.copies, p.bytes, p.suspect = nil, 0, true
	}
}
