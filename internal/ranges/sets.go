package ranges

// The operations on two sets take time in proportion to their runs, and not to the product of those.

// Union returns the heights that are in either set.
func (rs Ranges) Union(other Ranges) (both Ranges) {
	if len(other) == 0 {
		return rs
	}
	for len(rs)+len(other) > 0 {
		if len(rs) == 0 || len(other) > 0 && other[0].Low < rs[0].Low {
			rs, other = other, rs
		}
		next, last := rs[0], len(both)-1
		rs = rs[1:]
		switch {
		case next.Len() == 0:
		case last >= 0 && (next.Low <= both[last].High || next.Low-1 == both[last].High):
			both[last].High = max(both[last].High, next.High)
		default:
			both = append(both, next)
		}
	}
	return both
}

// Minus returns the heights that are not in the other set.
func (rs Ranges) Minus(other Ranges) (rest Ranges) {
	for _, run := range rs {
		for len(other) > 0 && other[0].High < run.Low {
			other = other[1:]
		}
		left := run.Len() > 0
		for _, cut := range other {
			if !left || cut.Low > run.High {
				break
			} else if cut.Len() == 0 {
				continue
			}
			if cut.Low > run.Low {
				rest = append(rest, Range{run.Low, cut.Low - 1})
			}
			left = cut.High < run.High
			run.Low = cut.High + 1
		}
		if left {
			rest = append(rest, run)
		}
	}
	return rest
}

// Common returns the heights that are in both sets.
func (rs Ranges) Common(other Ranges) (both Ranges) {
	for len(rs) > 0 && len(other) > 0 {
		if run := rs[0].Overlap(other[0]); run.Len() > 0 {
			both = append(both, run)
		}
		if rs[0].High < other[0].High {
			rs = rs[1:]
		} else {
			other = other[1:]
		}
	}
	return both
}

// Within returns the heights of the set that are in a range.
func (rs Ranges) Within(heights Range) (part Ranges) {
	for _, run := range rs {
		if both := run.Overlap(heights); both.Low <= both.High {
			part = append(part, both)
		}
	}
	return part
}

// Count returns how many heights the set has.
func (rs Ranges) Count() (heights uint64) {
	for _, run := range rs {
		heights += uint64(run.Len()) //nolint:gosec // not negative
	}
	return heights
}

// InAtLeast returns the heights that are in some number of the sets, which is not zero.
func InAtLeast(count int, sets []Ranges) Ranges {
	in := make([]Ranges, count) // in[i] is the heights that more than i of the sets so far have
	for _, set := range sets {
		for i := count - 1; i > 0; i-- {
			in[i] = in[i].Union(in[i-1].Common(set))
		}
		in[0] = in[0].Union(set)
	}
	return in[count-1]
}
