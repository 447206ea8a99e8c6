package ranges

// Union returns the heights that are in either set.
func (rs Ranges) Union(other Ranges) Ranges {
	for _, run := range other {
		rs = rs.With(run)
	}
	return rs
}

// Minus returns the heights that are not in the other set.
func (rs Ranges) Minus(other Ranges) (rest Ranges) {
	for _, run := range rs {
		rest = append(rest, other.Holes(run)...)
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

// Count returns how many heights the set has.
func (rs Ranges) Count() (heights uint64) {
	for _, run := range rs {
		heights += uint64(run.Len()) //nolint:gosec // not negative
	}
	return heights
}
