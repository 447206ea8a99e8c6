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
	for {
		sound := h.soundBlocks(page)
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

// soundBlocks returns how many of a span's blocks come before the first that is written off, or -1 if none is.
func (h *History) soundBlocks(span *ledger.Span) int {
	lost := h.declaredLost()
	return slices.IndexFunc(span.Blocks, func(b *ledger.Block) bool { return lost.Has(b.Height) })
}

// withTail returns a copy of a span whose first few blocks have every body, and whose others have none.
func (h *History) withTail(ctx context.Context, span *ledger.Span, sound int) (*ledger.Span, error) {
	filled, err := h.withBodies(ctx, &ledger.Span{Blocks: span.Blocks[:sound], Certificate: span.Certificate, Beyond: span.Beyond}, archive.EveryPack)
	if err != nil {
		return nil, err
	}
	filled.Blocks = slices.Clip(filled.Blocks)
	for _, b := range span.Blocks[sound:] {
		filled.Blocks = append(filled.Blocks, b.Outline())
	}
	return filled, nil
}
