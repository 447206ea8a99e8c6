package history

import (
	"context"

	"example.com/kestrel/ledger"
)

// GapAt returns a [GoneError] if a block is in a declared gap, whatever copies of it are left, and nil if it is not.
func (h *History) GapAt(ctx context.Context, height ledger.Height) error {
	gaps := h.declaredGaps()
	for _, gap := range gaps {
		if gap.Has(height) {
			gone, err := h.gone(ctx, gaps, gap)
			if err != nil {
				return err
			}
			return gone
		}
	}
	return nil
}
