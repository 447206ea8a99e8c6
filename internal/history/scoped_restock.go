package history

import (
	"context"
	"time"

	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Retained returns the blocks whose outlines are here, and that the node's retention still covers. Outlines go by whole files, so the disk may have more.
func (h *History) Retained() disk.Ranges {
	below := min(ledger.Height(h.stock.from.Load()), h.config.Status().Membership.KeepFrom)
	return h.store.Inventory().Held.Without(disk.Range{Low: 1, High: max(below, 1) - 1})
}

// restockOutlines is a scoped node's restock: it copies the outlines below KeepFrom that the node's retention covers, from the top down.
// Package scope then fetches their entries. Nothing waits for either, since a read gets what is lacking from full nodes.
func (r *restock) restockOutlines(ctx context.Context) time.Duration {
	holes := r.store.Inventory().Held.Holes(r.retained(r.config.Status()))
	if r.self() == nil || len(holes) == 0 || r.busy() || r.config.Room.Deficit() > 0 {
		return follow.IdleRest
	}
	hole := holes[len(holes)-1].Top(restockBlocks)
	if r.tooOld(hole.High) || r.declaredGaps().Has(hole.High) {
		r.stock.raise(hole.High + 1)
		return 0
	}
	began := time.Now()
	if r.fillBlocks(ctx, hole) != nil {
		return follow.StuckAfter
	}
	return min(leisureFactor*time.Since(began), longestLeisure)
}
