package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	joining = ledger.WholeChart | ledger.Joins
	parting = ledger.WholeChart | ledger.Parts
)

// A registrar appends entries of one system, each time under a new writer.
type registrar struct{ clerk }

func newRegistrar(t *testing.T, perDay uint64) registrar {
	r := registrar{newClerk(t, 3, 0)}
	r.allow(perDay)
	return r
}

func (r registrar) allow(perDay uint64) {
	e := ledgertest.Entry(1, "x")
	r.agree(ledger.AllowingLinks(state.LinkerName(e.Origin, e.System), perDay))
}

func (r registrar) end() ledger.Position { return new(r.Head()).End() }

func (r registrar) entries(flags ledger.MarkFlags, since ledger.Position, keys ...string) (entries []ledger.Entry) {
	for i, key := range keys {
		e := ledgertest.Entry(uint64(i+1), "x")
		e.Writer, e.Key, e.Condition = fmt.Sprint("w", r.Head().Height), key, new(ledger.Mark{Position: since}.With(flags))
		entries = append(entries, e)
	}
	return entries
}

func (r registrar) add(entries ...ledger.Entry) string {
	for _, skip := range r.Add(state.Controls{}, entries...).Packs[0].Skips {
		return fmt.Sprint(skip.Count, " ", skip.Reason, " ", skip.Detail)
	}
	return ""
}

func (r registrar) want(want string, flags ledger.MarkFlags, keys ...string) {
	r.t.Helper()
	if got := r.add(r.entries(flags, r.end(), keys...)...); got != want {
		r.t.Errorf("%v with flags %x: got %q, want %q", keys, flags, got, want)
	}
}

func bad(count int, fault ledger.MarkFault) string { return fmt.Sprint(count, " bad mark ", fault) }

func TestALinkTakesAnAllowedSystemAndAPair(t *testing.T) {
	r := registrar{newClerk(t, 3, 0)}
	r.want(bad(2, ledger.NoLinker), joining, "a", "b")
	r.say(r.operatorOf("x"), ledger.AllowingLinks("north/mpi", 5))
	if asks := r.membership().LinkerAsks(); len(asks) != 1 || asks[0].Linker != (state.Linker{Name: "north/mpi", PerDay: 5}) || len(r.membership().Linkers) > 0 {
		t.Errorf("one hospital's ask gave %v, and the linkers %v", asks, r.membership().Linkers)
	}
	r.allow(2)
	r.want(bad(1, ledger.NoPair), joining, "a")
	r.want(bad(3, ledger.NoPair), joining, "a", "b", "c")
	r.want(bad(2, ledger.NoPair), ledger.Joins, "a", "b")
	r.want(bad(2, ledger.NoPair), joining|parting, "a", "b")
	r.want(bad(2, ledger.OneChart), joining, "a", "a")
	r.want(bad(2, ledger.NoSuchLink), parting, "a", "b")

	split := r.entries(joining, r.end(), "a", "b", "c", "d")
	r.add(split[0])
	if got := r.add(split[1:3]...); got != bad(2, ledger.NoPair) {
		t.Errorf("the halves of two pairs gave %q", got)
	}

	r.want("", joining, "a", "b")
	r.want("", joining, "b", "c")
	r.want(bad(2, ledger.OneChart), joining, "c", "a")
	r.want(bad(2, ledger.LinksUsedUp), joining, "c", "d")
	r.want(bad(2, ledger.NoSuchLink), parting, "a", "c")
	r.want("", parting, "b", "a")
	r.allow(0)
	r.want(bad(2, ledger.NoLinker), parting, "b", "c")
	r.allow(100)
	for _, key := range []string{"d", "e", "f", "g", "h", "i"} {
		r.want("", joining, "c", key)
	}
	r.want(bad(2, ledger.ChartTooLarge), joining, "a", "i")
}

func TestAPairsLastRecordDecidesWhereEarlierOnesAreLost(t *testing.T) {
	r := newRegistrar(t, 10)
	recovered := r.State.Clone()
	for i, step := range []struct {
		flags ledger.MarkFlags
		lost  bool
		keys  int
	}{{joining, true, 1}, {parting, false, 1}, {joining, false, 2}, {parting, true, 2}, {joining, false, 2}, {parting, false, 1}} {
		r.want("", step.flags, "a", "b")
		if !step.lost {
			recovered.Overlook(r.Block(r.Head().Height))
		}
		if got := recovered.Links.Chart(nil, pack.HashKey("a"), state.Latest); len(got) != step.keys {
			t.Errorf("after step %d the chart has %d keys", i, len(got))
		}
	}
}

func TestALogBelowNineTakesNoFlag(t *testing.T) {
	r := registrar{clerk{ledgertest.NewAt(ledger.Protocol8, 1, 3, 0), t}}
	r.want(bad(2, ledger.OutsideTheLog), joining, "a", "b")
	r.want(bad(1, ledger.OutsideTheLog), joining, "a")
	r.want(bad(1, ledger.OutsideTheLog), ledger.WholeChart, "a")
	if r.try(r.Request(r.operatorOf("x"), ledger.AllowingLinks("north/mpi", 5))) == nil {
		t.Error("it took a linker")
	}
}

// The model keeps the links that stand as a set, and each entry's key. An order lands exactly if it has seen its whole chart.
func TestConditionsFollowLinksAsAModelDoes(t *testing.T) {
	r, random := newRegistrar(t, 1000), rand.New(rand.NewPCG(3, 4))
	follower, checker := r.State.Clone(), r.State.Clone()
	keys, stand := []string{"a", "b", "c", "d", "e"}, map[[2]string]bool{}
	chart := func(key string) []string {
		found := []string{key}
		for i := 0; i < len(found); i++ {
			for _, k := range keys {
				if (stand[[2]string{found[i], k}] || stand[[2]string{k, found[i]}]) && !slices.Contains(found, k) {
					found = append(found, k)
				}
			}
		}
		return found
	}
	var log []string
	sizes, outcomes := map[ledger.Position]int{}, map[string]int{}
	for range 3000 {
		a, b := keys[random.IntN(2)], keys[2+random.IntN(3)]
		since := max(0, len(log)-random.IntN(3))
		unseen := func(key string) bool {
			return slices.ContainsFunc(log[since:], func(k string) bool { return slices.Contains(chart(key), k) })
		}
		flags, named := []ledger.MarkFlags{0, ledger.WholeChart, joining, parting}[random.IntN(4)], []string{a, b}
		lands := !unseen(a) && !unseen(b)
		switch flags {
		case joining:
			lands = lands && !slices.Contains(chart(a), b)
		case parting:
			lands = lands && stand[[2]string{a, b}]
		default:
			named = []string{keys[random.IntN(5)]}
			lands = !unseen(named[0]) && (flags != 0 || len(chart(named[0])) == 1)
		}
		if got := r.add(r.entries(flags, ledger.Position(since), named...)...); lands != (got == "") {
			t.Fatalf("%v with flags %x since %d of %d gave %q, where the links are %v", named, flags, since, len(log), got, stand)
		}
		outcomes[fmt.Sprint(flags, lands)]++
		if lands {
			log = append(log, named...)
			if flags.OfLink() {
				stand[[2]string{a, b}] = flags == joining
			}
		}
		sizes[r.end()] = len(chart("a"))

		block := r.Block(r.Head().Height)
		check(t, follower.Follow(block, nil))
		check(t, checker.Reapply(block))
		if want := r.State.Snapshot(0).Hash(); follower.Links.Len() != r.State.Links.Len() ||
			random.IntN(50) == 0 && (follower.Snapshot(0).Hash() != want || checker.Snapshot(0).Hash() != want) {
			t.Fatalf("the states differ after block %d", block.Height)
		}
	}
	for end, size := range sizes {
		if got := r.State.Links.Chart(nil, pack.HashKey("a"), end); len(got) != size {
			t.Errorf("the chart before position %d had %d keys, and now has %d", end, size, len(got))
		}
	}
	if len(outcomes) != 8 {
		t.Errorf("some cases never came: %v", outcomes)
	}
}

func TestTheLinksOfADayAreCountedAfreshOnTheNext(t *testing.T) {
	table := linkingTable(1)
	for i, want := range []int{0, 1, 0, 1} {
		table.next.Time = uint64(i) * state.BlockTimeOfADay / 2
		if skips := table.link(fmt.Sprint("a", i), fmt.Sprint("b", i)); len(skips) != want {
			t.Errorf("link %d was skipped as %v", i, skips)
		}
		table.State = throughSnapshot(t, table.State)
	}
}

func linkingTable(perDay uint64) *table {
	t := newTable()
	t.Membership = t.Membership.BeginningAt(ledger.Protocol9)
	t.Membership.Linkers = []state.Linker{{Name: "north/ward", PerDay: perDay}}
	return t
}

func (t *table) link(a, b string) ledger.Skips {
	session, _ := t.Lookup(writer("north", "mpi"))
	keys := []pack.Key{since(a, t.next.First), since(b, t.next.First)}
	keys[0].Mark, keys[1].Mark = keys[0].Mark.With(joining), keys[1].Mark.With(joining)
	return t.list(writer("north", "mpi"), session.Next, 2, keys...)
}

func TestPagesOfLinksSurviveASnapshotAndAreNotChangedByAClone(t *testing.T) {
	const links = 9000
	original := linkingTable(state.MaxLinks)
	for i := range links {
		original.link(fmt.Sprint("old", i), fmt.Sprint("new", i))
	}
	original.Frontier = ledger.Frontier{{1}}
	snapshot := original.Snapshot(1)
	checkpoint := &state.Block{Block: new(ledger.Block), Controls: state.Controls{Checkpoint: new(snapshot.Hash())}}
	checkpoint.Height, checkpoint.Parent = 1, ledger.Hash{1}
	loose := slices.Clone(snapshot.Chunks)
	slices.Reverse(loose)
	rebuilt := state.Rebuild(checkpoint, loose)
	if rebuilt == nil {
		t.Fatal("the snapshot was not rebuilt from its chunks")
	}
	restored, err := rebuilt.Restore(checkpoint, nil)
	check(t, err)

	tables := []*table{{original.Clone(), original.next}, {restored, original.next}, {restored.Clone(), original.next}, original}
	for n, table := range tables {
		table.link("old7", fmt.Sprint("branch", n))
	}
	for n, table := range tables {
		for i := range links {
			want := []pack.KeyHash{pack.HashKey(fmt.Sprint("new", i)), pack.HashKey(fmt.Sprint("old", i))}
			if i == 7 {
				want = append(want, pack.HashKey(fmt.Sprint("branch", n)))
			}
			if got := table.Links.Chart(nil, want[0], state.Latest); !slices.Equal(got, want) {
				t.Fatalf("table %d has the chart %x for link %d", n, got, i)
			}
		}
	}
}

func BenchmarkAChartAmongManyLinks(b *testing.B) {
	table := linkingTable(state.MaxLinks)
	keys := make([]pack.KeyHash, 1<<16)
	for i := range 200_000 {
		table.link(fmt.Sprint("old", i), fmt.Sprint("new", i))
		keys[i%len(keys)] = pack.HashKey(fmt.Sprint("other", i))
	}
	var room [ledger.MaxChartKeys]pack.KeyHash
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		table.Links.Chart(room[:0], keys[i%len(keys)], state.Latest)
	}
}
