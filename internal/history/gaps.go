package history

import (
	"context"
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// Gaps is the positions that the log has given up, whatever copies of them are left.
type Gaps struct {
	// DiscardedBefore is the first position whose entry has neither been discarded nor expired.
	DiscardedBefore ledger.Position
	// Lost is the runs of positions that a recovery or the operators have written off, in order. None is empty.
	Lost []Positions
}

// Positions is those from one up to, and without, another.
type Positions struct{ From, Before ledger.Position }

// GapPositions fails if the header just above a gap cannot be had.
func (h *History) GapPositions(ctx context.Context) (gaps Gaps, _ error) {
	lost := h.declaredLost()
	if discarded := h.declaredGaps().Minus(lost); len(discarded) > 0 {
		above := discarded[len(discarded)-1].High + 1
		trimmed, err := h.trimmedByRecovery(ctx, above)
		if err != nil {
			return gaps, err
		} else if trimmed {
			lost = lost.With(blockstore.Range{Low: 1, High: above - 1})
		}
		if run, ok := lost.Around(above); ok { // its header may be lost
			above = run.High + 1
		}
		header, err := h.committed(ctx, above)
		if err != nil {
			return gaps, fmt.Errorf("the block after those that are discarded cannot be read now: %w", err)
		}
		gaps.DiscardedBefore = header.First
	}
	for _, run := range lost {
		after, err := h.committed(ctx, run.High+1)
		if err != nil {
			return gaps, fmt.Errorf("%v have been given up, and the next block cannot be read now: %w", run, err)
		}
		from, err := h.firstPosition(ctx, run)
		if err != nil {
			return gaps, err
		} else if n := len(gaps.Lost); n > 0 && from <= gaps.Lost[n-1].Before {
			gaps.Lost[n-1].Before = after.First
		} else if from < after.First {
			gaps.Lost = append(gaps.Lost, Positions{from, after.First})
		}
	}
	return gaps, nil
}

// trimmedByRecovery reports whether a recovery's own trim is why the log begins at a height. Before protocol version 7
// that was the only way to declare a loss. Once the log has discarded further, it would have let those entries go anyway.
func (h *History) trimmedByRecovery(ctx context.Context, begins ledger.Height) (bool, error) {
	for _, r := range h.config.Lineage.Recoveries() {
		first := r.Base.Height + 1 // of the era, which has the recovery's changes
		if first < begins || first > h.config.Status().Committed.Height || h.declaredLost().Has(first) {
			continue
		}
		span, err := h.Outlines(ctx, first, 1)
		if err != nil {
			return false, fmt.Errorf("the first block of era %d cannot be read now: %w", r.Era(), err)
		}
		b, err := state.Open(span.Blocks[0])
		if err != nil {
			return false, err
		}
		trims := func(c state.Change) bool { return c.Kind == state.Trim && c.KeepFrom == begins }
		if b.Round.Generation.Era() == r.Era() && slices.ContainsFunc(b.Changes, trims) {
			return true, nil
		}
	}
	return false, nil
}

// firstPosition returns that of some lost blocks. If they cut off the blocks before them, it returns the end of one that can be linked.
func (h *History) firstPosition(ctx context.Context, lost blockstore.Range) (ledger.Position, error) {
	if header, err := h.committed(ctx, lost.Low); err == nil {
		return header.First, nil
	}
	for back := ledger.Height(1); back < lost.Low; back *= 2 {
		if header, err := h.committed(ctx, lost.Low-back); err == nil {
			return header.End(), nil
		}
	}
	return 0, ctx.Err()
}
