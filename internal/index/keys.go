package index

import (
	"context"
	"crypto/sha512"
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// The table of keys has a row for each entry with a key. It also has a row for each milestone: a writer's sequence
// number that is a multiple of milestoneEvery. The duplicate lookup walks down from there, and not from the writer's last run.
const (
	milestoneEvery = 16
	// A milestone has no row if its block has no entry, as when every condition in it failed.
	milestonesTried = 4
)

// readKeys is the keys' [reader]. It needs only outlines.
func (x *Index) readKeys(ctx context.Context, from ledger.Height, into *additions) ([]*ledger.Block, error) {
	span, err := x.config.Log.Outlines(ctx, from, spanBytes)
	if err != nil {
		return nil, err
	}
	entries := int(span.Blocks[len(span.Blocks)-1].End() - span.Blocks[0].First)
	into.rows = slices.Grow(into.rows, entries+2*entries/milestoneEvery)
	for _, outline := range span.Blocks {
		b := &state.Block{Block: outline, Summaries: make([]*pack.Summary, len(outline.Packs))} // state.Open would hash it again
		err := ledger.Unmarshal(b.Records, &b.Controls)
		for i := 0; i < len(b.Packs) && err == nil; i++ {
			b.Summaries[i], err = pack.SharedSummary(&b.Packs[i].Pack)
		}
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", b.Height, err)
		}
		earlier := len(into.milestones)
		into.milestones = appendMilestones(into.milestones, b)
		into.rows = append(appendKeys(into.rows, b), into.milestones[earlier:]...)
		x.offerSample(b)
	}
	return span.Blocks, nil
}

// appendKeys adds a row for each entry that has a key and a position.
func appendKeys(rows []row, b *state.Block) []row {
	next := b.First
	for i, summary := range b.Summaries {
		for index, skips := uint64(0), b.Packs[i].Skips; index < uint64(len(summary.Keys)); {
			if len(skips) > 0 && skips[0].Index == index {
				index += skips[0].Count
				skips = skips[1:]
				continue
			}
			if k := &summary.Keys[index]; k.Kind != pack.NoKey {
				rows = append(rows, row{k.Hash, Hit{next, b.Height}})
			}
			index++
			next++
		}
	}
	return rows
}

// appendMilestones adds the block's, at its last position.
func appendMilestones(rows []row, b *state.Block) []row {
	if b.End() == b.First {
		return rows
	}
	for run := range b.Runs() {
		for sequence := milestoneFrom(run.First); sequence-run.First < run.Count; sequence += milestoneEvery {
			rows = append(rows, row{milestoneKey(run.Writer, sequence), Hit{b.End() - 1, b.Height}})
		}
	}
	return rows
}

func milestoneFrom(sequence uint64) uint64 {
	return (sequence + milestoneEvery - 1) / milestoneEvery * milestoneEvery
}

type milestone struct {
	state.Writer
	sequence uint64
}

func (m *milestone) Code(c *ledger.Codec) {
	c.String(&m.Origin)
	c.String(&m.System)
	c.Fixed(m.ID.Hash[:])
	ledger.Uint64(c, &m.sequence)
}

// milestoneKey uses another hash function than keys do, so that no writer can choose a key that passes for a milestone.
func milestoneKey(w state.Writer, sequence uint64) pack.KeyHash {
	sum := sha512.Sum512(ledger.Marshal(&milestone{w, sequence}))
	return pack.KeyHash(sum[:])
}

// Milestone returns a block with one of the writer's runs, which has the sequence number or comes soon after it.
// If the index knows of none below the given height, it returns that. It never waits for the index.
func (x *Index) Milestone(w state.Writer, sequence uint64, below ledger.Height) ledger.Height {
	for i := range uint64(milestonesTried) {
		if hits, _, ok := x.find(milestoneKey(w, milestoneFrom(sequence)+i*milestoneEvery), 0, noEnd, 1); ok && len(hits) > 0 {
			return min(hits[0].Height, below)
		}
	}
	return below
}
