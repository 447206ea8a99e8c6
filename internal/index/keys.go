package index

import (
	"context"
	"fmt"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// readKeys is the keys' [reader]. It needs only outlines. [state.Block.AppendRows] says what has a row.
func (x *Index) readKeys(ctx context.Context, from ledger.Height, into *additions) ([]*ledger.Block, error) {
	span, err := x.config.Log.Outlines(ctx, from, spanBytes)
	if err != nil {
		return nil, err
	}
	var rows []stretch.Row
	for _, outline := range span.Blocks {
		b := &state.Block{Block: outline, Summaries: make([]*pack.Summary, len(outline.Packs))} // state.Open would hash it again
		err := ledger.Unmarshal(b.Records, &b.Controls)
		for i := 0; i < len(b.Packs) && err == nil; i++ {
			b.Summaries[i], err = pack.SharedSummary(&b.Packs[i].Pack)
		}
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", b.Height, err)
		}
		rows = b.AppendRows(rows[:0])
		for _, r := range rows {
			into.rows = append(into.rows, row{r.Key, Hit{r.Position, r.Height}})
		}
		x.offerSample(b)
	}
	return span.Blocks, nil
}

// Milestone returns a block with one of the writer's runs, which has the sequence number or comes soon after it.
// If the index knows of none below the given height, it returns that. It never waits for the index.
func (x *Index) Milestone(w state.Writer, sequence uint64, below ledger.Height) ledger.Height {
	for key := range state.MilestonesAfter(w, sequence) {
		if hits, _, ok := x.find(key, 0, noEnd, 1); ok && len(hits) > 0 {
			return min(hits[0].Height, below)
		}
	}
	return below
}
