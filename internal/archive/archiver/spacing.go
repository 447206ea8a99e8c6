package archiver

import (
	"context"
	"fmt"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
)

// checkSpacing refuses a segment that has a bare span, unless this node has no certificate within that span either.
func (k *Keeper) checkSpacing(ctx context.Context, p *archive.Segment) error {
	for i := range p.Spans {
		span := &p.Spans[i]
		if !blockstore.BareSpan(span) {
			continue
		}
		own, err := k.config.Read(ctx, span.Blocks[0].Height, 1)
		if err != nil {
			return fmt.Errorf("%w: %w", errUnreadable, err)
		} else if own.Certificate.Tip.Height < span.Certificate.Tip.Height {
			return fmt.Errorf("%w: it leaves out the certificate of block %d", archive.ErrDamaged, own.Certificate.Tip.Height)
		}
	}
	return nil
}
