package state_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A table is a session table under a log of one run to a block.
type table struct {
	*state.Sessions
	next ledger.Header
}

func newTable() *table { return &table{&state.Sessions{}, ledger.Header{Height: 1}} }

// write admits the writer's next entries, as a leader would.
func (t *table) write(w state.Writer, count uint64) error {
	session, err := t.Lookup(w)
	if err == nil {
		err = t.Admit(state.Run{Writer: w, First: session.Next, Count: count, Previous: session.Last}, &t.next)
	}
	if err == nil {
		t.next.Height, t.next.First = t.next.Height+1, t.next.First+ledger.Position(count)
	}
	return err
}

func (t *table) dated() state.Writer {
	return state.Writer{Origin: "north", ID: fmt.Sprintf("w@%d", t.next.First)}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyTheNextRunIsAdmitted(t *testing.T) {
	table, w := newTable(), state.Writer{Origin: "north", ID: "ward"}
	check(t, table.write(w, 3))
	before := ledger.Marshal(table.Sessions)
	for name, run := range map[string]state.Run{
		"resend":              {Writer: w, First: 3, Count: 2, Previous: 1},
		"gap":                 {Writer: w, First: 5, Count: 1, Previous: 1},
		"wrong previous":      {Writer: w, First: 4, Count: 1},
		"late start":          {Writer: state.Writer{Origin: "south", ID: "ward"}, First: 4, Count: 1},
		"dated in the future": {Writer: state.Writer{Origin: "south", ID: "ward@4"}, First: 1, Count: 1},
	} {
		if table.Admit(run, &table.next) == nil || !bytes.Equal(before, ledger.Marshal(table.Sessions)) {
			t.Errorf("%s: admitted, or the table changed", name)
		}
	}
	check(t, table.write(w, 2))
	if got, _ := table.Lookup(w); got != (state.Session{Next: 6, Last: 2}) {
		t.Errorf("the session is %+v", got)
	}
}

func TestWriterDates(t *testing.T) {
	for id, want := range map[string]int{"a@17": 17, "a@b@0": 0, "a": -1, "a@": -1, "a@-1": -1, "a@1x": -1, "a@18446744073709551616": -1} {
		if date, dated := (state.Writer{ID: id}).Date(); dated != (want >= 0) || int(date) != max(want, 0) {
			t.Errorf("%q: got %d, %v", id, date, dated)
		}
	}
}

func TestExpiredWriterIsNeverTakenForANewOne(t *testing.T) {
	table, rng := newTable(), rand.New(rand.NewPCG(1, 1))
	busy := table.dated()
	writers, next := []state.Writer{busy}, map[state.Writer]uint64{busy: 1}
	write := func(w state.Writer) error {
		err := table.write(w, 2)
		if err == nil {
			next[w] = max(next[w], 1) + 2
		}
		return err
	}
	for i := range 3 * state.MaxSessions {
		if i%100 == 0 {
			check(t, write(busy))
		}
		w := table.dated()
		writers = append(writers, w)
		check(t, write(w)) // a writer dated now is never refused
		if err := write(writers[rng.IntN(len(writers))]); !errors.Is(err, state.ErrExpired) {
			check(t, err)
		}
	}
	kept := 0
	for _, w := range writers {
		if session, err := table.Lookup(w); err == nil && session.Next == next[w] {
			kept++
		} else if !errors.Is(err, state.ErrExpired) {
			t.Fatalf("%v is at %d, and the table says %+v, %v", w, next[w], session, err)
		}
	}
	if kept > state.MaxSessions || kept < state.MaxSessions*7/8 {
		t.Errorf("the table keeps %d writers", kept)
	}
}

func TestExpiryStaysWithinOneOriginAndKindOfID(t *testing.T) {
	table := newTable()
	undated := func(origin string, i int) state.Writer { return state.Writer{Origin: origin, ID: fmt.Sprint(i)} }
	dated, neighbour := table.dated(), undated("south", 0)
	check(t, errors.Join(table.write(dated, 1), table.write(neighbour, 1)))
	for i := range state.MaxSessions + 1 {
		check(t, table.write(undated("north", i), 1))
	}
	// With no date, a new writer cannot be told from a forgotten one.
	for _, w := range []state.Writer{undated("north", 0), undated("north", -1)} {
		if _, err := table.Lookup(w); !errors.Is(err, state.ErrExpired) {
			t.Errorf("%v: got %v", w, err)
		}
	}
	for _, w := range []state.Writer{dated, neighbour, undated("south", 1), undated("north", state.MaxSessions), table.dated()} {
		check(t, table.write(w, 1))
	}
}

// A node that starts from a snapshot must expire the same writers as one that replayed the log.
func TestCopiesOfTheTableStayEqualThroughExpiry(t *testing.T) {
	original := newTable()
	fill := func(table *table, n int) {
		for range n {
			check(t, table.write(table.dated(), 1))
			table.next.Height -= ledger.Height(min(table.next.First%7, 1)) // several to a block, so that ages tie
		}
	}
	fill(original, state.MaxSessions+10)
	encoded := ledger.Marshal(original.Sessions)
	cloned, restored := &table{original.Clone(), original.next}, &table{new(state.Sessions), original.next}
	check(t, ledger.Unmarshal(encoded, restored.Sessions))
	fill(cloned, state.MaxSessions/4)
	if !bytes.Equal(ledger.Marshal(original.Sessions), encoded) {
		t.Fatal("changing the clone changed the original")
	}
	for _, other := range []*table{original, restored} {
		if fill(other, state.MaxSessions/4); !bytes.Equal(ledger.Marshal(other.Sessions), ledger.Marshal(cloned.Sessions)) {
			t.Error("the tables differ")
		}
	}
}
