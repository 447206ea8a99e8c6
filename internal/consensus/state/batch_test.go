package state_test

import (
	"bytes"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/pack"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func blanks(origin, writer string, count, payloadBytes int) state.Appends {
	a := state.Appends{Writer: state.Writer{Origin: origin, ID: writer}, First: 1}
	for sequence := range uint64(count) {
		a.Entries = append(a.Entries, ledger.Marshal(&ledger.Entry{Origin: origin, Writer: writer, Sequence: sequence + 1, Payload: make([]byte, payloadBytes)}))
	}
	return a
}

func TestEachOriginHasItsOwnPackAndABlockKeepsThemOnlyIfWhole(t *testing.T) {
	sent := &state.Batch{Appends: []state.Appends{blanks("north", "a", 2, 1000), blanks("north", "b", 1, 1000), blanks("south", "a", 2, 1000)}}
	frame, got := ledger.Marshal(sent), new(state.Batch)
	if err := ledger.Unmarshal(frame, got); err != nil || len(frame) > 1000 || got.Bytes() < 5000 {
		t.Fatalf("a frame of %d bytes counts as %d: %v", len(frame), got.Bytes(), err)
	}
	packs := state.PacksOf([]*state.Batch{got}, 5)
	if len(packs) != 2 {
		t.Fatalf("two origins are in %d packs", len(packs))
	}
	if south, err := pack.Open(packs[1:], state.MaxBatchBytes); err != nil || !slices.EqualFunc(south, sent.Appends[2].Entries, bytes.Equal) {
		t.Errorf("the second pack is not the second origin's entries: %v", err)
	}
	if state.PacksOf([]*state.Batch{got}, 4) != nil {
		t.Error("a block that skips an entry would be stored with it")
	}
}

func TestBatchMayNotUnpackBeyondItsBound(t *testing.T) {
	const half = state.MaxBatchBytes / ledger.MaxPayloadBytes / 2
	bomb := &state.Batch{Appends: []state.Appends{blanks("north", "a", half, ledger.MaxPayloadBytes), blanks("south", "a", half, ledger.MaxPayloadBytes)}}
	if frame := ledger.Marshal(bomb); ledger.Unmarshal(frame, new(state.Batch)) == nil {
		t.Errorf("%d bytes were unpacked to %d", len(frame), bomb.Bytes())
	}
}

func TestBatchMustAccountForEveryPackedEntry(t *testing.T) {
	for _, count := range []int{1, 3} {
		b := &state.Batch{Appends: []state.Appends{blanks("north", "a", 2, 10)}}
		ledger.Marshal(b) // which packs the two
		if b.Appends[0] = blanks("north", "a", count, 10); ledger.Unmarshal(ledger.Marshal(b), new(state.Batch)) == nil {
			t.Errorf("two entries passed for %d", count)
		}
	}
}
