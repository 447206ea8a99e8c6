package history

import (
	"context"

	"example.com/kestrel/internal/store/blockstore"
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
		_ = h.packs.DropDue(below, kept...) // each reports its own failure
		_ = h.store.Drop(below, kept...)
	}
}
