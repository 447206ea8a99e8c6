package state

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// maxChecks bounds the checks that a membership remembers. Beyond it, neighbours of about the same age become one.
const maxChecks = 256

// A Check says that some blocks were read back whole, after the log had reached At.
type Check struct {
	Blocks ranges.Range
	At     ledger.Height
}

// Checks is the latest check of each block that has had one, in order of heights. It may make a check seem older
// than it is, or forget it, and never makes one seem newer. It is replaced, never changed, so that it can be shared.
type Checks []Check

// Since returns the blocks that were read back after the log had reached a height.
func (cs Checks) Since(at ledger.Height) (blocks ranges.Ranges) {
	for _, c := range cs {
		if c.At >= at {
			blocks = blocks.With(c.Blocks)
		}
	}
	return blocks
}

// with adds a check, except where there is a later one.
func (cs Checks) with(add Check, now ledger.Height) Checks {
	for _, blocks := range cs.Since(add.At).Holes(add.Blocks) {
		cs = append(cs.without(blocks), Check{blocks, add.At})
		slices.SortFunc(cs, func(a, b Check) int { return cmp.Compare(a.Blocks.Low, b.Blocks.Low) })
	}
	return cs.bounded(now)
}

func (cs Checks) without(cut ranges.Range) (rest Checks) {
	for _, c := range cs {
		for _, blocks := range (ranges.Ranges{c.Blocks}).Without(cut) {
			rest = append(rest, Check{blocks, c.At})
		}
	}
	return rest
}

// bounded makes room. It joins the two neighbours whose ages differ by the smallest part, or else forgets the oldest check.
func (cs Checks) bounded(now ledger.Height) Checks {
	for len(cs) > maxChecks {
		cs = slices.Clone(cs)
		best, least := 0, uint64(0)
		for i := 1; i < len(cs); i++ {
			if loss := ageing(cs[i-1].At, cs[i].At, now); cs[i-1].Blocks.High+1 == cs[i].Blocks.Low && (best == 0 || loss < least) {
				best, least = i, loss
			}
		}
		if best > 0 {
			cs[best-1].Blocks.High = cs[best].Blocks.High
			cs[best-1].At = min(cs[best-1].At, cs[best].At)
		} else {
			best = slices.Index(cs, slices.MinFunc(cs, func(a, b Check) int { return cmp.Compare(a.At, b.At) }))
		}
		cs = slices.Delete(cs, best, best+1)
	}
	return cs
}

// ageing returns the difference of two checks' ages over the greater age, in units of 2^-64. Nodes must agree on it, so it is no float.
func ageing(a, b, now ledger.Height) uint64 {
	older := min(a, b)
	part, _ := bits.Div64(uint64(max(a, b)-older), 0, uint64(max(a, b, now)-older)+1)
	return part
}

func (c *Check) Code(codec *ledger.Codec) {
	c.Blocks.Code(codec)
	ledger.Uint64(codec, &c.At)
}
