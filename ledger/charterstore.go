package ledger

import "slices"

// maxHeldCharters bounds the charters that a lineage with a charter store keeps in memory. A log gains some thousands a year.
const maxHeldCharters = 1024

// A CharterStore keeps verified charters out of memory, for a [Lineage]. It must be safe for concurrent use.
type CharterStore interface {
	// Has reports, without waiting for a disk, whether the charter store has the charter, and has it anchored if the link is.
	Has(Link) bool
	// Load returns the charter with the given hash, or nil if it is missing or damaged.
	Load(Hash) *Charter
}

// A Link is a charter's place in the lineage.
type Link struct {
	Hash     Hash
	Parent   Hash // the charter of its base
	Round    Round
	Anchored bool
}

// Link returns the charter's place in the lineage.
func (c *Charter) Link() Link { return Link{c.Hash(), c.Base.Charter, c.Round, c.Anchor != nil} }

func (k *Link) Code(c *Codec) {
	k.Hash.Code(c)
	k.Parent.Code(c)
	k.Round.Code(c)
	c.Bool(&k.Anchored)
}

// An entry is what a lineage knows of one charter. It is replaced, never changed.
type entry struct {
	Link
	charter *Charter // nil while it is only in the charter store
}

// Recall adds charters that are in a charter store, without reading them. The caller answers for their
// having been verified. A lineage has one charter store, and from then on keeps only recently added charters in memory.
func (l *Lineage) Recall(store CharterStore, links ...Link) {
	l.mu.Lock()
	l.store = store
	for _, link := range links {
		if known := l.entries[link.Hash]; known == nil || link.Anchored && !known.Anchored {
			l.put(&entry{Link: link})
		}
	}
	l.mu.Unlock()
	for _, link := range links { // the first charter of an era brings its recovery
		if era := link.Round.Generation.Era(); era > 0 && l.Recovery(era) == nil {
			if c := store.Load(link.Hash); c != nil && c.recovery() != nil {
				_ = l.AddRecovery(c.recovery()) // it was verified with its charter
			}
		}
	}
}

// Pin names the charters that stay in memory once they are there, in place of those that it named before.
// Their user then does not depend on the charter store, whose reads can fail.
func (l *Lineage) Pin(hashes []Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pinned = slices.Clone(hashes)
}

// recovery returns the recovery of the charter's era, if the charter or its anchor holds it.
func (c *Charter) recovery() *Recovery {
	if c.Anchor != nil {
		return c.Anchor.Recovery
	}
	return c.Recovery
}

func (l *Lineage) put(e *entry) {
	l.entries[e.Hash] = e
	if l.highest.Round.Less(e.Round) {
		l.highest = e.Link
	}
	if e.Anchored && l.anchor.Round.Less(e.Round) {
		l.anchor = e.Link
	}
}

func (l *Lineage) entry(hash Hash) *entry {
	l.mu.RLock()
	e := l.entries[hash]
	l.mu.RUnlock()
	if e == nil && l.trunk != nil {
		return l.trunk.entry(hash)
	}
	return e
}

// load returns an entry's charter. One that the charter store has lost is forgotten, so that it can be added again.
func (l *Lineage) load(e *entry) *Charter {
	if e.charter != nil {
		return e.charter
	} else if l.trunk != nil {
		return l.trunk.load(e)
	}
	l.mu.RLock()
	store := l.store
	l.mu.RUnlock()
	c := store.Load(e.Hash)
	if c == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.entries[e.Hash] == e && !store.Has(e.Link) { // under the lock, so that a Recall of it comes after this
			delete(l.entries, e.Hash)
		}
	}
	return c
}

// hold keeps a verified charter in memory, and lets go of the oldest that are in the charter store.
func (l *Lineage) hold(link Link, c *Charter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if known := l.entries[link.Hash]; known != nil && known.Anchored && !link.Anchored {
		return
	}
	l.put(&entry{link, c})
	if l.store == nil {
		return
	}
	l.held = append(l.held, link.Hash)
	for range len(l.held) - maxHeldCharters {
		oldest := l.entries[l.held[0]]
		l.held = l.held[1:]
		switch {
		case oldest == nil:
		case oldest.Hash == l.highest.Hash, oldest.Hash == l.highest.Parent, slices.Contains(l.pinned, oldest.Hash):
			// Consensus needs these at every block, and must not wait for the charter store while old charters stream past.
			l.held = append(l.held, oldest.Hash)
		case l.store.Has(oldest.Link):
			l.entries[oldest.Hash] = &entry{Link: oldest.Link}
		}
	}
}
