package sim

import (
	"slices"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

// This file stands in for a machine's pack store, and for the fetching of bodies.

// fetchBlocks is how many blocks' packs a machine fetches at a time.
const fetchBlocks = 16

// A madePack is a pack as its packer knows it.
type madePack struct {
	entries [][]byte
	tree    ledger.Tree
}

// storePacks makes packs durable, in their own time and apart from the core's writes.
func (m *Machine) storePacks(effects *paxos.Effects) {
	for _, p := range effects.Store {
		m.storePack(&p.PackHeader)
	}
	for _, want := range effects.Want {
		id := want.Pack.ID()
		if m.hasPack(id) || slices.ContainsFunc(want.From, func(node ledger.Key) bool { return m.canCopy(m.w.byKey[node], id) }) {
			m.w.Counts["want"]++
			m.later(2*m.w.lag(m.w.weather.delay), func() { m.storePack(&want.Pack.PackHeader) })
		}
	}
}

func (m *Machine) storePack(h *ledger.PackHeader) {
	synced := func() { m.act(func() { m.core.Synced(h) }) }
	if m.w.Bug == HoldBeforeSync {
		m.later(0, synced)
	}
	m.later(max(m.w.lag(m.w.weather.syncTime), m.hungUntil-m.w.now), func() {
		m.keepPack(h.ID())
		synced()
	})
}

func (m *Machine) keepPack(id ledger.Hash) {
	if !m.hasPack(id) {
		m.packs[id] = len(m.disk.durable)
		m.w.synced(m, id)
	}
}

func (m *Machine) hasPack(id ledger.Hash) bool {
	_, ok := m.packs[id]
	return ok
}

func (m *Machine) canCopy(from *Machine, id ledger.Hash) bool {
	return from != nil && from.core != nil && !m.w.cut[[2]*Machine{from, m}] && from.hasPack(id)
}

// fetchBodies copies the packs of a block that this machine lacks from machines in reach, and reports whether it has them all.
func (m *Machine) fetchBodies(b *ledger.Block) bool {
	whole := true
	for i := range b.Packs {
		if id := b.Packs[i].ID(); slices.ContainsFunc(m.w.machines, func(from *Machine) bool { return m.canCopy(from, id) }) {
			m.keepPack(id)
		} else {
			whole = false
		}
	}
	return whole
}

// holding counts only whole blocks.
func (m *Machine) holding() paxos.Holding {
	d := m.disk
	if d.wholeFrom != d.from {
		d.wholeFrom, d.wholeThrough = d.from, d.from-1
	}
	lacks := func(l ledger.Listing) bool { return !m.hasPack(l.ID()) && m.w.Bug != ClaimOutlines }
	for d.wholeThrough < d.top && !slices.ContainsFunc(d.committed[d.wholeThrough+1].Packs, lacks) {
		d.wholeThrough++
	}
	return paxos.Holding{From: d.from, Through: d.wholeThrough, Evidence: true, Dispensable: m.dispensable, Behind: m.behind, Reach: m.reach}
}
