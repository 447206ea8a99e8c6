package feed

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

var seeds = flag.Uint64("seeds", 6, "histories that the feeds are held to a model in")

type bentPatients struct {
	*scope.Patients
	hides func(hospital string) bool
}

func (p bentPatients) LastDays(ctx context.Context, w scope.Window, take func(string, pack.KeyHash, uint64) error) error {
	return p.Patients.LastDays(ctx, w, func(hospital string, key pack.KeyHash, day uint64) error {
		if p.hides != nil && p.hides(hospital) {
			return nil
		}
		return take(hospital, key, day)
	})
}

type patient struct{ hospital, key string }

// A model applies the rule as it is written, to the entries themselves.
type model struct {
	owed    map[string][]Owed
	last    map[patient]uint64 // day
	linked  map[[2]string]bool
	horizon uint64

	lapsed, byLinks int // entries that a lapse has withheld, and that only a link has granted
}

// model judges the blocks before a day.
func (w *world) model(beforeDay uint64) *model {
	m := &model{owed: map[string][]Owed{}, last: map[patient]uint64{}, linked: map[[2]string]bool{}}
	scopes := &w.log.State.Membership.Scopes
	for _, b := range w.log.Blocks {
		today := b.Time / state.DayMillis
		if today >= beforeDay {
			break
		} else if b.Protocol >= ledger.Protocol9 {
			m.horizon = max(m.horizon, today-scopes.DaysAt(b.Height))
		}
		all, err := pack.Entries(b.Block)
		w.must(err)
		var entries []ledger.Entry
		for _, encoded := range all {
			entries = append(entries, ledger.Entry{})
			w.must(entries[len(entries)-1].Decode(encoded))
		}
		owed := map[string][]ledger.Position{}
		for i, e := range entries {
			var flags ledger.MarkFlags
			if e.Condition != nil {
				flags = e.Condition.Flags()
			}
			if flags&ledger.Joins != 0 && e.Sequence == 1 {
				m.linked[[2]string{e.Key, entries[i+1].Key}] = true
			}
			for _, hospital := range hospitals {
				if m.owes(hospital, &e) {
					owed[hospital] = append(owed[hospital], b.First+ledger.Position(i))
				}
			}
			if e.Key != "" {
				m.last[patient{e.Origin, e.Key}] = today
			}
			if flags&ledger.Parts != 0 && e.Sequence == 2 {
				delete(m.linked, [2]string{entries[i-1].Key, e.Key})
			}
		}
		for hospital, positions := range owed {
			m.owed[hospital] = append(m.owed[hospital], Owed{b.Height, positions})
		}
	}
	return m
}

func (m *model) owes(hospital string, e *ledger.Entry) bool {
	if e.Origin == hospital || e.Key == "" {
		return e.Origin == hospital
	}
	chart := []string{e.Key}
	for i := 0; i < len(chart); i++ {
		if day, wrote := m.last[patient{hospital, chart[i]}]; wrote && day >= m.horizon {
			m.byLinks += min(i, 1)
			return true
		} else if wrote {
			m.lapsed++
		}
		for pair := range m.linked {
			if at := slices.Index(pair[:], chart[i]); at >= 0 && !slices.Contains(chart, pair[1-at]) {
				chart = append(chart, pair[1-at])
			}
		}
	}
	return false
}

func (m *model) between(hospital string, after, through ledger.Height) (owed []Owed) {
	for _, o := range m.owed[hospital] {
		if o.Height > after && o.Height <= through {
			owed = append(owed, o)
		}
	}
	return owed
}

// wantFeeds reads a node's feeds from the start of the first epoch that has any up to the head, as a light node would, and holds them to the model.
func (n *node) wantFeeds(m *model, after ledger.Height) {
	n.Helper()
	for after < n.log.Head().Height {
		var tick *Tick
		n.await(fmt.Sprintf("%s has the list of block %d", n.Enrolment.Name, after+1), func() bool {
			var err error
			tick, err = n.feeds().Next(n.Context(), after)
			return !errors.Is(err, ErrNotHeld)
		})
		n.must(n.lineage.CheckFeed(&n.log.Block(tick.Root.Height).Header, &tick.WitnessedFeed, nil))
		if tick.Root.After != after {
			n.Fatalf("%s's tallies begin after block %d, want %d", n.Enrolment.Name, tick.Root.After, after)
		}
		for height := max(after+1, tick.Root.Height-min(tick.Root.Height, 8)); height <= tick.Root.Height; height++ {
			var all []ledger.Position
			for _, hospital := range hospitals {
				for _, o := range m.between(hospital, height-1, height) {
					all = append(all, o.Positions...)
				}
			}
			if got, want := n.feeds().Shared(height, func(string) bool { return true }), Repeated(all); !reflect.DeepEqual(got, want) {
				n.Fatalf("%s says that block %d shares %v, and the rule says %v", n.Enrolment.Name, height, got, want)
			}
			ofFirst := slices.DeleteFunc(Repeated(all), func(p ledger.Position) bool {
				return !slices.ContainsFunc(m.between(hospitals[0], height-1, height), func(o Owed) bool { return slices.Contains(o.Positions, p) })
			})
			if got := n.feeds().Shared(height, func(h string) bool { return h == hospitals[0] }); !slices.Equal(got, ofFirst) {
				n.Fatalf("%s says that block %d shares %v with %s, and the rule says %v", n.Enrolment.Name, height, got, hospitals[0], ofFirst)
			}
		}
		for _, hospital := range append([]string{"stranger"}, hospitals...) {
			got, err := n.feeds().Owed(hospital, after, tick.Root.Height)
			n.must(err)
			if want := m.between(hospital, after, tick.Root.Height); !reflect.DeepEqual(got, want) {
				n.Fatalf("%s says that %s is owed\n%v, and the rule says\n%v", n.Enrolment.Name, hospital, got, want)
			}
			var tally ledger.FeedTally
			for _, o := range got {
				tally = tally.Add(o.Positions)
			}
			n.must(tick.Root.Check(hospital, tally, tick.Prove(hospital)))
		}
		after = tick.Root.Height
	}
}

// wantSets holds the node's sets of patients to the model too, for the blocks above a height.
func (n *node) wantSets(m *model, after ledger.Height) {
	n.Helper()
	for _, b := range n.log.Blocks[after:] {
		var all []ledger.Position
		for position := b.First; position < b.End(); position++ {
			all = append(all, position)
		}
		for _, hospital := range hospitals[:min(len(hospitals), len(all))] {
			var got, want []ledger.Position
			n.await("the sets are whole", func() bool {
				var err error
				got, err = n.life.Load().patients.Owed(n.Context(), hospital, b.Outline(), all)
				return err == nil
			})
			for _, o := range m.between(hospital, b.Height-1, b.Height) {
				want = o.Positions
			}
			if !slices.Equal(got, want) {
				n.Fatalf("%s's sets say that %s is owed %v of block %d, and the feeds %v", n.Enrolment.Name, hospital, got, b.Height, want)
			}
		}
	}
}

// wantTable holds the saved table that the newest root names to the model.
func (n *node) wantTable() {
	n.Helper()
	newest, _ := n.feeds().Newest()
	var saved *save
	n.await("it has the table that its root names", func() bool {
		saved = n.feeds().saves.of(namedDay(&newest.Header))
		return saved != nil && saved.hash == newest.Root.Table
	})
	got, want := map[string]day{}, map[string]day{}
	for i, p := range saved.pages {
		rows, err := saved.read(n.folder(Folder), i)
		n.must(err)
		for encoded := range slices.Chunk(rows, savedRowBytes) {
			key, last := savedRow(encoded)
			got[fmt.Sprint(p.hospital, *key)] = last
		}
	}
	for p, last := range n.model(saved.day).last {
		if last >= saved.horizon {
			want[fmt.Sprint(p.hospital, pack.HashKey(p.key))] = dayOf(last)
		}
	}
	if !maps.Equal(got, want) || saved.horizon > newest.Root.Horizon {
		n.Fatalf("%s's table of day %d has %d rows from day %d, and the model %d from day %d at most", n.Enrolment.Name, saved.day, len(got), saved.horizon, len(want), newest.Root.Horizon)
	}
}

// link makes or undoes a link, unless the log refuses that.
func (w *world) link(flags ledger.MarkFlags, a, b string) {
	entries := w.entries("north", a, b)
	head := w.log.Head()
	for i := range entries {
		entries[i].Condition = new(ledger.Mark{Era: head.Round.Generation.Era(), Position: head.End()}.With(ledger.WholeChart | flags))
	}
	w.log.Add(state.Controls{}, entries...)
	w.publish()
}

// A story strikes a world with one thing after another.
type story struct {
	*world
	earlier *ledgertest.Log // what a restore goes back to
	spares  []*node
	checked ledger.Height
}

func (h *story) any() *node { return h.serving()[h.rng.IntN(len(h.serving()))] }

// rest lets every node save its sets and its lists.
func (h *story) rest() {
	h.settle()
	time.Sleep(25 * time.Second)
}

func (h *story) strikes() map[string]func() {
	away := func(harm func(*node)) func() {
		return func() {
			n := h.any()
			harm(n)
			h.grow(h.rng.IntN(6))
			n.start()
		}
	}
	return map[string]func(){
		"links": func() {
			for range 6 {
				a, b := h.patient(), h.patient()
				h.write("east", a)
				h.link(ledger.Joins, a, b)
			}
		},
		"undos": func() {
			pairs := slices.SortedFunc(maps.Keys(h.model(1<<32).linked), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
			for _, pair := range pairs[:len(pairs)/2] {
				h.link(ledger.Parts, pair[0], pair[1])
			}
		},
		"a new period":       func() { h.agree(ledger.Scoping([]uint64{1, 2, 3, 10}[h.rng.IntN(4)])) },
		"a restart":          away((*node).stop),
		"a power loss":       away((*node).crash),
		"lost feeds":         away((*node).loseFeeds),
		"an empty disk":      away(func(n *node) { h.rest(); n.stop(); n.files = vfs.NewMem() }),
		"an end of an epoch": func() { h.idle(EpochEnd(h.log.Head().Height+1) - ledger.Height(h.rng.IntN(4))) },
		"a general power loss": func() {
			h.rest()
			h.grow(3)
			for _, n := range h.nodes {
				n.crash()
			}
			h.startAll()
		},
		"a discard": func() {
			h.rest()
			h.publishFrom(h.log.Head().Height)
			h.earlier = h.log.Fork()
		},
		"a restore": func() {
			h.rest()
			h.stopAll()
			h.checked = min(h.checked, h.earlier.Head().Height)
			givenUp := h.log.Head().Height
			h.restore(h.earlier)
			h.earlier = h.log.Fork()
			if h.rng.IntN(2) == 0 { // the new era has other blocks at the same heights
				h.grow(5)
				h.idle(givenUp + 1)
			}
			h.startAll()
		},
		"a replacement": func() {
			if len(h.spares) == 0 {
				return
			}
			leaver, heir := h.nodeOf(h.log.Charter().Acceptors[h.rng.IntN(3)].Node), h.spares[0]
			h.spares = h.spares[1:]
			h.replace(leaver, heir)
			h.grow(3)
			h.await("the newcomer has its table", func() bool { return heir.feeds().Status().Ready })
			h.rest()
			h.release(leaver)
			h.earlier = h.log.Fork()
		},
	}
}

func TestTheFeedsAreWhatTheRuleAndTheSetsSay(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { tellHistory(t, seed) })
		})
	}
}

func tellHistory(t *testing.T, seed uint64) {
	w := newWorld(t, seed, []ledger.Protocol{ledger.Protocol8, ledger.Protocol9}[seed%2], 2)
	w.nodes[1].rowShare = 25
	w.startAll()
	w.agree(ledger.Scoping(2))
	w.grow(20)
	if seed%2 == 0 {
		w.agree(ledger.Upgrading(ledger.Protocol9))
	}
	first := w.membership().Scopes.ByDaysFrom - 1
	w.agree(ledger.AllowingLinks(state.LinkerName("north", "s"), 1000))
	w.replica().feeds().Newest()
	h := &story{world: w, spares: w.nodes[3:5], checked: first}
	strikes := h.strikes()
	strikes["links"]()
	h.earlier = w.log.Fork()
	names := slices.Sorted(maps.Keys(strikes))
	names = append(names, "a new period", "a restore", "a restart")
	w.rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	var m *model
	for _, name := range names {
		t.Logf("after block %d: %s", w.log.Head().Height, name)
		strikes[name]()
		w.grow(12)
		w.settle()
		m = w.model(1 << 32)
		for _, n := range w.serving() {
			n.wantFeeds(m, first)
			if differences := n.feeds().Status().Differences; differences > 0 {
				t.Fatalf("%s has seen %d other roots", n.Enrolment.Name, differences)
			}
		}
		h.any().wantTable()
		h.any().wantSets(m, h.checked)
		h.checked = w.log.Head().Height
	}
	if m.lapsed == 0 || m.byLinks == 0 {
		t.Errorf("lapses withheld %d entries, and links granted %d: the history shows too little", m.lapsed, m.byLinks)
	}
}
