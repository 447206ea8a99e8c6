package history

import (
	"context"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// drop frees the files below a height, as far as the archive is shown to have their blocks.
// Damage to the archive keeps only the files that could mend it.
func (h *History) drop(ctx context.Context, below ledger.Height) {
	h.packs.MarkDue(below)
	var kept blockstore.Ranges
	if held := h.Held(); h.config.Archiver != nil && len(held) > 0 {
		for _, run := range h.config.Archiver.Damaged() {
			if held.Overlaps(run) {
				run.High += ledger.MaxSpanBlocks // an upload runs on to the next certificate
				kept = kept.With(run)
			}
		}
		below = h.config.Archiver.Release(ctx, blockstore.Range{Low: held[0].Low, High: below - 1}, kept...)
	}
	if below > 1 {
		h.notePeersLack(below)
		h.droppedBelow.Store(uint64(below))
		_ = h.packs.DropDue(below, kept...) // each reports its own failure
		_ = h.store.Drop(below, kept...)
	}
}

// LacksBodies reports whether some blocks list packs, and this node is sure that it has the body of none.
func (h *History) LacksBodies(blocks blockstore.Range) bool {
	listed := false
	for height := blocks.Low; height <= blocks.High; height++ {
		b, err := h.store.ReadBlock(height)
		if err != nil {
			return false
		}
		for i := range b.Packs {
			if l := &b.Packs[i]; l.Body != nil || !h.packs.Lacks(packstore.KeyOf(&l.PackHeader)) {
				return false
			}
			listed = true
		}
	}
	return listed && !h.packs.Damaged().Overlaps(blocks) // a body that the disk would not read may come back
}

// Whole returns the blocks whose outlines and bodies are all here. It is cheap.
func (h *History) Whole() blockstore.Ranges { return h.whole() }

// Copies returns the blocks of which this node may have a body that it has not let go.
func (h *History) Copies() blockstore.Ranges {
	dropped := blockstore.Range{Low: 1, High: max(ledger.Height(h.droppedBelow.Load()), 1) - 1}
	return h.store.Inventory().Held.Without(dropped).Union(h.whole()).Union(h.packs.Due())
}

// Retained returns the blocks within the node's retention that it has whole, or has an acceptor's share of. It is cheap.
func (h *History) Retained() blockstore.Ranges {
	status := h.config.Status()
	blocks := h.whole()
	if share := h.stock.share.Load(); share != nil {
		blocks = h.withShare(share.after)
	}
	return blocks.Without(blockstore.Range{Low: 1, High: h.retained(status).Low - 1})
}
