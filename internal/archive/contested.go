package archive

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Contested returns the segments that end among some heights, and claim a block that another segment claims too. It reads only names.
// A search for a block stops at the first sound segment, so it may never meet the others.
//
// In a [Union] every block is claimed once by each store. So each store is searched by itself, and its last segment among the heights is
// returned too: if that is on the branch, so are the store's uncontested segments before it.
func (r *Reader) Contested(ctx context.Context, heights disk.Range) (contested []Name, _ error) {
	stores, several := r.archive.bucket.(union)
	if !several {
		names, err := r.segmentsNear(ctx, heights)
		return overlapping(names, heights), err
	}
	for _, store := range stores {
		names, err := (&Reader{archive: store, lineage: r.lineage, anyBranch: r.anyBranch}).segmentsNear(ctx, heights)
		if err != nil {
			return nil, err
		}
		contested = append(contested, overlapping(names, heights)...)
		names = slices.DeleteFunc(names, func(n Name) bool { return !heights.Has(n.High) })
		if len(names) > 0 {
			contested = append(contested, slices.MaxFunc(names, func(a, b Name) int { return cmp.Compare(a.High, b.High) }))
		}
	}
	return contested, nil
}

// overlapping returns those of some segments that end among the heights, and overlap another.
func overlapping(names []Name, heights disk.Range) (contested []Name) {
	slices.SortFunc(names, func(a, b Name) int { return cmp.Compare(a.Low, b.Low) })
	var claimed ledger.Height // the highest so far
	for i, n := range names {
		overlaps := n.Low <= claimed || i+1 < len(names) && names[i+1].Low <= n.High
		if overlaps && heights.Has(n.High) {
			contested = append(contested, n)
		}
		claimed = max(claimed, n.High)
	}
	return contested
}

// segmentsNear returns the names of the segments that may overlap those which end among some heights.
// Where some blocks have more outlines or bodies than evidence, those stand in for the segments that have lost theirs.
func (r *Reader) segmentsNear(ctx context.Context, heights disk.Range) (names []Name, _ error) {
	segments := map[Name]int{} // by heights and era alone
	for _, kind := range []Kind{Evidence, Outlines, Bodies} {
		objects := map[Name][]Name{}
		err := r.each(ctx, kind, heights.Low-min(heights.Low, maxSegmentBlocks), func(n Name) bool {
			if kind != Evidence {
				n = n.standingIn(kind)
			}
			if claim := (Name{Range: n.Range, Era: n.Era}); !r.givenUp(n) {
				objects[claim] = append(objects[claim], n)
			}
			return n.High < heights.High+maxSegmentBlocks
		})
		if err != nil {
			return nil, err
		}
		for claim, alike := range objects {
			if len(alike) > segments[claim] {
				names = append(names, alike...)
				segments[claim] = len(alike)
			}
		}
	}
	return names, nil
}

// ChartersAfter returns the charters of the later rounds of a round's era. It verifies none, and passes over those that are damaged or withheld.
func (a *Archive) ChartersAfter(ctx context.Context, round ledger.Round) (later []*ledger.Charter, _ error) {
	var mu sync.Mutex
	gets, getting := errgroup.WithContext(ctx)
	gets.SetLimit(segmentsAhead)
	listErr := a.each(getting, charters, 1, func(n Name) bool {
		if n.Era != round.Generation.Era() {
			return true
		}
		gets.Go(func() error {
			c := new(ledger.Charter)
			err := a.get(getting, charters, n, c)
			if Unusable(err) {
				return nil
			} else if err == nil && round.Less(c.Round) && c.Round.Generation.Era() == n.Era {
				mu.Lock()
				defer mu.Unlock()
				later = append(later, c)
			}
			return err
		})
		return getting.Err() == nil
	})
	err := cmp.Or(gets.Wait(), listErr, ctx.Err())
	return later, err
}
