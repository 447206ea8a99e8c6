package chain

import (
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

const pageKeys = 1 << 15

// pagedLog returns a log whose snapshots have only a head and pages of keys, since it does not commit to its index.
func pagedLog() *ledgertest.Log { return ledgertest.NewAt(ledger.Protocol8, 1, 3, 0) }

// addPages fills pages of keys, and returns the snapshot of a checkpoint after them.
func addPages(l *ledgertest.Log, pages int) *state.Snapshot {
	for range pages {
		l.AppendKeyed(pageKeys)
	}
	return l.Checkpoint()
}

// fetch gives the node one more chunk of a snapshot, as a source would, and returns what was sent.
func (n *node) fetch(snapshot *state.Snapshot) []state.Chunk {
	var part state.Snapshot
	n.must(ledger.Unmarshal(ledger.Marshal(snapshot.Part(n.Collecting().Have, 1)), &part))
	n.must(n.Take(&part, []*state.Block{n.log.Block(part.Height)}, new(n.log.Certificate(part.Height))))
	return part.Held()
}

func TestANodeIsSentOnlyTheChunksThatItLacks(t *testing.T) {
	l := pagedLog()
	addPages(l, 2)
	n := newNode(t, l)
	first := addPages(l, 2)
	sent := slices.Concat(n.fetch(first), n.fetch(first))
	second := addPages(l, 1)
	for n.Height() < second.Height && len(sent) < 10 {
		sent = append(sent, n.fetch(second)...)
	}
	n.wantAt(l)
	if want := 2 + 3; len(sent) != want || len(n.Collecting().Have) > 0 {
		t.Errorf("it was sent %d chunks for two heads and three pages, and names %d more", len(sent), len(n.Collecting().Have))
	}
}

func TestOldSnapshotsNeitherUndoNorPassForProgress(t *testing.T) {
	l := pagedLog()
	n := newNode(t, l)
	oldest, older, newest := addPages(l, 2), l.Checkpoint(), addPages(l, 1)
	n.fetch(newest)
	before := n.Collecting().Gains
	for _, old := range []*state.Snapshot{oldest, older, oldest} {
		n.must(n.Take(old.Part(nil, 1), []*state.Block{l.Block(old.Height)}, new(l.Certificate(old.Height))))
	}
	if n.Collecting().Gains != before {
		t.Error("a source that changes its snapshot each time seems to help")
	}
	for range 3 {
		n.fetch(newest)
	}
	n.wantAt(l)
}

func TestOnlyTheChunksOfACheckpointAreKept(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	padded := addPages(l, 1).With(nil)
	padded.Chunks = append(padded.Chunks, state.NewChunk([]byte("padding")))
	n.mustRefuse(n.take(padded, l, padded.Height), "checkpoint names")
	if len(n.Collecting().Have) > 0 {
		t.Error("it keeps the padding")
	}
}

func TestAPageOfKeysIsOfferedToTheDiskAsItFills(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	for i, want := range []int{0, 1, 0, 2} {
		n.drain()
		n.must(n.take(nil, l, l.AppendKeyed(pageKeys/2).Height))
		writes := n.drain().Writes
		if got := len(writes[len(writes)-1].Chunks); got != want {
			t.Errorf("after %d half pages it offers %d, want %d", i+1, got, want)
		}
	}
}

func TestBlocksAreSentWhileTheyAreSmallerThanTheSnapshot(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	checkpoints := func() (first ledger.Height) {
		first = l.Checkpoint().Height
		for range 3 {
			l.Append("order")
			l.Checkpoint()
		}
		for n.Height() < l.Head().Height {
			next := n.Height() + 1
			n.must(n.Take(nil, l.Blocks[next-1:next], new(l.Certificate(next))))
		}
		return first
	}
	if first := checkpoints(); !n.FarBehind(first) {
		t.Error("it would send three checkpoints of blocks in place of a tiny snapshot")
	}
	for range 16 {
		l.AppendKeyed(8000)
	}
	first := checkpoints()
	if n.FarBehind(first) {
		t.Error("it would send a snapshot of megabytes in place of a few small blocks")
	}
	if !n.FarBehind(2) {
		t.Error("it would send the whole log in place of the snapshot")
	}
}
