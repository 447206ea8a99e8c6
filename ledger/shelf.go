package ledger

// maxHeldCharters bounds the charters that a lineage with a shelf keeps in memory. A log gains some thousands a year.
const maxHeldCharters = 1024

// A Shelf keeps verified charters out of memory, for a [Lineage]. It must be safe for concurrent use.
type Shelf interface {
	// Has reports, without waiting for a disk, whether the shelf has the charter, and has it anchored if the link is.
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
	charter *Charter // nil while it is only on the shelf
}

// Recall adds charters that are on a shelf, without reading them. The caller answers for their
// having been verified. A lineage has one shelf, and from then on keeps only recently added charters in memory.
func (l *Lineage) Recall(shelf Shelf, links ...Link) {
	l.mu.Lock()
	l.shelf = shelf
	for _, link := range links {
		if known := l.entries[link.Hash]; known == nil || link.Anchored && !known.Anchored {
			l.put(&entry{Link: link})
		}
	}
	l.mu.Unlock()
	for _, link := range links { // the first charter of an era brings its recovery
		if era := link.Round.Generation.Era(); era > 0 && l.Recovery(era) == nil {
			if c := shelf.Load(link.Hash); c != nil && c.recovery() != nil {
				_ = l.AddRecovery(c.recovery()) // it was verified with its charter
			}
		}
	}
}

// recovery returns the recovery of the charter's era, if the charter or its anchor holds it.
func (c *Charter) recovery() *Recovery {
	if c.Anchor != nil {
		return c.Anchor.Recovery
	}
	return c.Recovery
}

func (l *Lineage) put(e *entry) {
	if l.entries[e.Hash] = e; l.highest.Round.Less(e.Round) {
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

// load returns an entry's charter. One that the shelf has lost is forgotten, so that it can be added again.
func (l *Lineage) load(e *entry) *Charter {
	if e.charter != nil {
		return e.charter
	} else if l.trunk != nil {
		return l.trunk.load(e)
	}
	l.mu.RLock()
	shelf := l.shelf
	l.mu.RUnlock()
	c := shelf.Load(e.Hash)
	if c == nil && !shelf.Has(e.Link) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.entries[e.Hash] == e {
			delete(l.entries, e.Hash)
		}
	}
	return c
}

// hold keeps a verified charter in memory, and lets go of the oldest that are on the shelf.
func (l *Lineage) hold(link Link, c *Charter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if known := l.entries[link.Hash]; known != nil && known.Anchored && !link.Anchored {
		return
	}
	l.put(&entry{link, c})
	if l.shelf == nil {
		return
	}
	for l.held = append(l.held, link.Hash); len(l.held) > maxHeldCharters; l.held = l.held[1:] {
		if oldest := l.entries[l.held[0]]; oldest != nil && l.shelf.Has(oldest.Link) {
			l.entries[oldest.Hash] = &entry{Link: oldest.Link}
		}
	}
}
