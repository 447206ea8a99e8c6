package state_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

func keyed(key string) pack.Key { return pack.Key{Kind: pack.Keyed, Hash: pack.HashKey(key)} }

func since(key string, position ledger.Position) pack.Key {
	return pack.Key{Kind: pack.Conditional, Hash: pack.HashKey(key), Mark: ledger.Mark{Position: position}}
}

// order lists one entry of a writer that is never out of turn, and returns why it was skipped.
func (t *table) order(k pack.Key) string {
	w := writer("north", "a")
	session, _ := t.Lookup(w)
	for _, skip := range t.list(w, session.Next, 1, k) {
		return fmt.Sprint(skip.Reason, " ", skip.Detail)
	}
	return ""
}

func TestConditions(t *testing.T) {
	table, otherEra, lost := newTable(), since("p", 0), since("q", 1)
	otherEra.Mark.Era, lost.Kind = 1, pack.Lost
	for i, c := range []struct {
		key  pack.Key
		want string
	}{
		{since("p", 0), ""}, // position 0
		{since("p", 0), "conflict 0"},
		{keyed("q"), ""},    // 1
		{since("p", 1), ""}, // 2
		{since("p", 1), "conflict 2"},
		{since("p", 2), "conflict 2"},
		{since("p", 4), "bad mark 0"},
		{otherEra, "bad mark 0"},
		{lost, "conflict 1"},
		{since("p", 3), ""}, // the refused entries left no trace of the key
	} {
		if got := table.order(c.key); got != c.want {
			t.Errorf("entry %d: got %q, want %q", i, got, c.want)
		}
	}
	if session, _ := table.Lookup(writer("north", "a")); session.Next != 11 {
		t.Errorf("refused entries did not use up their sequence numbers: the next is %d", session.Next)
	}
}

func TestOneOfTwoRacingEntriesInOnePackWins(t *testing.T) {
	skips := newTable().list(writer("north", "a"), 1, 3, keyed("q"), since("p", 0), since("p", 0))
	if !slices.Equal(skips, ledger.Skips{{Index: 2, Count: 1, Reason: ledger.Conflict, Detail: 1}}) {
		t.Errorf("skipped %v", skips)
	}
}

func TestTheWindowOfKeysSlidesAndSurvivesASnapshot(t *testing.T) {
	original, filler := newTable(), slices.Repeat([]pack.Key{keyed("filler")}, ledger.MaxPackEntries)
	fill := func(packs int) {
		for range packs {
			session, _ := original.Lookup(writer("north", "b"))
			original.list(writer("north", "b"), session.Next, ledger.MaxPackEntries, filler...)
		}
	}
	original.order(keyed("old"))
	fill(20)
	recent := original.next.First
	original.order(keyed("recent"))
	fill(1_200_000 / ledger.MaxPackEntries)

	var sent state.Snapshot
	check(t, ledger.Unmarshal(ledger.Marshal(original.Snapshot(1)), &sent))
	checkpoint := &state.Block{Block: new(ledger.Block), Controls: state.Controls{Checkpoint: new(original.Snapshot(1).Hash())}}
	checkpoint.Height = 1
	restored, err := sent.Restore(checkpoint, nil)
	check(t, err)
	for _, table := range []*table{{original.Clone(), original.next}, {restored, original.next}, original} {
		got := []string{table.order(since("old", 0)), table.order(since("recent", recent)), table.order(since("recent", recent+1))}
		if !strings.HasPrefix(got[0], "too old") || got[1] != fmt.Sprint("conflict ", recent) || got[2] != "" {
			t.Errorf("got %q", got)
		}
	}
	if sent.Chunks[3].Hash[0]++; sent.Hash() == *checkpoint.Checkpoint {
		t.Error("the snapshot's hash does not cover its chunks")
	}
}

func TestAPackIsListedAtMostOnceAndOnlyInItsTime(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	overtaken, listed, next := l.Pack(entry("a", 1)), l.Pack(entry("b", 1)), l.Pack(entry("c", 1))
	l.List(state.Controls{}, listed)
	for name, c := range map[string]struct {
		alter func(*ledger.PackHeader)
		want  error
	}{
		"next":      {func(*ledger.PackHeader) {}, nil},
		"listed":    {func(h *ledger.PackHeader) { *h = listed.PackHeader }, state.ErrPackExpired},
		"overtaken": {func(h *ledger.PackHeader) { *h = overtaken.PackHeader }, state.ErrPackExpired},
		"other run": {func(h *ledger.PackHeader) { h.Run, h.Number = 2, 1 }, nil},
		"late":      {func(h *ledger.PackHeader) { h.Last = 2 }, state.ErrPackExpired},
		"ahead":     {func(h *ledger.PackHeader) { h.Last = 4 + ledger.PackWindow }, state.ErrAhead},
		"other era": {func(h *ledger.PackHeader) { h.Era++ }, state.ErrAhead},
	} {
		h := next.PackHeader
		c.alter(&h)
		if err := l.State.CanList(&h, 3); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for l.Head().Height < 600 {
		if l.Append(); l.State.CanList(&listed.PackHeader, l.Head().Height+1) == nil {
			t.Fatalf("the pack could be listed again after block %d", l.Head().Height)
		}
	}
	if l.State.Packers.Listed(&listed.PackHeader) != 0 {
		t.Error("the run is never forgotten")
	}
}

func TestAKeyWithEndlessRunsCannotGrowTheStateOrRepeatAPack(t *testing.T) {
	s, b := newTable().State, &state.Block{Block: new(ledger.Block)}
	listed := 0
	for range 2 {
		for run := range uint64(2000) {
			p := &ledger.Pack{PackHeader: ledger.PackHeader{Run: run, Number: 1, Last: ledger.Height(1 + run)}}
			if s.List(b, p, new(pack.Summary)) == nil {
				listed++
			}
		}
	}
	if size := ledger.Size(s.Packers); listed != 2000 || size > 8<<10 {
		t.Errorf("%d packs were listed, and take %d bytes", listed, size)
	}
}

func TestVotersWorkOutTheSkipsAgain(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	winner, loser := entry("a", 1), entry("a", 2)
	winner.Key, loser.Key, loser.Condition = "p", "p", &ledger.Mark{}
	before := l.State.Clone()
	b := l.Add(state.Controls{}, winner, winner, loser)
	check(t, before.Clone().Apply(b))
	for name, alter := range map[string]func(*state.Block){
		"a resend is taken": func(b *state.Block) { b.Packs[0].Skips = b.Packs[0].Skips[1:] },
		"a loser is taken":  func(b *state.Block) { b.Packs[0].Skips = b.Packs[0].Skips[:1] },
		"a winner is refused": func(b *state.Block) {
			b.Packs[0].Skips = append(ledger.Skips{{Count: 1, Reason: ledger.Conflict}}, b.Packs[0].Skips...)
		},
		"a run points elsewhere": func(b *state.Block) { b.Previous = []ledger.Height{1, 0} },
	} {
		altered := *b
		altered.Block = b.Outline()
		if alter(&altered); before.Clone().Apply(&altered) == nil {
			t.Errorf("%s, and the block applies", name)
		}
	}
}

func TestRunsLeadBackToWhereEachNumberWasUsed(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Add(state.Controls{}, entry("a", 1), entry("a", 2))
	l.Append()
	b := l.Add(state.Controls{}, entry("b", 5), entry("a", 1), entry("a", 2), entry("a", 3), entry("a", 3), entry("b", 1), entry("a", 4))
	a := state.WriterOf(new(entry("a", 1)))
	want := []state.Run{{Writer: a, First: 3, Count: 1, Index: 4, Previous: 2}, {Writer: a, First: 4, Count: 1, Index: 6, Previous: 4}}
	if got := b.RunsOf(a); !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestALinkOutlivesASnapshot(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	var entries []ledger.Entry
	for i := range 2000 { // enough for some rows to be settled
		entries = append(entries, entry(fmt.Sprint(i), 1))
	}
	l.Add(state.Controls{}, entries...)
	restored := throughSnapshot(t, l.State)
	for _, e := range entries {
		session, err := restored.Sessions.Lookup(state.WriterOf(&e))
		if want := ledger.WriterLink(0).Add(ledger.LeafHash(ledger.Marshal(&e))); err != nil || session.Link != want {
			t.Fatalf("writer %s has the link %v, want %v: %v", e.Writer, session.Link, want, err)
		}
	}
}
