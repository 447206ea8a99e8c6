package mempool

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// A home judges each holder by how long the holder's oldest copy has gone unanswered, beyond
// the least time that the holder has lately needed. That is the queue on its link and its disk.
// When all holders are slow, none is to blame, so the first two limits grow with the usual delay.
const (
	lateAfter    = 8 * time.Millisecond  // the holder is given new packs only if there is no other
	overdueAfter = 25 * time.Millisecond // the copy is no longer counted on
	lostAfter    = time.Second           // the holder's copies are taken for lost

	// The usual delay is an average over about this many copies.
	usualCopies = 64

	// Copies that make up for overdue ones are rationed to one part in extraShare of those
	// that are answered. The burst is enough for three holders that fail at the peak.
	extraShare      = 10
	extraBurstBytes = 4 << 20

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

func (h *home) lateAfter() time.Duration    { return max(lateAfter, 2*h.usualDelay) }
func (h *home) overdueAfter() time.Duration { return max(overdueAfter, 4*h.usualDelay) }

// answered takes off the peer's queue the copies that it holds or has refused.
func (m *Mempool) answered(p *peer, refused []ledger.Hash) {
	p.copies = slices.DeleteFunc(p.copies, func(c *sentCopy) bool {
		if p.held.has(c.id) {
			took := max(m.now-c.at, 1)
			p.least[0] = min(cmp.Or(p.least[0], took), took)
			// One holder's long stall must not pass for a general one.
			m.usualDelay += (min(p.delay(c.at, m.now), m.overdueAfter()) - m.usualDelay) / usualCopies
			m.extraBytes = max(0, m.extraBytes-c.bytes/extraShare)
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
