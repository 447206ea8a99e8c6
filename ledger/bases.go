package ledger

import (
	"slices"
	"sort"
)

// BaseFrom returns the lowest base, at or above a height, in the known part of a block's line of charters, or nil.
// Each base is an ancestor of the block, and the charters' hashes show that with none of the headers between them.
func (l *Lineage) BaseFrom(block *Header, height Height) (base *Header) {
	line := slices.Collect(l.ancestry(block.Charter, Round{})) // newest first, so the bases fall
	sort.Search(len(line), func(i int) bool {
		c := l.load(line[i])
		if c == nil || c.Base.Height < height {
			return true
		}
		base = new(c.Base.Header)
		return false
	})
	return base
}
