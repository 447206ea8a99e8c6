package state_test

import (
	"bytes"
	"fmt"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func entry(writer string, sequence uint64) ledger.Entry {
	return ledger.Entry{Origin: "north", System: "ward", Writer: writer, Sequence: sequence, Payload: []byte("order")}
}

// sampleLog has most kinds of control record in block 2, and a checkpoint at block 3.
func sampleLog(protocol ledger.Protocol) (*ledgertest.Log, *state.Snapshot) {
	l := ledgertest.NewAt(protocol, 1, 3, 2)
	c := clerk{Log: l}
	ready := l.Group(0, 2, 3)
	l.Add(state.Controls{
		Barriers: []state.Barrier{{Gateway: l.Seat(1), Root: ledger.Hash{7}}},
		Changes: []state.Change{
			c.admission("n6", nil), l.Witnessed(state.Deed{Kind: state.Heal, Node: c.key("n2"), Spare: c.key("n4")}),
			l.Request(l.Operator, ledger.Cancelling("n5")), l.Succession(ready, ready...),
		},
	}, entry("a", 1), entry("a", 2), entry("b@0", 1), entry("a", 3))
	snapshot := l.Checkpoint()
	l.Add(state.Controls{}, entry("b@0", 2))
	return l, snapshot
}

func TestSnapshotStandsInForHistory(t *testing.T) {
	l, snapshot := sampleLog(ledger.LatestProtocol)
	var sent state.Snapshot
	check(t, ledger.Unmarshal(ledger.Marshal(snapshot), &sent))
	restored, err := sent.Restore(l.Block(3), l.Lineage)
	check(t, err)
	replayed := state.New(l.Lineage)
	for s, blocks := range map[*state.State][]*state.Block{restored: l.Blocks[2:], replayed: l.Blocks} {
		for _, b := range blocks {
			var received state.Block
			check(t, ledger.Unmarshal(ledger.Marshal(b), &received))
			check(t, s.Apply(&received))
		}
		if !bytes.Equal(ledger.Marshal(s), ledger.Marshal(l.State)) || sketch(s.Membership) != "PlPPss" {
			t.Errorf("the state after %d blocks differs: its membership is %s", len(blocks), sketch(s.Membership))
		}
	}
}

func TestSnapshotNeedsItsOwnCheckpoint(t *testing.T) {
	l, good := sampleLog(ledger.LatestProtocol)
	for name, s := range map[string]*state.Snapshot{
		"other height": {Height: 4, Chunks: good.Chunks, Head: good.Head}, "other state": l.State.Snapshot(3), "cut": {Height: 3, Chunks: []state.Chunk{state.NewChunk(good.Chunks[0].Data[1:])}, Head: 1},
		"only named": good.With(nil),
	} {
		for _, b := range l.Blocks {
			if _, err := s.Restore(b, l.Lineage); err == nil {
				t.Errorf("%s: restored at block %d", name, b.Height)
			}
		}
	}
}

// Nodes of different versions must agree on these bytes, or they reject each other's checkpoints.
func TestEncodingsArePinned(t *testing.T) {
	l, snapshot := sampleLog(ledger.FirstProtocol)
	if got := fmt.Sprint(l.Block(2).Control, " ", snapshot.Hash()); got != "e4c5c087964f aecc3ff16481" {
		t.Errorf("the control records and the snapshot hash to %s", got)
	}
}

func TestBlockCannotBeAppliedTwice(t *testing.T) {
	l, _ := sampleLog(ledger.LatestProtocol)
	if l.State.Clone().Apply(l.Block(4)) == nil {
		t.Error("entries were applied twice")
	}
	if l.State.Clone().Apply(&state.Block{Block: l.Block(2).Block, Summaries: l.Block(2).Summaries, Controls: state.Controls{Changes: l.Block(2).Changes}}) == nil {
		t.Error("changes were applied twice")
	}
}

// FuzzDecoders takes the same bytes as each thing that a peer can send, and uses what decodes.
func FuzzDecoders(f *testing.F) {
	l, _ := sampleLog(ledger.LatestProtocol)
	for _, v := range []ledger.Coder{l.Block(2), &l.Block(2).Controls, l.State} {
		f.Add(ledger.Marshal(v))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		block := state.Block{Block: l.Block(2).Block, Summaries: l.Block(2).Summaries}
		for _, v := range []ledger.Coder{new(state.Block), new(state.State), &block.Controls} {
			if ledger.Unmarshal(data, v) != nil {
				continue
			}
			if _, isState := v.(*state.State); !isState && !bytes.Equal(ledger.Marshal(v), data) { // a state is checked by its hash
				t.Errorf("%T has two encodings", v)
			}
			if v == &block.Controls {
				_ = state.New(l.Lineage).Apply(&block)
			}
		}
	})
}
