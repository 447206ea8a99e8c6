package ledger

import (
	"math/bits"
	"slices"
)

// Besides its parent, a header names one far ancestor, by the skew-binary jump pointers of
// Myers ("An applicative random-access stack", 1983). So a few dozen headers show that one
// block descends from another, however far apart the two are.

// Jump returns the height of the block that a header at height h names as its Skip.
func Jump(h Height) Height {
	// Write h as a sum of numbers 2^k-1, largest first, and leave out the last.
	var term Height
	for rest := h; rest > 0; rest -= term {
		term = 1<<bits.Len64(uint64(rest)) - 1
		if term > rest {
			term /= 2
		}
	}
	return h - term
}

// A Frontier is the hashes that later headers will need for their Skip: those of the last
// block, of its Skip, and so on down, lowest first. Height 0 is left out. It is never changed in place.
type Frontier []Hash

// kept returns the part of the frontier at or below Jump(height), given that it ends at height-1.
func (f Frontier) kept(height Height) Frontier {
	if Jump(height) == height-1 {
		return f
	}
	return f[:max(len(f)-2, 0)]
}

// Skip returns the Skip of the next block, which is at height.
func (f Frontier) Skip(height Height) Hash {
	if kept := f.kept(height); len(kept) > 0 {
		return kept[len(kept)-1]
	}
	return Hash{}
}

// With returns the frontier after the next block.
func (f Frontier) With(next *Header) Frontier {
	return append(slices.Clip(f.kept(next.Height)), next.Hash())
}

func (f *Frontier) Code(c *Codec) { List(c, (*[]Hash)(f)) }

// Descent lists the heights on the shortest way down from one height to a lower one, which
// must be at least 1. It leaves out from, and ends in to.
func Descent(from, to Height) []Height {
	var heights []Height
	for from > to {
		if jump := Jump(from); jump >= to {
			from = jump
		} else {
			from--
		}
		heights = append(heights, from)
	}
	return heights
}

// Headers is headers by their hashes.
type Headers map[Hash]*Header

// Ancestry returns the hash of a block, and of each ancestor that the headers link it to.
// If that block is committed, so are they all.
func (headers Headers) Ancestry(from Hash) map[Hash]bool {
	reached := map[Hash]bool{from: true}
	for next := []Hash{from}; len(next) > 0; {
		h := headers[next[len(next)-1]]
		next = next[:len(next)-1]
		if h == nil {
			continue
		}
		for _, named := range []Hash{h.Skip, h.Parent} {
			if !reached[named] {
				reached[named] = true
				next = append(next, named)
			}
		}
	}
	return reached
}
