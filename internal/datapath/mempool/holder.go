package mempool

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// These bound what one key can leave on a holder's disk before any of it is listed.
	// Each pack counts for at least leastPackBytes, which bounds their number too.
	maxUnlistedBytes = 128 << 20
	leastPackBytes   = 16 << 10

	// A home whose own sync takes longer than slowSync may do without it.
	slowSync = 50 * time.Millisecond
)

var errUnchecked = errors.New("a copy has not been checked")

type holder struct {
	held     map[ledger.Hash]*heldPack // those that are neither listed nor void
	inOrder  []*heldPack               // of arrival, so that what is sent does not depend on a map's order
	unlisted map[ledger.Key]int        // bytes, for each signer
	listed   recentSet

	timed    *heldPack     // the one whose sync is being timed, if any
	syncTook time.Duration // for the last one that was

	unsaid Held
	sayAt  time.Duration
}

type heldPack struct {
	header         ledger.PackHeader
	id             ledger.Hash
	synced         bool
	keptAt, saidAt time.Duration
}

func weigh(h *ledger.PackHeader) int { return max(int(h.Bytes), leastPackBytes) }

// OnCopy takes a copy from a home. Every copy is answered, so that the home can tell a refusal from a slow link.
func (m *Mempool) OnCopy(c *Copy) error {
	if !c.checked {
		return errUnchecked
	}
	if id := c.Pack.ID(); !m.hold(&c.Pack, id) {
		m.unsaid.Refused = append(m.unsaid.Refused, id)
	}
	return nil
}

// hold has a pack that has been checked whole stored, and reports whether it is.
func (m *Mempool) hold(p *ledger.Pack, id ledger.Hash) bool {
	switch h := m.held[id]; {
	case h != nil && h.synced:
		m.say(h)
		return true
	case h != nil:
		return true
	case m.listed.has(id): // the copy is late, but saves gathering the pack
	case m.state.CanList(&p.PackHeader, m.height+1) != nil, m.unlisted[p.Signer.Key] >= maxUnlistedBytes:
		return false
	default:
		m.timed = cmp.Or(m.timed, m.keep(&p.PackHeader, id))
	}
	m.out.Store = append(m.out.Store, p)
	return true
}

func (m *Mempool) keep(header *ledger.PackHeader, id ledger.Hash) *heldPack {
	h := &heldPack{header: *header, id: id, keptAt: m.now}
	m.held[id], m.inOrder = h, append(m.inOrder, h)
	m.unlisted[header.Signer.Key] += weigh(header)
	return h
}

// Synced reports that a pack has been checked whole, and is durable here.
func (m *Mempool) Synced(header *ledger.PackHeader) {
	id := header.ID()
	if m.timed != nil && m.timed.id == id {
		m.timed, m.syncTook = nil, m.now-m.timed.keptAt
	}
	h := m.held[id]
	if h == nil {
		h = m.keep(header, id) // it was fetched for a pending block, or has been listed and goes at the next sweep
	}
	h.synced = true
	m.say(h)
}

// diskIsSlow reports whether this node syncs a pack much later than the holders of its copies answer.
func (m *Mempool) diskIsSlow() bool {
	took := m.syncTook
	if m.timed != nil {
		took = max(took, m.now-m.timed.keptAt)
	}
	return took > slowSync && took > 2*m.ofHolders(func(p *peer) time.Duration { return p.queue(m.now) - p.delay(0, 0) })
}

func (m *Mempool) say(h *heldPack) { h.saidAt, m.unsaid.Packs = m.now, append(m.unsaid.Packs, h.id) }

func (m *Mempool) sayHeld() {
	if len(m.unsaid.Packs)+len(m.unsaid.Refused) == 0 || !m.due(&m.sayAt) {
		return
	}
	held := m.unsaid
	if m.unsaid = (Held{}); len(held.Packs) > maxHeldIDs {
		held.Packs, m.unsaid.Packs = held.Packs[:maxHeldIDs:maxHeldIDs], held.Packs[maxHeldIDs:]
	}
	held.Incarnation, held.Refused = m.seat.Incarnation, held.Refused[:min(len(held.Refused), maxHeldIDs)]
	m.send(&held, m.view.Listeners...)
}

// OnHeld takes a seated node's word on what it holds.
func (m *Mempool) OnHeld(from ledger.Key, held *Held) {
	p := m.peer(from)
	if p.incarnation != held.Incarnation {
		p.incarnation, p.held, p.suspect = held.Incarnation, recentSet{}, false
	}
	for _, id := range held.Packs {
		p.held.add(id)
	}
	m.answered(p, held.Refused)
}

// release forgets a pack that is listed or void. Its body stays on the disk until retention drops it.
func (m *Mempool) release(id ledger.Hash) {
	if h := m.held[id]; h != nil {
		delete(m.held, id)
		signer := h.header.Signer.Key
		if m.unlisted[signer] -= weigh(&h.header); m.unlisted[signer] == 0 {
			delete(m.unlisted, signer)
		}
	}
}

func (m *Mempool) sweepHeld() {
	m.inOrder = slices.DeleteFunc(m.inOrder, func(h *heldPack) bool {
		switch {
		case m.held[h.id] != h:
		case m.void(&h.header):
			m.release(h.id)
		default:
			if h.synced && m.now >= h.saidAt+repeatEvery {
				m.say(h)
			}
			return false
		}
		return true
	})
}
