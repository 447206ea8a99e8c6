package history

import (
	"context"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

// fillShortOfLoss is fillPage for a page's blocks before the first that is written off, unless the page begins with such a block.
// The reader then gets those at once, and meets the gap with a later page.
func (h *History) fillShortOfLoss(ctx context.Context, page *ledger.Span, maxBytes int, needed archive.Choice) (_ *ledger.Span, err error) {
	lost := h.declaredLost()
	for {
		sound := slices.IndexFunc(page.Blocks, func(b *ledger.Block) bool { return lost.Has(b.Height) })
		if sound <= 0 {
			return h.fillPage(ctx, page, maxBytes, needed)
		} else if maxBytes <= 1 { // no certificate comes sooner
			return h.fillPage(ctx, page, maxBytes, among(page.Blocks[:sound], needed))
		}
		maxBytes /= 2
		if page, err = h.readAnywhere(ctx, page.Blocks[0].Height, maxBytes, needed); err != nil {
			return nil, err
		}
	}
}
