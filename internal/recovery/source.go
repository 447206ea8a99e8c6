package recovery

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// readBytes is how much is asked of a source at a time.
const readBytes = 4 << 20

// A source is a place where committed blocks survive. A data folder is one, and so is the archive. None is trusted.
type source interface {
	// span returns blocks from a height up to a certificate, or nil if the source has none there. MaxBytes is a hint.
	// A source that cannot tell fails, since an outage must not pass for a loss, or for the end of the log.
	span(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error)
	// resume returns the next height worth asking for, when the first of some heights has no span.
	resume(ctx context.Context, heights blockstore.Range) (ledger.Height, error)
}

// stepwise is part of a source that is asked for each height of a hole in turn.
type stepwise struct{}

func (stepwise) resume(_ context.Context, heights blockstore.Range) (ledger.Height, error) { //nolint:unparam // for the interface
	return heights.Low + 1, nil
}

// A stretch is some heights, and what a source has of them.
type stretch struct {
	blockstore.Range
	span *ledger.Span // nil for a hole
}

// walk yields stretches that cover the heights, lowest first, and holds only one at a time. The last may go on to its certificate.
func walk(ctx context.Context, from source, heights blockstore.Range) iter.Seq2[stretch, error] {
	return func(yield func(stretch, error) bool) {
		for rest := heights; rest.Len() > 0; {
			var next ledger.Height
			span, err := from.span(ctx, rest.Low, readBytes)
			if span != nil {
				next = lastBlock(span).Height + 1
			} else if err == nil {
				next, err = from.resume(ctx, rest)
			}
			if err != nil {
				yield(stretch{}, err)
				return
			}
			if !yield(stretch{blockstore.Range{Low: rest.Low, High: next - 1}, span}, nil) {
				return
			}
			rest.Low = next
		}
	}
}

// span gives outlines, of any branch.
func (f *folder) span(_ context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, err := f.Read(from, maxBytes)
	if errors.Is(err, blockstore.ErrMissing) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("block %d: %w", from, err)
	}
	return span, nil
}

// readSpaced reads less and less until one certificate is enough for the span, or the source has none sooner.
// A read gives only its last certificate, and a store has no evidence of blocks that come with too few.
func readSpaced(maxBytes int, read func(maxBytes int) (*ledger.Span, error)) (*ledger.Span, error) {
	for {
		span, err := read(maxBytes)
		if err != nil || maxBytes <= 1 || !blockstore.BareSpan(span) {
			return span, err
		}
		maxBytes = min(maxBytes, ledger.Size(span)) / 2
	}
}

func lastBlock(span *ledger.Span) *ledger.Header { return &span.Blocks[len(span.Blocks)-1].Header }
