package chart_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/kestrel/internal/chart"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A history is a log with its keys by position, and the table as it was at each length.
type history struct {
	*ledgertest.Log
	keys   []pack.KeyHash
	tables map[ledger.Position]*state.Links
}

func newHistory() *history {
	h := &history{Log: ledgertest.New(1, 3, 0), tables: map[ledger.Position]*state.Links{}}
	e := ledgertest.Entry(1, "x")
	membership := *h.State.Membership
	membership.Linkers = []state.Linker{{Name: state.LinkerName(e.Origin, e.System), PerDay: state.MaxLinks}}
	h.State.Membership = &membership
	h.tables[0] = h.State.Links
	return h
}

func (h *history) end() ledger.Position { return ledger.Position(len(h.keys)) }

// add appends one entry on each key, and reports whether they took positions. With no flags they have no condition.
func (h *history) add(flags ledger.MarkFlags, keys ...string) bool {
	var entries []ledger.Entry
	for i, key := range keys {
		e := ledgertest.Entry(uint64(i+1), "x")
		e.Writer, e.Key = fmt.Sprint("w", h.Head().Height), key
		if flags != 0 {
			e.Condition = new(ledger.Mark{Position: h.end()}.With(ledger.WholeChart | flags))
		}
		entries = append(entries, e)
	}
	if h.Add(state.Controls{}, entries...).Count == 0 {
		return false
	}
	for _, key := range keys {
		h.keys = append(h.keys, pack.HashKey(key))
	}
	h.tables[h.end()] = h.State.Links
	return true
}

func named(hashes []pack.KeyHash) (names string) {
	for _, name := range []string{"a", "b", "c", "d"} {
		if slices.Contains(hashes, pack.HashKey(name)) {
			names += name
		}
	}
	return names
}

// linkedAndParted has a-b at 1, b-c at 4, the undo of a-b at 7, and c-d at 10. An entry on a is before and after each.
func linkedAndParted() *history {
	h := newHistory()
	h.add(0, "a")
	for i, pair := range [][]string{{"a", "b"}, {"b", "c"}, {"b", "a"}, {"c", "d"}} {
		h.add([]ledger.MarkFlags{ledger.Joins, ledger.Joins, ledger.Parts, ledger.Joins}[i], pair...)
		h.add(0, "a")
	}
	return h
}

func TestEachKeyOfAChartGivesTheSameOne(t *testing.T) {
	table := linkedAndParted().State.Links
	for end, want := range map[ledger.Position]string{1: "b 0 0", 3: "ab 1 3", 7: "abc 2 6", 9: "bc 2 9", 13: "bcd 3 12"} {
		c := chart.Of(table, pack.HashKey("b"), end)
		if got := fmt.Sprint(named(c.Keys), " ", len(c.Pairs), " ", c.Changed()); got != want {
			t.Errorf("before position %d the keys, pairs and change are %q, want %q", end, got, want)
		}
		for _, key := range c.Keys {
			if other := chart.Of(table, key, end); !slices.Equal(other.Keys, c.Keys) || !slices.Equal(other.Pairs, c.Pairs) {
				t.Errorf("before position %d one key gives %v, and another %v", end, c, other)
			}
		}
	}
	if alone := chart.Of(table, pack.HashKey("a"), state.Latest); alone.Linked() || alone.Changed() != 9 {
		t.Errorf("the key that was parted has %v", alone)
	}
}

func TestAnEntryIsSharedFromALinksFirstEntryToItsUndosSecond(t *testing.T) {
	h := linkedAndParted()
	var got []string
	for position, key := range h.keys {
		got = append(got, named(chart.Sharing(h.State.Links, key, ledger.Position(position))))
	}
	if want := []string{"", "b", "a", "b", "ac", "ab", "bc", "ac", "bc", "", "bd", "bc", ""}; !slices.Equal(got, want) {
		t.Errorf("the entries are shared with %q, want %q", got, want)
	}
}

func TestAKeysChangesIncludeThoseThroughOtherKeysAndNoLaterOnes(t *testing.T) {
	var positions []ledger.Position
	for _, change := range chart.Changes(linkedAndParted().State.Links, pack.HashKey("a")) {
		positions = append(positions, change.Position)
	}
	if !slices.Equal(positions, []ledger.Position{1, 4, 7}) {
		t.Errorf("they are at %v", positions)
	}
}

func TestAChartListsEveryStandingLinkHoweverManyWereUndone(t *testing.T) {
	h := newHistory()
	h.add(ledger.Joins, "a", "b")
	for i := range chart.MaxPairs {
		h.add(ledger.Joins, "a", fmt.Sprint(i))
		h.add(ledger.Parts, "a", fmt.Sprint(i))
	}
	if c := chart.Of(h.State.Links, pack.HashKey("a"), h.end()); len(c.Pairs) > chart.MaxPairs || c.Pairs[0].Undo || c.Changed() != h.end() {
		t.Errorf("it has %d pairs, from %v, and changed at %d", len(c.Pairs), c.Pairs[0], c.Changed())
	}
}

// The table and the index each lag by any amount. The acceptors must pass the new mark exactly if they would the old.
func TestAnOldMarkMovesOnlyWhereItsWholeChartIsClear(t *testing.T) {
	h, random, names := newHistory(), rand.New(rand.NewPCG(1, 2)), []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	ends, outcomes := []ledger.Position{0}, map[string]int{}
	for range 2000 {
		flags, a, b := []ledger.MarkFlags{0, 0, ledger.Joins, ledger.Parts, ledger.Parts}[random.IntN(5)], names[random.IntN(4)], names[random.IntN(8)]
		if flags == 0 && h.add(0, b) || flags != 0 && a != b && (flags == ledger.Parts || random.IntN(8) == 0) && h.add(flags, a, b) {
			ends = append(ends, h.end())
		}
		recent := func() ledger.Position { return ends[max(0, len(ends)-1-random.IntN(5))] }
		key, since, tableEnd, indexEnd := pack.HashKey(b), recent(), recent(), recent()
		one := func(key pack.KeyHash, since ledger.Mark) (ledger.Position, bool) {
			if i := slices.Index(h.keys[since.Position:max(indexEnd, since.Position)], key); i >= 0 {
				return since.Position + ledger.Position(i), true
			}
			return max(indexEnd, since.Position), false
		}
		seen := chart.Of(h.State.Links, key, since)
		moved, lost := chart.Advance(h.tables[tableEnd], ledger.Mark{Position: tableEnd}, one, key, ledger.Mark{Position: since}.With(ledger.WholeChart))
		changed := func(c chart.Chart, from ledger.Position) bool {
			return slices.ContainsFunc(h.keys[from:], func(k pack.KeyHash) bool { return slices.Contains(c.Keys, k) })
		}
		if fails := lost || changed(chart.Of(h.State.Links, key, h.end()), moved); moved < since || fails != changed(seen, since) {
			t.Fatalf("with a table to %d and an index to %d, the mark %d of %s became %d, lost %v", tableEnd, indexEnd, since, b, moved, lost)
		}
		outcomes[fmt.Sprint(seen.Linked(), lost, moved > since)]++
	}
	if len(outcomes) != 8 {
		t.Errorf("some cases never came: %v", outcomes)
	}
}
