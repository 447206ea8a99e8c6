package history

import (
	"errors"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// readDisk reads a span from this disk. If a block that is written off has lost its outline, and those before it have no
// certificate sooner, the span goes on to one with bare headers: see [ledger.Span.Beyond].
func (h *History) readDisk(m blockstore.Measure, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, unread := h.store.ReadBy(m, from, maxBytes)
	if !errors.Is(unread, blockstore.ErrMissing) {
		return span, unread
	}
	inventory := h.store.Inventory()
	held, isHeld := inventory.Held.Around(from)
	proven, _ := inventory.Proven.Around(from)
	if !isHeld || !h.declaredLost().Has(held.High+1) || !proven.Has(held.High+1) {
		return nil, unread
	}
	e, err := h.store.Evidence(blockstore.Range{Low: from, High: proven.High}.Bottom(blockstore.MaxEvidenceBlocks))
	if err != nil || e.Proposals[0].Height != from || len(e.Certificates) == 0 || e.Certificates[0].Tip.Height <= held.High {
		return nil, unread
	}
	span = &ledger.Span{Certificate: e.Certificates[0], Beyond: e.Proposals[held.High+1-from : e.Certificates[0].Tip.Height+1-from]}
	for height := from; height <= held.High; height++ {
		b, err := h.store.ReadBlock(height)
		if err != nil {
			return nil, err
		}
		span.Blocks = append(span.Blocks, b)
	}
	return span, nil
}
