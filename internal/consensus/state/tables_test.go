package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestFollowingComesToTheSameStateAsApplying(t *testing.T) {
	l, random := ledgertest.New(1, 3, 0), rand.New(rand.NewPCG(1, 2))
	follower, next := l.State.Clone(), map[string]uint64{}
	for range 300 {
		var entries []ledger.Entry
		for range 5 {
			writer := fmt.Sprint("w", random.IntN(8))
			next[writer]++
			e := ledgertest.Entry(next[writer]-uint64(random.IntN(8)/7), "5 mg") // now and then a resend, and so a gap
			e.Sequence = max(e.Sequence, 1)
			e.Writer = fmt.Sprint(writer, ".", l.Head().Height/20)
			e.Key = fmt.Sprint("patient ", random.IntN(4))
			if random.IntN(3) == 0 {
				e.Condition = &ledger.Mark{Position: new(l.Head()).End()}
			}
			entries = append(entries, e)
		}
		b := l.Add(state.Controls{}, entries...)
		if b.Height%20 == 0 {
			clear(next)
		}
		var tables *state.Tables
		if random.IntN(10) == 0 {
			tables = l.State.CopyTables()
		}
		if err := follower.Follow(b, tables); err != nil {
			t.Fatal(err)
		}
		if random.IntN(10) == 0 && follower.Snapshot(0).Hash() != l.State.Snapshot(0).Hash() {
			t.Fatalf("the states differ after block %d", b.Height)
		}
	}
}
