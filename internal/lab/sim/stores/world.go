// Package stores runs package custody in a seeded world of nodes and stores. One seed gives one run, on any machine.
//
// The machines and the log's rules in package state are the real ones. Consensus, uploads and the stores' I/O are models.
// The invariant is that no block loses its last sound copy, under any faults that the design promises to bear: limits.go says which.
// Once the faults stop, every store must fill, every due copy must go, and an idle log must come to rest.
//
//	world.go   the clock and the course of a run
//	log.go     the committed log, and how findings and trims are witnessed
//	node.go    a node: its machine, its disk and its messages
//	store.go   a store, the uploads to it, and the machines' tasks
//	faults.go  what goes wrong, and what operators do
//	keys.go    a sealed archive: its keys, their faults, and their invariant
//	limits.go  which faults are within the promise, and the invariant
package stores

import (
	"container/heap"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	tickEvery = 200 * time.Millisecond
	faultsFor = 100 * time.Second
	// settleWithin bounds the time from the last fault until all is in order.
	settleWithin = 150 * time.Second
	// quietWithin bounds the time from then until the last block or report.
	quietWithin = 20 * time.Second
	// restFor is how long nothing must then happen. It is longer than any timer of an idle machine.
	restFor = 30 * time.Second
)

// A Shape is a kind of world.
type Shape struct {
	Acceptors, Replicas int // each of its own hospital
	Stores, Copies      int
	Liars               int           // how many hospitals are corrupt: at most two, and a minority of the acceptors
	Upgrades            bool          // the log begins at protocol version 8, and has only the store main until the switch
	Sealed              bool          // from the start, or by command if the log has a past
	Age                 ledger.Height // how many blocks the stores have at the start
	Loss                float64       // the share of reports that are lost while there are faults
	TaskTime            time.Duration // the longest that a task usually takes
}

// A World is one run.
type World struct {
	Shape
	rand  *rand.Rand
	now   time.Duration
	queue agenda

	skipped time.Duration // by the nodes' clocks, so that keys age

	log    *log
	nodes  []*node
	stores []*store
	ghost  ghost

	faulty, loaded bool
	stalledUntil   time.Duration // the uploads wait until then
	err            error

	// Counts says how often each thing has happened, so that a test can tell that the runs reach it.
	Counts map[string]int
	trace  io.Writer
	digest interface {
		io.Writer
		Sum64() uint64
	}
}

// Draw returns the shape of a seed's world.
func Draw(seed uint64) Shape {
	r := rand.New(rand.NewPCG(seed, 1)) //nolint:gosec // a simulation
	s := Shape{
		Acceptors: []int{3, 5, 5}[r.IntN(3)], Replicas: []int{0, 1, 2, 4, 8}[r.IntN(5)], Stores: 2 + r.IntN(4)/3, Copies: 2,
		Liars: r.IntN(3), Upgrades: r.IntN(5) == 0, Age: ledger.Height(r.IntN(3) * r.IntN(40_000)), //nolint:gosec // not negative
		Loss: []float64{0, 0.02, 0.3}[r.IntN(3)], TaskTime: []time.Duration{50, 500, 3000}[r.IntN(3)] * time.Millisecond,
	}
	if s.Liars == 2 { // two are borne only where each store has checkers of its own
		s.Acceptors, s.Stores, s.Upgrades = 5, 2, false
	} else if r.IntN(8) == 0 {
		s.Stores, s.Copies = 1, 1
	}
	return s
}

// New founds a log, and starts its nodes. The trace may be nil.
func New(seed uint64, shape Shape, trace io.Writer) *World {
	w := &World{Shape: shape, rand: rand.New(rand.NewPCG(seed, 2)), Counts: map[string]int{}, trace: trace, digest: fnv.New64a()} //nolint:gosec // a simulation
	for _, name := range []string{"main", "second", "third", "vault"} {
		w.stores = append(w.stores, &store{name: name})
	}
	w.log = newLog(w, seed)
	for _, n := range w.nodes {
		n.start()
	}
	w.every(tickEvery, w.log.grow)
	w.every(250*time.Millisecond, w.log.lead)
	w.every(time.Second, w.upload)
	w.every(3*time.Second, w.scrub)
	return w
}

// Run takes a seed's world through its faults, its recovery and its rest. It returns the first breach.
func Run(seed uint64, trace io.Writer) (*World, error) { return run(seed, Draw(seed), trace) }

// RunSealed is Run with a sealed archive.
func RunSealed(seed uint64, trace io.Writer) (*World, error) {
	shape := Draw(seed)
	shape.Sealed = true
	return run(seed, shape, trace)
}

func run(seed uint64, shape Shape, trace io.Writer) (*World, error) {
	w := New(seed, shape, trace)
	w.note("begin", "%+v", w.Shape)
	w.faulty, w.loaded = true, true
	w.scheduleFaults()
	if w.Sealed {
		w.scheduleKeyFaults()
	}
	w.runUntil(faultsFor, nil)
	w.endFaults()
	w.runUntil(w.now+10*time.Second, nil)
	w.loaded = false
	if !w.runUntil(w.now+settleWithin, func() bool { return w.unsettled() == "" }) {
		w.fail("%v after the last fault, %s", settleWithin, w.unsettled())
	}
	w.rest()
	return w, w.err
}

// Digest identifies all that has happened.
func (w *World) Digest() uint64 { return w.digest.Sum64() }

// unsettled says what is yet to be put right, or is empty.
func (w *World) unsettled() string {
	membership := w.log.membership
	if membership.KeepFrom <= w.log.lastEntry {
		return fmt.Sprintf("KeepFrom is %d, and there are entries up to %d", membership.KeepFrom, w.log.lastEntry)
	}
	for _, record := range membership.ListedStores() {
		lacking := membership.Trimmed().Minus(record.Has.Common(w.store(record.Name).sound))
		if len(lacking) > 0 || record.Leaving() || membership.AwaitsStocking(&record) || !membership.ReadsBack() && w.store(record.Name).groupsAt == 0 {
			return fmt.Sprintf("the store %s lacks %v (leaving since %d, marked at %d, stocked at %d)", record.Name, lacking, record.LeavingSince, record.MarkedAt, record.StockedAt)
		}
	}
	for _, n := range w.nodes {
		switch member := membership.Member(n.key); {
		case n.gone:
		case member.IsLeaver():
			return n.name + " is not released"
		case len(n.due()) > 0:
			return fmt.Sprintf("%s cannot drop %v", n.name, n.due())
		case len(n.verdict.Problems) > 0:
			return fmt.Sprintf("%s says %q", n.name, n.verdict.Problems)
		}
	}
	if w.Sealed {
		return w.unkeyed()
	}
	return ""
}

// rest requires that a log with no entries comes to make no blocks, tasks or reports.
// Only tasks may go on beyond quietWithin, since a node reads what it has been told of one after another.
func (w *World) rest() {
	activity := func() [3]int { return [3]int{int(w.log.height), w.Counts["task"], w.Counts["report"]} } //nolint:gosec // small
	w.runUntil(w.now+quietWithin, nil)
	last, since := activity(), w.now
	rests := func() bool {
		if now := activity(); now != last {
			last, since = now, w.now
		}
		return w.now >= since+restFor
	}
	if before := last; !w.runUntil(w.now+settleWithin-quietWithin, rests) || last[0] != before[0] || last[2] != before[2] {
		w.fail("an idle log is still at work: its blocks, tasks and reports went from %v to %v", before, last)
	}
}

// runUntil runs until a time, a breach or a condition, which it asks about once a second. It reports whether the condition held.
func (w *World) runUntil(end time.Duration, done func() bool) bool {
	for askAt := w.now; w.err == nil && w.queue.items[0].at <= end; {
		next := heap.Pop(&w.queue).(item) //nolint:forcetypeassert // the only type
		w.now = next.at
		next.do()
		if done != nil && w.now >= askAt {
			if askAt = w.now + time.Second; done() {
				return true
			}
		}
	}
	return false
}

func (w *World) after(delay time.Duration, do func()) {
	w.queue.added++
	heap.Push(&w.queue, item{w.now + delay, w.queue.added, do})
}

func (w *World) every(period time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		w.after(period, again)
	}
	w.after(w.upTo(period), again)
}

func (w *World) fail(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: %s", w.now.Round(time.Millisecond), fmt.Sprintf(format, args...))
	}
}

// note counts a happening, and adds it to the trace.
func (w *World) note(what, format string, args ...any) {
	w.Counts[what]++
	line := fmt.Sprintf("%9v %s: %s\n", w.now.Round(time.Millisecond), what, fmt.Sprintf(format, args...))
	_, _ = io.WriteString(w.digest, line)
	if w.trace != nil {
		_, _ = io.WriteString(w.trace, line)
	}
}

func (w *World) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

func (w *World) chance(p float64) bool { return w.rand.Float64() < p }

// latency is usually a few milliseconds. While there are faults it is sometimes seconds.
func (w *World) latency() time.Duration {
	if w.faulty && w.chance(0.02) {
		return w.upTo(4 * time.Second)
	}
	return w.upTo(30 * time.Millisecond)
}

// someOf returns one run within a set that is not empty, as often near its top as anywhere.
func (w *World) someOf(set ranges.Ranges) ranges.Range {
	run := set[w.rand.IntN(len(set))]
	if w.chance(0.5) {
		run = set[len(set)-1].Top(1 + w.rand.IntN(4000))
	}
	run.Low += ledger.Height(w.rand.IntN(run.Len())) //nolint:gosec // not negative
	return run.Bottom(1 + w.rand.IntN([]int{20, 1500, 6000}[w.rand.IntN(3)]))
}

// pick returns one of the items that pass a test, or the zero value.
func pick[T any](w *World, items []T, fits func(T) bool) (chosen T) {
	if items = slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !fits(item) }); len(items) > 0 {
		chosen = items[w.rand.IntN(len(items))]
	}
	return chosen
}

func span(low, high ledger.Height) ranges.Ranges {
	return ranges.Ranges{}.With(ranges.Range{Low: low, High: high})
}

// An agenda is what is to happen, soonest first.
type agenda struct {
	items []item
	added uint64
}

type item struct {
	at     time.Duration
	number uint64 // breaks ties
	do     func()
}

func (a *agenda) Len() int      { return len(a.items) }
func (a *agenda) Swap(i, j int) { a.items[i], a.items[j] = a.items[j], a.items[i] }
func (a *agenda) Push(x any)    { a.items = append(a.items, x.(item)) } //nolint:forcetypeassert // the only type

func (a *agenda) Less(i, j int) bool {
	x, y := &a.items[i], &a.items[j]
	return x.at < y.at || x.at == y.at && x.number < y.number
}

func (a *agenda) Pop() any {
	last := a.items[len(a.items)-1]
	a.items = a.items[:len(a.items)-1]
	return last
}
