package ledger

import (
	"fmt"
	"iter"
	"slices"
)

// maxReplayedCharters is how far behind an anchor an asker may be, and still be sent every charter in between.
const maxReplayedCharters = 100

// ancestry yields the given charter's entry and then those before it, down to genesis or a gap.
// It leaves out those whose rounds are not above after.
func (l *Lineage) ancestry(to Hash, after Round) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for e := l.entry(to); e != nil && after.Less(e.Round) && yield(e); {
			e = l.entry(e.Parent)
		}
	}
}

// read loads the entries' charters, in the order given, until one is missing, or they pass maxBytes and are at least two.
func (l *Lineage) read(entries iter.Seq[*entry], maxBytes int) (charters []*Charter) {
	for e := range entries {
		c := l.load(e)
		if c == nil {
			break
		}
		charters = append(charters, c)
		maxBytes -= Size(c)
		if maxBytes <= 0 && len(charters) > 1 {
			break
		}
	}
	return charters
}

// oldestFirst is read for entries that are listed newest first.
func (l *Lineage) oldestFirst(entries []*entry, maxBytes int) []*Charter {
	slices.Reverse(entries)
	return l.read(slices.Values(entries), maxBytes)
}

const unlimited = int(^uint(0) >> 1)

// Path returns the line of charters that ends in the given one, oldest first, as far back as it is known. It leaves out
// those whose rounds are not above after. The whole line of an old log is hundreds of megabytes: see [Lineage.Page].
func (l *Lineage) Path(to Hash, after Round) []*Charter {
	return l.oldestFirst(slices.Collect(l.ancestry(to, after)), unlimited)
}

// Anchored returns the least that shows a charter to be valid to someone who has only genesis:
// the line that ends in it, from the latest anchor on that line, or else from genesis.
func (l *Lineage) Anchored(to Hash) []*Charter {
	var entries []*entry
	for e := range l.ancestry(to, Round{}) {
		entries = append(entries, e)
		if e.Anchored {
			break
		}
	}
	return l.oldestFirst(entries, unlimited)
}

// For returns the charters that a receipt with the given commit needs.
func (l *Lineage) For(c *Commit) []*Charter {
	first, last := &c.Proposals[0], &c.Proposals[len(c.Proposals)-1]
	return append(l.Anchored(first.Charter), l.Path(last.Charter, first.Round)...)
}

// Page is Path for someone who has the line up to the round after. It stops at about maxBytes, and reports whether more
// follows. Unless whole is set, it skips to the latest anchor if the asker has nothing, or is far behind that anchor.
func (l *Lineage) Page(to Hash, after Round, maxBytes int, whole bool) (page []*Charter, more bool) {
	var entries []*entry
	anchor := -1
	for e := range l.ancestry(to, after) {
		entries = append(entries, e)
		if e.Anchored && anchor < 0 && !whole {
			anchor = len(entries)
		}
		if anchor > 0 && (after == Round{} || len(entries)-anchor > maxReplayedCharters) {
			entries = entries[:anchor]
			break
		}
	}
	page = l.oldestFirst(entries, maxBytes)
	return page, len(page) < len(entries)
}

// PageFor is Page for someone who is to check the blocks from first to last. It skips no further than first.
func (l *Lineage) PageFor(first, last *Header, after Round, maxBytes int) (page []*Charter, more bool) {
	page, more = l.Page(first.Charter, after, maxBytes, false)
	if more {
		return page, true
	}
	rest, more := l.Page(last.Charter, MaxRound(after, first.Round), maxBytes, true)
	return append(page, rest...), more
}

// Meet returns the round of the last charter that two lines share, or zero if there is none or a gap hides it.
func (l *Lineage) Meet(a, b Hash) Round {
	x, y := l.entry(a), l.entry(b)
	for x != nil && y != nil && x.Hash != y.Hash {
		if x.Round.Less(y.Round) {
			x, y = y, x
		}
		x = l.entry(x.Parent)
	}
	if x == nil || y == nil {
		return Round{}
	}
	return x.Round
}

// Abridged is Anchored for one of two lines that part after the round shared. It has the charters in which they part, and
// leaves out any stretch of more than twice maxReplayedCharters. Whoever is on either line has most of such a stretch.
func (l *Lineage) Abridged(to Hash, shared Round) []*Charter {
	const most = 2 * maxReplayedCharters
	above := slices.Collect(l.ancestry(to, shared))
	if n := len(above); n > 0 {
		to = above[n-1].Parent
	}
	if n := len(above); n > most {
		latest := slices.IndexFunc(above[:most], func(e *entry) bool { return e.Anchored })
		if latest < 0 {
			latest = most - 1
		}
		above = slices.Delete(above, latest+1, max(latest+1, n-maxReplayedCharters))
	}
	var below []*entry
	for e := range l.ancestry(to, Round{}) {
		below = append(below, e)
		if e.Anchored {
			break
		} else if len(below) > most {
			below = nil
			break
		}
	}
	return l.oldestFirst(append(above, below...), unlimited)
}

// Ancestors returns about maxBytes of the line that ends in the given charter, newest first.
func (l *Lineage) Ancestors(to Hash, maxBytes int) []*Charter {
	return l.read(l.ancestry(to, Round{}), maxBytes)
}

// LatestAnchor returns the place of the anchored charter with the highest round, or a zero link.
func (l *Lineage) LatestAnchor() Link {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.anchor
}

// Highest returns the place of the charter with the highest round.
func (l *Lineage) Highest() Link {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.highest
}

// Unanchored returns the place of a charter that has neither an anchor nor its base's charter,
// if the line that ends in the given one begins at such. A charter store's losses leave some, and so does a copy that goes newest first.
func (l *Lineage) Unanchored(to Hash) (lowest Link, _ bool) {
	for e := range l.ancestry(to, Round{}) {
		lowest = e.Link
		if e.Anchored {
			return lowest, false
		}
	}
	return lowest, lowest != Link{} && lowest.Parent != l.id
}

// Before returns the highest round below the given one of which the lineage has a charter.
func (l *Lineage) Before(round Round) (before Round) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.highest.Round.Less(round) {
		return l.highest.Round
	}
	for _, e := range l.entries {
		if e.Round.Less(round) {
			before = MaxRound(before, e.Round)
		}
	}
	return before
}

// HasRound reports whether the lineage has any charter of a round. It looks at every one.
func (l *Lineage) HasRound(round Round) bool {
	if l.trunk != nil && l.trunk.HasRound(round) {
		return true
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, e := range l.entries {
		if e.Round == round {
			return true
		}
	}
	return false
}

// Gap returns the hash of the latest charter that is missing from the line that ends in the given one, if any is.
// It looks no further back than the round after.
func (l *Lineage) Gap(to Hash, after Round) (Hash, bool) {
	for e := range l.ancestry(to, after) {
		to = e.Parent
	}
	return to, l.entry(to) == nil
}

// CheckAncestors requires charters that are the one with the given hash and those before it, newest first. If a valid charter
// names that hash as its base's, they need no other check. But their hashes do not cover their anchors, which it checks.
func (l *Lineage) CheckAncestors(hash Hash, charters []*Charter) error {
	for _, c := range charters {
		if c.Hash() != hash {
			return fmt.Errorf("the charter of round %v is not the one that its successor names", c.Round)
		}
		hash = c.Base.Charter
		if c.Anchor != nil {
			if err := l.CheckAnchor(c); err != nil {
				return err
			}
		}
	}
	return nil
}

// Unstored returns the charters of the line that ends in the given one that are above the last in the charter store, oldest first.
func (l *Lineage) Unstored(to Hash, store CharterStore) []*Charter {
	var entries []*entry
	for e := range l.ancestry(to, Round{}) {
		if store.Has(e.Link) {
			break
		}
		entries = append(entries, e)
	}
	return l.oldestFirst(entries, unlimited)
}

// Departure follows a block's line down to the last block that it has of the given round or a lower one.
// If the block is of such a round, that is the block itself. It returns nil if a gap is in the way.
func (l *Lineage) Departure(h *Header, from Round) *Header {
	var lowest *entry
	for lowest = range l.ancestry(h.Charter, from) { //nolint:revive // only the last is wanted
	}
	if lowest != nil {
		if c := l.load(lowest); c != nil {
			h = &c.Base.Header
		}
	}
	if from.Less(h.Round) {
		return nil
	}
	return h
}

// Diverge reports whether two committed blocks cannot be in one log, as far as they and the
// lineage can tell. It may miss a fork within one round, unless it is given two blocks of
// one height, and one that lies in a gap.
func (l *Lineage) Diverge(a, b *Header) bool {
	if b.Round.Less(a.Round) {
		a, b = b, a
	}
	switch left := l.Departure(b, a.Round); {
	case left == nil:
		r := l.Recovery(b.Round.Generation.Era())
		return b.Height <= a.Height || r != nil && r.Overrides(a.Tip())
	case left != b && (left.Round != a.Round || left.Height < a.Height):
		return true
	default:
		return a.Excludes(left)
	}
}
