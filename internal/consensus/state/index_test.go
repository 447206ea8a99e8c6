package state_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

func TestTheStateCommitsToTheIndexFromTheSwitch(t *testing.T) {
	l := ledgertest.NewAt(ledger.Protocol8, 1, 3, 0)
	l.AppendKeyed(40)
	if _, _, begun := l.State.Index.Covered(); begun {
		t.Fatal("it commits to the index at version 8")
	}
	follower := l.State.Clone()
	for _, s := range []*state.State{l.State, follower} {
		s.Membership = s.Membership.BeginningAt(ledger.Protocol9)
	}
	check(t, follower.Follow(l.AppendKeyed(40), nil))
	for _, s := range []*state.State{l.State, follower} {
		if from, end, _ := s.Index.Covered(); from != 40 || end != 80 {
			t.Errorf("it commits to positions %d to %d", from, end)
		}
	}
}

func TestTheRootOfTheIndexOutlivesASnapshotAndItsLooseChunks(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	var rows []stretch.Row
	for range 3 {
		rows = l.AppendKeyed(20_000).AppendRows(rows)
	}
	if !slices.IsSortedFunc(rows, stretch.Compare) || len(rows) != 60_000+60_000/state.MilestoneEvery {
		t.Fatalf("there are %d rows, or they are out of order", len(rows))
	}
	snapshot := l.Checkpoint()
	checkpoint := l.Blocks[len(l.Blocks)-1]
	loose := slices.Clone(snapshot.Chunks)
	slices.Reverse(loose)
	rebuilt := state.Rebuild(checkpoint, loose)
	if rebuilt == nil {
		t.Fatal("the snapshot cannot be rebuilt")
	}
	restored, err := rebuilt.Restore(checkpoint, l.Lineage)
	check(t, err)
	s, _ := restored.Index.At(0)
	tally := stretch.NewTally(s)
	for part := range stretch.Parts {
		tally.Set(part, slices.DeleteFunc(slices.Clone(rows), func(r stretch.Row) bool { return r.Part() != part }))
	}
	check(t, tally.Check())
}

// This is the work that comes before a vote. A block of the peak has 960 entries, here each of its own writer.
func BenchmarkNotingABlocksRows(b *testing.B) {
	entries := make([]ledger.Entry, 960)
	for i := range entries {
		entries[i] = ledgertest.Entry(1, "x")
		entries[i].Writer, entries[i].Key = fmt.Sprint("writer-", i), fmt.Sprint(i)
	}
	l := ledgertest.New(1, 3, 0)
	var block *state.Block
	for sequence := range uint64(state.MilestoneEvery) { // one writer in 16 ends at a milestone
		some := entries
		if sequence == state.MilestoneEvery-2 {
			some = entries[:len(entries)/state.MilestoneEvery]
		}
		block = l.Add(state.Controls{}, some...)
		for i := range some {
			some[i].Sequence++
		}
	}
	var rows []stretch.Row
	for b.Loop() {
		rows = block.AppendRows(rows[:0])
	}
	b.ReportMetric(float64(len(rows)), "rows")
}
