package mempool

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// maxHomeBytes bounds the packs that a home keeps until they are listed. Makers keep far fewer in flight.
	maxHomeBytes = 256 << 20

	// On a quiet log a small pack has no holders. It rides in its offer and then in the
	// proposal, which saves a hop and a sync. The leader sends such packs to every learner.
	maxInlineBytes = 16 << 10
	quietBytes     = 512 << 10 // listed in about quietSweeps, which makes 2 MB/s
	quietSweeps    = 5

	queueSweeps = 32
)

type home struct {
	outgoing []*outgoing // oldest first
	byID     map[ledger.Hash]*outgoing
	bytes    int
	tend     bool // something has happened that may let copies go

	holders    []*peer // the acceptors to send copies to, best first
	countsSelf bool
	usualDelay time.Duration
	lateQueue  time.Duration // fades over queueSweeps
	extraBytes int           // of the ration that is used

	unoffered []*outgoing
	offerAt   time.Duration

	inlineBytes int
	listedBytes int // fades over quietSweeps
}

// An outgoing is a pack that was submitted here, and is neither listed nor void.
type outgoing struct {
	*ledger.Pack
	id     ledger.Hash
	inline bool
	spread bool // a majority holds it
	copies []*sentCopy

	offered   bool
	offeredAt time.Duration
}

// Submit takes a pack that has been checked whole from its maker. It may be repeated.
// A pack for which there is no room is dropped, and its maker tries another home.
func (m *Mempool) Submit(p *ledger.Pack) {
	id := p.ID()
	switch {
	case m.void(&p.PackHeader):
		m.out.Void = append(m.out.Void, id)
		return
	case m.byID[id] != nil, m.bytes >= maxHomeBytes, m.state.CanList(&p.PackHeader, m.height+1) != nil:
		return
	}
	o := &outgoing{Pack: p, id: id, inline: int(p.Bytes) <= m.inlineBytes && m.listedBytes+m.bytes < quietBytes}
	if o.inline {
		m.offer(o)
	} else if !m.hold(p, id) {
		return
	}
	m.outgoing, m.byID[id], m.bytes, m.tend = append(m.outgoing, o), o, m.bytes+weigh(&p.PackHeader), true
}

// rankHolders puts the other acceptors in order. Each home starts with those after itself in the
// order of keys, which spreads the copies evenly and keeps connections warm. The leader comes last,
// since its link carries the proposals.
//
// Leavers carry their share until the next matchmakers are committed, which is the last step before the
// change of round. Then they are left out if enough acceptors stay, so that a pack that is
// on its way at the change is on a majority of the next round too.
func (m *Mempool) rankHolders() {
	acceptors, staying := m.view.Acceptors, 0
	stays := func(node ledger.Key) bool {
		member := m.state.Membership.Member(node)
		return member != nil && (member.Acceptor || m.state.Membership.Generation <= m.view.Round.Generation)
	}
	m.holders = m.holders[:0]
	start := max(0, slices.IndexFunc(acceptors, func(seat ledger.Seat) bool { return seat.Node.Compare(m.seat.Node) > 0 }))
	for i := range acceptors {
		if node := acceptors[(start+i)%len(acceptors)].Node; node != m.seat.Node {
			p := m.peer(node)
			p.checkLoss(m.now)
			if m.holders = append(m.holders, p); stays(node) && !p.suspect && p.queue(m.now) < lostAfter/4 {
				staying++
			}
		}
	}
	counted := m.countsSelf
	m.countsSelf = acceptors.Has(m.seat)
	if m.countsSelf && stays(m.seat.Node) {
		staying++
	}
	if staying >= acceptors.Majority() {
		m.countsSelf = m.countsSelf && stays(m.seat.Node)
		m.countsSelf = m.countsSelf && (staying == acceptors.Majority() || !m.diskIsSlow())
		m.holders = slices.DeleteFunc(m.holders, func(p *peer) bool { return !stays(p.node) })
	}
	if counted && !m.countsSelf {
		for _, o := range m.outgoing {
			o.spread, m.tend = o.spread && m.holds(m.seat, o.id), true
		}
	}
	if i := slices.IndexFunc(m.holders, func(p *peer) bool { return p.node == m.view.Round.Leader.Node }); i >= 0 {
		leader := m.holders[i]
		m.holders = append(slices.Delete(m.holders, i, i+1), leader)
	}
}

// sendCopies brings each pack, oldest first, up to a majority of holders, as far as the holders have room.
func (m *Mempool) sendCopies() {
	if !m.tend {
		return
	}
	m.tend = false
	for _, o := range m.outgoing {
		if !o.inline && !o.spread && m.byID[o.id] == o && !m.copy(o) {
			return
		}
	}
}

// copy sends the copies that one pack needs. It reports false if a new pack has to wait for room.
func (m *Mempool) copy(o *outgoing) bool {
	var to []ledger.Key
	need, overdue, candidates := m.view.Acceptors.Majority(), 0, make([]*peer, 0, ledger.MaxGroupSeats)
	if m.countsSelf {
		need--
	}
	unheld := need
	for _, p := range m.holders {
		seat, _ := m.view.Acceptors.SeatOf(p.node)
		switch c := o.lastCopyTo(p); {
		case m.holds(seat, o.id):
			need, unheld = need-1, unheld-1
		case p.suspect && len(p.copies) == 0:
			to = append(to, m.noteCopy(o, p))
		case p.suspect, c != nil && c.answered && m.now < c.at+repeatEvery:
		case c != nil && !c.answered && p.delay(c.at, m.now) < m.overdueAfter():
			need--
		case c != nil && !c.answered:
			overdue++
		case p.bytes < maxCopyBytes:
			candidates = append(candidates, p)
		}
	}
	o.spread = unheld <= 0
	slices.SortStableFunc(candidates, func(a, b *peer) int {
		return cmp.Compare(max(a.queue(m.now), m.lateAfter()), max(b.queue(m.now), m.lateAfter()))
	})
	for _, p := range candidates {
		if need <= overdue {
			// An overdue copy is made up for only by a prompt holder. If none is, the delay is on this node's own link.
			if need <= 0 || p.queue(m.now) > m.lateAfter() || m.extraBytes >= extraBurstBytes {
				break
			}
			m.extraBytes += len(o.Body)
		}
		to, need = append(to, m.noteCopy(o, p)), need-1
	}
	m.send(&Copy{Pack: *o.Pack}, to...)
	if !o.offered && need > 0 && len(o.copies) == 0 {
		return false
	}
	if !o.offered {
		m.offer(o)
	}
	return true
}

func (o *outgoing) lastCopyTo(p *peer) *sentCopy {
	if i := slices.IndexFunc(o.copies, func(c *sentCopy) bool { return c.to == p }); i >= 0 {
		return o.copies[i]
	}
	return nil
}

func (m *Mempool) noteCopy(o *outgoing, p *peer) ledger.Key {
	c := &sentCopy{to: p, id: o.id, bytes: len(o.Body) + len(o.Summary), at: m.now}
	o.copies = append(slices.DeleteFunc(o.copies, func(c *sentCopy) bool { return c.to == p }), c)
	p.copies, p.bytes = append(p.copies, c), p.bytes+c.bytes
	return p.node
}

func (m *Mempool) offer(o *outgoing) {
	o.offered, o.offeredAt, m.unoffered = true, m.now, append(m.unoffered, o)
}

// offerAgain repeats the offers that are at least the given age.
func (m *Mempool) offerAgain(age time.Duration) {
	for _, o := range m.outgoing {
		if o.offered && m.now >= o.offeredAt+age && m.byID[o.id] == o && !slices.Contains(m.unoffered, o) {
			m.offer(o)
			o.spread = false // a holder may have restarted
		}
	}
}

func (m *Mempool) sendOffers() {
	if len(m.unoffered) == 0 || len(m.view.Leaders) == 0 || !m.due(&m.offerAt) {
		return
	}
	offer, bytes := new(Offer), 0
	for ; len(m.unoffered) > 0 && bytes < offerBytes && len(offer.Packs) < maxOfferPacks; m.unoffered = m.unoffered[1:] {
		if o := m.unoffered[0]; m.byID[o.id] == o {
			p := *o.Pack
			if !o.inline {
				p.Body = nil
			}
			offer.Packs, bytes = append(offer.Packs, p), bytes+len(p.Summary)+len(p.Body)
		}
		m.unoffered[0] = nil
	}
	for _, leader := range m.view.Leaders {
		if leader != m.seat.Node {
			m.send(offer, leader)
		} else if offer.parse() == nil {
			_ = m.OnOffer(leader, offer) // these packs have been checked
		}
	}
}

// finish forgets a pack that is listed or void.
func (m *Mempool) finish(id ledger.Hash) {
	if o := m.byID[id]; o != nil {
		delete(m.byID, id)
		m.bytes -= weigh(&o.PackHeader)
	}
}

func (m *Mempool) sweepHome() {
	m.outgoing = slices.DeleteFunc(m.outgoing, func(o *outgoing) bool {
		if m.byID[o.id] == o && m.void(&o.PackHeader) {
			m.finish(o.id)
			m.out.Void = append(m.out.Void, o.id)
		}
		return m.byID[o.id] != o
	})
	m.offerAgain(repeatEvery)
	m.lateQueue = m.Queue() - m.Queue()/queueSweeps
}

// Queue returns how long packs have lately waited behind others, before a majority held them. It falls
// slowly, or a home with a thin link would draw its makers back as soon as they had left.
func (m *Mempool) Queue() time.Duration {
	return max(m.lateQueue, m.ofHolders(func(p *peer) time.Duration { return p.queue(m.now) }))
}

// ofHolders returns a measure of the last holder that a majority needs, if the best are used.
func (m *Mempool) ofHolders(measure func(*peer) time.Duration) time.Duration {
	var queues []time.Duration
	for _, p := range m.holders {
		if !p.suspect {
			queues = append(queues, measure(p))
		}
	}
	slices.Sort(queues)
	if need := min(m.view.Acceptors.Majority()-1, len(queues)); need > 0 {
		return queues[need-1]
	}
	return 0
}
