package history

import (
	"context"

	"example.com/kestrel/internal/store/disk"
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

// GivenUp returns the blocks in declared gaps, and the height below which every entry has been discarded or has expired. It is cheap.
func (h *History) GivenUp() (gaps disk.Ranges, discardedBelow ledger.Height) {
	gaps = h.declaredGaps()
	if discarded := gaps.Minus(h.declaredLost()); len(discarded) > 0 {
		discardedBelow = discarded[len(discarded)-1].High + 1
	}
	return gaps, discardedBelow
}
