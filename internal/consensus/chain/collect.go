package chain

import (
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A collection is the parts of snapshots that a node has been sent. Each snapshot is named by a certified checkpoint.
//
// The log goes on while a large state is fetched, so each source sends its latest snapshot. That shares most of its chunks
// with the one before, and so the node catches up whenever its link is faster than the state changes.
type collection struct {
	highest *state.Snapshot
	older   *state.Snapshot // the last from a source that is behind, which must not displace the highest
	gains   uint64
}

// Collecting is how far a node has got with a snapshot that comes in parts.
type Collecting struct {
	Have  state.ChunkIDs // all the chunks that it has, or none if it collects no snapshot
	Gains uint64         // counts the parts that have brought it closer
}

// Collecting says what to tell a source.
func (ch *Chain) Collecting() Collecting {
	if ch.collection.highest == nil {
		return Collecting{Gains: ch.collection.gains}
	}
	return Collecting{state.IDsOf(ch.heldChunks()), ch.collection.gains}
}

func (ch *Chain) heldChunks() []state.Chunk {
	return slices.Concat(ch.snapshot.Held(), ch.collection.highest.Held(), ch.collection.older.Held())
}

// collect returns a snapshot with all the chunks of it that the node has. If that is not the whole, it keeps them.
func (ch *Chain) collect(part *state.Snapshot) *state.Snapshot {
	c := &ch.collection
	held := ch.heldChunks()
	snapshot := part.With(slices.Concat(held, part.Held()))
	if snapshot.Lacks() == 0 {
		return snapshot
	}
	gained := snapshot.Lacks() < part.With(held).Lacks()
	if c.highest == nil || snapshot.Height >= c.highest.Height {
		c.highest = snapshot
	} else {
		// A liar could send parts of ever other old snapshots, so a change of snapshot is no gain.
		gained = gained && c.older != nil && c.older.Height == snapshot.Height
		c.older = snapshot
	}
	if gained {
		c.gains++
		ch.out.Writes = append(ch.out.Writes, Write{Chunks: slices.Concat(c.highest.Held(), c.older.Held())})
	}
	return snapshot
}

// writePages has each page of keys written as it fills, so that a checkpoint finds little left to write.
func (ch *Chain) writePages() {
	if last := ch.state.Keys.LastPage(); last != ch.lastPage {
		ch.lastPage = last
		ch.out.Writes = append(ch.out.Writes, Write{Chunks: ch.state.Keys.Pages()})
	}
}

// maxMarks bounds the checkpoints that a replayable remembers.
const maxMarks = 1024

// A replayable is the stretch of the log that another node had better replay than skip. It goes back to the checkpoint before
// the last, and further while its outlines are smaller than the snapshot. A node on a thin link would otherwise
// finish each snapshot two checkpoints late, and be sent the next.
type replayable struct {
	marks []mark // oldest first
	bytes uint64 // of the outlines committed so far
}

// A mark is a checkpoint, or genesis.
type mark struct {
	height ledger.Height
	bytes  uint64
}

// from returns the lowest height from which blocks will do. After a recovery that forgot the state, there is no snapshot to prefer until the next checkpoint.
func (r *replayable) from() ledger.Height {
	if len(r.marks) == 0 {
		return 0
	}
	return r.marks[0].height
}

func (r *replayable) noteCheckpoint(snapshot *state.Snapshot) {
	var size uint64
	for i := range snapshot.Chunks {
		size += uint64(len(snapshot.Chunks[i].Data))
	}
	size -= min(size, state.ChunkBytes) // one reply carries that much, and saves many
	r.marks = append(r.marks, mark{snapshot.Height, r.bytes})
	for len(r.marks) > maxMarks || len(r.marks) > 2 && r.bytes-r.marks[0].bytes > size {
		r.marks = r.marks[1:]
	}
}
