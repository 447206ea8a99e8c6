package setup

import (
	"context"
	"math"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

type lineSource struct{ lineage *ledger.Lineage }

func (s lineSource) Charters(_ context.Context, to ledger.Hash, after ledger.Round, each func([]*ledger.Charter) error) error {
	page, _ := s.lineage.Page(to, after, math.MaxInt, true)
	return each(page)
}

func TestAnAnchorOnABranchThatWasGivenUpStopsNoLaterOne(t *testing.T) {
	w := newWorld(t)
	kept := ledgertest.New(1, 3, 0)
	abandoned := kept.Fork()
	abandoned.Append("given up")
	all := kept.Group(0, 1, 2)
	for range 2 {
		abandoned.Open(abandoned.ByYield(abandoned.Seat(0), all))
	}
	anchored := abandoned.Anchor()
	kept.Open(kept.ByYield(kept.Seat(0), all))
	kept.Open(kept.ByRecovery(nil, kept.Seat(0), all, all))

	lineage := ledger.NewLineage(kept.Genesis)
	published, err := charterstore.Open(vfs.OS{}, t.TempDir(), kept.ID)
	w.must(err)
	w.must(published.Put(abandoned.Charters...))
	w.must(published.Put(anchored))
	lineage.Recall(published, published.Links()...)
	last := lineage.LatestAnchor()
	head := kept.Head()
	added, err := publishLine(t.Context(), lineSource{kept.Lineage}, lineage, published, &head.Header)
	w.must(err)
	w.must(checkAnchorable(lineage, kept.Commit(head.Height, head.Height), last))
	if added != 2 {
		t.Errorf("it counts %d new charters, and not 2", added)
	}
}
