package custody

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

var (
	errAway      = errors.New("no answer")
	errDeletable = errors.New("it allows deletes")
	markers      = map[string]ledger.Hash{"main": {1}, "second": {2}, "third": {3}}
)

func key(i int) ledger.Key { return ledger.Key{byte(i + 1)} }

// blocks returns the runs with the given ends.
func blocks(ends ...ledger.Height) (set ranges.Ranges) {
	for run := range slices.Chunk(ends, 2) {
		set = set.With(ranges.Range{Low: run[0], High: run[1]})
	}
	return set
}

// members returns some acceptors and then some replicas, each of its own hospital, and the named stores with no blocks.
func members(acceptors, replicas int, stores ...string) *state.Membership {
	m := &state.Membership{Protocol: ledger.Protocol9, KeepFrom: 1, Copies: 2, Custody: state.Custody{EvidenceFrom: 1, ExpiredBelow: 1}}
	for i := range acceptors + replicas {
		info := state.NodeInfo{Enrolment: ledger.Enrolment{Key: key(i), Hospital: fmt.Sprintf("h%02d", i)}, Replica: i >= acceptors, HasArchive: true}
		m.Members = append(m.Members, state.Member{NodeInfo: info, Acceptor: i < acceptors})
	}
	for _, name := range stores {
		m.Stores = append(m.Stores, state.Store{Name: name, Marker: markers[name], StockedAt: 1})
	}
	return m
}

// A rig is one machine, in a log of five acceptors and a replica that the test changes by hand. Node 0 leads.
// The stores have the blocks up to 20,000, which are all trimmed. Tasks stay open until the test ends them, but for listings, which find nothing missing, and those on groups/.
type rig struct {
	*testing.T
	*Machine
	clock      time.Duration
	membership *state.Membership
	looks      map[string]Looked
	keepLists  bool
	keepGroups bool
	observe    func(*Observed) // may be nil
	tasks      []Task
	sent       []Envelope
}

const trimmed = 20_000

func newRig(t *testing.T, self int, stores ...string) *rig {
	m := members(5, 1, stores...)
	m.KeepFrom, m.Archive, m.ArchivedFrom = trimmed+1, markers["main"], 1
	for i := range m.Stores {
		m.Stores[i].Has = blocks(1, trimmed)
	}
	return startRig(t, Config{Self: key(self), Stores: stores}, m)
}

// oldRig is newRig for a log at protocol version 8.
func oldRig(t *testing.T, self int) *rig {
	m := members(5, 1)
	m.Protocol, m.KeepFrom, m.Archive, m.ArchivedFrom = ledger.Protocol8, trimmed+1, markers["main"], 1
	return startRig(t, Config{Self: key(self), Stores: []string{"main"}}, m)
}

func startRig(t *testing.T, config Config, m *state.Membership) *rig {
	r := &rig{T: t, Machine: New(config), membership: m, looks: map[string]Looked{}}
	for _, name := range config.Stores {
		r.looks[name] = Looked{Store: name, Marker: markers[name]}
	}
	r.wait(time.Second)
	return r
}

func (r *rig) give(event Event) {
	effects := r.Step(r.clock, event)
	r.tasks = slices.DeleteFunc(append(r.tasks, effects.Start...), func(t Task) bool { return slices.Contains(effects.Cancel, t.ID) })
	r.sent = append(r.sent, effects.Send...)
	if i := slices.IndexFunc(r.tasks, func(t Task) bool { return t.Kind == List }); i >= 0 && !r.keepLists {
		r.finish(r.tasks[i], Done{})
	}
	if i := slices.IndexFunc(r.tasks, func(t Task) bool { return t.Kind.OfGroups() }); i >= 0 && !r.keepGroups {
		r.finish(r.tasks[i], Done{Groups: Groups{Found: true}})
	}
}

// wait lets time pass, with a look at each store in each tick.
func (r *rig) wait(d time.Duration) {
	for end := r.clock + d; r.clock < end; r.clock += 100 * time.Millisecond {
		for _, name := range r.config.Stores {
			r.give(r.looks[name])
		}
		log := Observed{Membership: r.membership, Height: 2 * trimmed, Leader: key(0), Following: true, Seated: r.membership.Member(r.config.Self).Acceptor}
		if r.observe != nil {
			r.observe(&log)
		}
		r.give(log)
	}
}

func (r *rig) tick() { r.wait(time.Nanosecond) }

func (r *rig) look(l Looked) {
	r.looks[l.Store] = l
	r.tick()
}

// change alters a copy of the membership.
func (r *rig) change(alter func(m *state.Membership)) {
	next := *r.membership
	next.Stores, next.Members = slices.Clone(next.Stores), slices.Clone(next.Members)
	alter(&next)
	r.membership = &next
	r.tick()
}

// damage has the log record, in block 50, that a store lacks some blocks.
func (r *rig) damage(store string, lacking ranges.Ranges) {
	const at = 50
	r.change(func(m *state.Membership) {
		if m.ReadsBack() {
			m.Custody.Damaged, m.Custody.DamagedAt = m.Custody.Damaged.Union(lacking), at
			return
		}
		s := m.Store(store)
		s.Has, s.Damaged, s.DamagedAt = s.Has.Minus(lacking), s.Damaged.Union(lacking), at
	})
}

func (r *rig) setHas(store string, has ranges.Ranges) {
	r.change(func(m *state.Membership) { m.Store(store).Has = has })
}

func (r *rig) find(store string, missing ranges.Ranges) {
	r.give(Found{Store: store, Marker: markers[store], Missing: missing})
}

func (r *rig) open(kind TaskKind) []Task {
	return slices.DeleteFunc(slices.Clone(r.tasks), func(t Task) bool { return t.Kind != kind })
}

// task returns the one open task of a kind.
func (r *rig) task(kind TaskKind) Task {
	r.Helper()
	open := r.open(kind)
	if len(open) != 1 {
		r.Fatalf("the tasks are %+v, want one of kind %d", r.tasks, kind)
	}
	return open[0]
}

func (r *rig) finish(task Task, done Done) {
	done.Task = task.ID
	r.tasks = slices.DeleteFunc(r.tasks, func(t Task) bool { return t.ID == task.ID })
	r.give(done)
}

// readAll ends every reading, and those that follow, as sound but for some blocks.
func (r *rig) readAll(rotten ranges.Ranges) {
	const twoTicks = 200 * time.Millisecond // a listing may come between
	for r.wait(twoTicks); len(r.open(Read)) > 0; r.wait(twoTicks) {
		task := r.open(Read)[0]
		r.finish(task, Done{Sound: setOf(task.Blocks).Minus(rotten), Missing: setOf(task.Blocks).Common(rotten)})
	}
}

// take returns the reports of a kind that have been sent since the last call, and forgets all others.
func (r *rig) take(kind ReportKind) []Envelope {
	sent := slices.DeleteFunc(r.sent, func(e Envelope) bool { return e.Report.Kind != kind })
	r.sent = nil
	return sent
}

func (r *rig) verdict() *Verdict { return r.Verdict(r.clock) }

// witnessed returns the blocks of this node's findings of a fact that the log would record.
func (r *rig) witnessed(fact state.Fact) (set ranges.Ranges) {
	for _, f := range r.verdict().Findings {
		if f.Fact == fact && r.membership.IsNews(f) {
			set = set.With(f.Blocks)
		}
	}
	return set
}

// kept returns the trimmed blocks that the node may not drop.
func (r *rig) kept(pressed bool) ranges.Ranges {
	return blocks(1, trimmed).Minus(r.verdict().MayDrop(blocks(1, trimmed), pressed))
}

func (r *rig) want(what string, got, want ranges.Ranges) {
	r.Helper()
	if !slices.Equal(got, want) {
		r.Errorf("%s: %v, want %v", what, got, want)
	}
}

func (r *rig) wantDispensable(when string, want ledger.Height) {
	r.Helper()
	if v := r.verdict(); v.Dispensable != want || (v.Archive == ledger.Hash{}) != (want == 0) {
		r.Errorf("%s, a trim may go to %d with the marker %v; want %d", when, v.Dispensable, v.Archive, want)
	}
}

func (r *rig) wantSaid(sentences []string, words string) {
	r.Helper()
	if all := strings.Join(sentences, "\n"); !strings.Contains(all, words) || words == "" && all != "" {
		r.Errorf("the node says %q, want %q", sentences, words)
	}
}

// vouch has a node say that it has finished a job.
func (r *rig) vouch(from int, job Job, wrote bool) {
	report := Report{Kind: Finished, Job: job, Wrote: wrote}
	if !job.stocks() {
		report.Blocks = setOf(job.Blocks)
	}
	r.give(Heard{key(from), report})
}

func job(kind TaskKind, store string, low, high, at ledger.Height) Job {
	return Job{Kind: kind, Store: store, Marker: markers[store], Blocks: ranges.Range{Low: low, High: high}, At: at}
}
