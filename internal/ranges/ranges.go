// Package ranges has runs of heights, and sets of them.
package ranges

import (
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// A Range is the heights from Low to High, both included.
type Range struct{ Low, High ledger.Height }

// Len counts the heights.
func (r Range) Len() int { return int(max(r.High+1, r.Low) - r.Low) }

// Has reports whether h is in the range.
func (r Range) Has(h ledger.Height) bool { return r.Low <= h && h <= r.High }

// Top returns the highest n heights.
func (r Range) Top(n int) Range { return Range{r.High + 1 - ledger.Height(min(n, r.Len())), r.High} }

// Bottom returns the lowest n heights.
func (r Range) Bottom(n int) Range { return Range{r.Low, r.Low + ledger.Height(min(n, r.Len())) - 1} }

// Overlap returns the heights that are in both.
func (r Range) Overlap(o Range) Range { return Range{max(r.Low, o.Low), min(r.High, o.High)} }

func (r Range) String() string { return fmt.Sprintf("blocks %d to %d", r.Low, r.High) }

func (r *Range) Code(c *ledger.Codec) {
	ledger.Uint64(c, &r.Low)
	ledger.Uint64(c, &r.High)
}

// Ranges is a set of heights: ranges in order that do not touch. It is
// replaced, never changed, so that it can be shared.
type Ranges []Range

// Around returns the range that has h.
func (rs Ranges) Around(h ledger.Height) (Range, bool) {
	for _, r := range rs {
		if r.Has(h) {
			return r, true
		}
	}
	return Range{}, false
}

// Has reports whether h is in the set.
func (rs Ranges) Has(h ledger.Height) bool {
	_, ok := rs.Around(h)
	return ok
}

// Overlaps reports whether the set has any of some heights.
func (rs Ranges) Overlaps(o Range) bool {
	return slices.ContainsFunc(rs, func(r Range) bool { return r.Overlap(o).Len() > 0 })
}

// Holes returns the heights of within that the set lacks.
func (rs Ranges) Holes(within Range) Ranges {
	holes := Ranges{}.With(within)
	for _, r := range rs {
		holes = holes.Without(r)
	}
	return holes
}

// With returns the set with more heights.
func (rs Ranges) With(add Range) Ranges {
	if add.Len() == 0 {
		return rs
	}
	var below, above Ranges
	for _, r := range rs {
		switch {
		case r.High+1 < add.Low:
			below = append(below, r)
		case r.Low > add.High+1:
			above = append(above, r)
		default:
			add = Range{min(r.Low, add.Low), max(r.High, add.High)}
		}
	}
	return append(append(below, add), above...)
}

// Without returns the set with fewer heights.
func (rs Ranges) Without(cut Range) Ranges {
	if cut.Len() == 0 {
		return rs
	}
	var rest Ranges
	for _, r := range rs {
		if r.Low < cut.Low {
			rest = append(rest, Range{r.Low, min(r.High, cut.Low-1)})
		}
		if r.High > cut.High {
			rest = append(rest, Range{max(r.Low, cut.High+1), r.High})
		}
	}
	return rest
}

func (rs *Ranges) Code(c *ledger.Codec) { ledger.List(c, (*[]Range)(rs)) }
