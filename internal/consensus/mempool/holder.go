package mempool

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	// These bound what one key can leave on a holder's disk before any of it is listed.
	// Each pack counts for at least leastPackBytes, which bounds their number too.
	maxUnlistedBytes = 128 << 20
	leastPackBytes   = 16 << 10
)

var errUnchecked = errors.New("a copy has not been checked")

type holder struct {
	held     map[ledger.Hash]*heldPack // those that are neither listed nor expired
	inOrder  []*heldPack               // of arrival, so that what is sent does not depend on a map's order
	unlisted map[ledger.Key]int        // bytes, for each signer
	listed   recentSet

	unsaid []ledger.Hash
	says   pace.Bucket // keeps its messages sayGap apart
	sayGap time.Duration
}

// A peer is what another acceptor has said that it holds.
type peer struct {
	incarnation ledger.Incarnation
	held        recentSet
}

type heldPack struct {
	header ledger.PackHeader
	id     ledger.Hash
	synced bool
	saidAt time.Duration
}

func weigh(h *ledger.PackHeader) int { return max(int(h.Bytes), leastPackBytes) }

// OnCopy takes a copy that another acceptor has forwarded.
func (m *Mempool) OnCopy(c *Copy) error {
	if !c.checked {
		return errUnchecked
	}
	m.hold(&c.Pack, c.Pack.ID())
	return nil
}

// hold has a pack that has been checked whole stored, unless no block can list it or its signer has left too much here.
func (m *Mempool) hold(p *ledger.Pack, id ledger.Hash) {
	switch h := m.held[id]; {
	case h != nil && h.synced:
		m.say(h)
	case h != nil: // it is being stored
	case m.listed.has(id): // the copy is late, but saves fetching the pack
		m.out.Store = append(m.out.Store, p)
	case m.state.CanList(&p.PackHeader, m.height+1) == nil && m.unlisted[p.Signer.Key] < maxUnlistedBytes:
		m.keep(&p.PackHeader, id)
		m.out.Store = append(m.out.Store, p)
	}
}

func (m *Mempool) keep(header *ledger.PackHeader, id ledger.Hash) *heldPack {
	h := &heldPack{header: *header, id: id}
	m.held[id] = h
	m.inOrder = append(m.inOrder, h)
	m.unlisted[header.Signer.Key] += weigh(header)
	return h
}

// Synced reports that a pack has been checked whole, and is durable here.
func (m *Mempool) Synced(header *ledger.PackHeader) {
	id := header.ID()
	h := m.held[id]
	if h == nil {
		h = m.keep(header, id) // it was fetched for a pending block, or has been listed and goes at the next sweep
	}
	h.synced = true
	m.say(h)
	m.checkAvailable(m.offered[id])
}

func (m *Mempool) say(h *heldPack) {
	h.saidAt = m.now
	m.unsaid = append(m.unsaid, h.id)
}

func (m *Mempool) sayHeld() {
	if len(m.unsaid) == 0 || m.says.Debt(m.now) > 0 {
		return
	}
	m.says.Charge(m.now, m.sayGap, sayBurst*m.sayGap)
	for ids := range slices.Chunk(m.unsaid, maxHeldIDs) {
		m.send(&Held{Incarnation: m.seat.Incarnation, Packs: ids}, m.view.Listeners...)
	}
	m.unsaid = nil
}

// OnHeld takes a seated node's word on what it holds.
func (m *Mempool) OnHeld(from ledger.Key, held *Held) {
	p := m.peers[from]
	if p == nil || p.incarnation != held.Incarnation {
		p = &peer{incarnation: held.Incarnation}
		m.peers[from] = p
	}
	for _, id := range held.Packs {
		p.held.add(id)
		m.checkAvailable(m.offered[id])
	}
}

// release forgets a pack that is listed or expired. Its body stays on the disk until retention drops it.
func (m *Mempool) release(id ledger.Hash) {
	if h := m.held[id]; h != nil {
		delete(m.held, id)
		signer := h.header.Signer.Key
		m.unlisted[signer] -= weigh(&h.header)
		if m.unlisted[signer] == 0 {
			delete(m.unlisted, signer)
		}
	}
}

func (m *Mempool) sweepHeld() {
	m.inOrder = slices.DeleteFunc(m.inOrder, func(h *heldPack) bool {
		switch {
		case m.held[h.id] != h:
		case m.expired(&h.header):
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
