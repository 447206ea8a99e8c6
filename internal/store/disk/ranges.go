package disk

import "example.com/kestrel/internal/ranges"

type (
	// A Range is a run of heights.
	Range = ranges.Range
	// Ranges is a set of heights.
	Ranges = ranges.Ranges
)
