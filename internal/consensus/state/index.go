package state

import (
	"crypto/sha512"
	"errors"
	"iter"
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// From protocol version 9 the state commits to the rows of the index of keys, beginning with the block that makes the switch.

// MilestoneEvery says which of a writer's sequence numbers are milestones: its multiples.
// The duplicate lookup walks down from a milestone, and not from the writer's last run.
const MilestoneEvery = 16

// AppendRows appends the block's rows of the index, in the order of [stretch.Compare].
// Each entry with a key and a position has a row. So has each milestone, at the block's last position, unless the block has none.
func (b *Block) AppendRows(rows []stretch.Row) []stretch.Row {
	next := b.First
	for i, summary := range b.Summaries {
		for index, skips := uint64(0), b.Packs[i].Skips; index < uint64(len(summary.Keys)); {
			if len(skips) > 0 && skips[0].Index == index {
				index += skips[0].Count
				skips = skips[1:]
				continue
			}
			if k := &summary.Keys[index]; k.Kind != pack.NoKey {
				rows = append(rows, stretch.Row{Key: k.Hash, Position: next, Height: b.Height})
			}
			index++
			next++
		}
	}
	if next == b.First {
		return rows
	}
	last := len(rows)
	if last > 0 && rows[last-1].Position == b.End()-1 {
		last--
	}
	for run := range b.Runs() {
		for sequence := MilestoneFrom(run.First); sequence-run.First < run.Count; sequence += MilestoneEvery {
			rows = append(rows, stretch.Row{Key: MilestoneKey(run.Writer, sequence), Position: b.End() - 1, Height: b.Height})
		}
	}
	slices.SortFunc(rows[last:], stretch.Compare)
	return rows
}

// MilestoneFrom returns the first milestone at or after a sequence number.
func MilestoneFrom(sequence uint64) uint64 {
	return (sequence + MilestoneEvery - 1) / MilestoneEvery * MilestoneEvery
}

// MilestonesAfter yields the keys of the first few milestones at or after a sequence number. One may have no row, as when its condition failed.
func MilestonesAfter(w Writer, sequence uint64) iter.Seq[pack.KeyHash] {
	const tried = 4
	return func(yield func(pack.KeyHash) bool) {
		for i := range uint64(tried) {
			if !yield(MilestoneKey(w, MilestoneFrom(sequence)+i*MilestoneEvery)) {
				return
			}
		}
	}
}

type milestone struct {
	Writer
	sequence uint64
}

func (m *milestone) Code(c *ledger.Codec) {
	c.String(&m.Origin)
	c.String(&m.System)
	c.Fixed(m.ID.Hash[:])
	ledger.Uint64(c, &m.sequence)
}

// MilestoneKey uses another hash function than keys do, so that no writer can choose a key that passes for a milestone.
func MilestoneKey(w Writer, sequence uint64) pack.KeyHash {
	sum := sha512.Sum512(ledger.Marshal(&milestone{w, sequence}))
	return pack.KeyHash(sum[:])
}

func (s *State) addToIndex(b *Block) {
	if b.Protocol >= ledger.Protocol9 {
		s.Index.Add(&b.Header, b.AppendRows)
	}
}

// beginsIndex reports whether a block is the first that the state commits to.
func (s *State) beginsIndex(b *Block) bool {
	_, _, begun := s.Index.Covered()
	return !begun && b.Protocol >= ledger.Protocol9
}

// indexChunks returns the commitment's chunks. Until restoreIndex, those of a decoded state have no data.
func (s *State) indexChunks() (chunks []Chunk) {
	for _, c := range s.Index.Chunks() {
		chunks = append(chunks, Chunk(c))
	}
	return chunks
}

// restoreIndex takes the commitment's chunks from the front of a snapshot's, and returns the others.
func (s *State) restoreIndex(chunks []Chunk) ([]Chunk, error) {
	own := s.Index.Chunks()
	if len(chunks) < len(own) {
		return nil, errors.New("the snapshot lacks the index's roots")
	}
	for i := range own {
		own[i] = stretch.Chunk(chunks[i])
	}
	return chunks[len(own):], s.Index.Restore(own)
}
