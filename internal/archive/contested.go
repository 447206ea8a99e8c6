package archive

import (
	"cmp"
	"context"
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Contested returns the segments that end among some heights, and claim a block that another segment claims too. It reads only names.
// A search for a block stops at the first sound segment, so it may never meet the others.
func (r *Reader) Contested(ctx context.Context, heights disk.Range) (contested []Name, err error) {
	var names []Name
	err = r.each(ctx, Evidence, heights.Low-min(heights.Low, maxSegmentBlocks), func(n Name) bool {
		if !r.givenUp(n) {
			names = append(names, n)
		}
		return n.High < heights.High+maxSegmentBlocks
	})
	slices.SortFunc(names, func(a, b Name) int { return cmp.Compare(a.Low, b.Low) })
	var claimed ledger.Height // the highest so far
	for i, n := range names {
		overlaps := n.Low <= claimed || i+1 < len(names) && names[i+1].Low <= n.High
		if overlaps && heights.Has(n.High) {
			contested = append(contested, n)
		}
		claimed = max(claimed, n.High)
	}
	return contested, err
}
