// Package sim runs the production consensus core in a world made from one
// seed: its network, clocks, disks, clients and operator. It checks agreement
// and durability at every step, and a failure replays exactly.
//
// [Explore] plays a random history of crashes, [ExploreFork] one with two-faced nodes,
// [ExploreGhost] one with a leader that drops certified blocks, and [ExploreRogue] one with a node
// that sends arbitrary messages. The methods of [World] tell short stories.
//
//	world.go, machine.go, disk.go   the network, the clock, and each node's process and disk
//	witness.go, images.go           the stores that witness each round, and images of earlier groups that they must stop
//	packs.go                        each node's pack store, and fetching
//	writer.go, stream.go            the writers, which run the production router, and their streams to the acceptors
//	client.go, anchor.go            the operator and the registrar
//	check.go, record.go             what is checked at every step, and every statement ever signed
//	drain.go                        a machine's own requests, and the checks on sites and drains
//	explore.go, sever.go            random faults, and the cuts across which every writer must go on
//	lasting.go                      faults of a minority that last, through which the rest must replace a member
//	fork.go, judge.go               random lies, and whether the audit names the right nodes
//	ghost.go                        a leader that has blocks certified, and then drops them
//	rogue.go, garble.go             one member that says anything at all
package sim

import (
	"cmp"
	"container/heap"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/ledger"
)

// Options shapes a world.
type Options struct {
	Seed         uint64
	Acceptors    int // each is a matchmaker too, unless there are Matchmakers
	Matchmakers  int // founders that are no acceptors; [World.Healthy] does not allow for them
	ReplaceAfter time.Duration
	InlineBytes  int             // packs up to this size ride in their blocks; 0 means those of one entry
	OneCopy      bool            // writers send each pack to one acceptor, which makes the other copies
	Protocol     ledger.Protocol // the latest that the nodes have; 0 means this program's
	Stores       int             // how many the log has, to witness its rounds
	Sites        int             // if set, machines are dealt over so many
	Paired       bool            // each hospital has two machines
	Bug          Bug
	Trace        io.Writer // if set, is told what happens
}

// A Bug is a mistake planted around the core, to show that the checks can fail.
type Bug string

// Each breaks one thing that the core asks of its caller.
const (
	SendBeforeSync   Bug = "send before sync"
	KeepSeat         Bug = "keep the seat on restart"
	ForgetHardState  Bug = "forget promises and bookings"
	GuessOldSeats    Bug = "an empty disk speaks for old seats"
	OverstateHolding Bug = "claim history that was never copied"
	HoldBeforeSync   Bug = "say that a pack is held before it is synced"
	ClaimOutlines    Bug = "count a block as held without its packs"
	LoseAnswers      Bug = "lose every stop"
	SendNoLinks      Bug = "send entries without their links"

	// BelieveCertificates does harm only with a liar, so it is for [ExploreGhost].
	BelieveCertificates Bug = "copy any certified block as history"
)

// Bugs lists the planted bugs that need no liar.
var Bugs = []Bug{SendBeforeSync, KeepSeat, ForgetHardState, GuessOldSeats, OverstateHolding, HoldBeforeSync, ClaimOutlines, LoseAnswers, SendNoLinks}

// A World is a cluster and all around it.
type World struct {
	Options
	rng    *rand.Rand
	now    time.Duration
	events events
	count  uint64 // of events ever scheduled

	root     ed25519.PrivateKey
	operator ed25519.PrivateKey
	genesis  *ledger.Genesis
	machines []*Machine
	byKey    map[ledger.Key]*Machine
	writers  []*writer
	steady   bool          // writers do not crash, so only the router can end a stall
	payload  string        // of every entry
	ghost    *ledger.Block // a block that a liar has had certified, and has dropped

	wrongClocks bool // a block may have been dated by clocks that have since been set right, so honest nodes may refuse it

	booked map[ledger.Round]ledger.Group // the acceptors of each round that a candidate has asked to book

	stores []*Store

	weather weather
	cut     map[[2]*Machine]bool
	slow    map[[2]*Machine]time.Duration // what a link adds to each message

	// Intercept, if set, sees each message as it is sent, and drops it by returning false.
	Intercept func(from, to *Machine, m paxos.Message) bool

	checker
	patching
	// Counts tallies what happened, so that a test can tell that a case was reached.
	Counts map[string]int
}

// weather is how badly the network and the disks behave.
type weather struct {
	loss, duplication float64
	delay, syncTime   time.Duration // the usual most
	straggling        float64       // share of messages and syncs that take far longer
}

var fair = weather{delay: 2 * time.Millisecond, syncTime: 2 * time.Millisecond}

// New founds a cluster and starts its machines.
func New(o Options) *World {
	o.InlineBytes = cmp.Or(o.InlineBytes, oneEntryBytes)
	w := &World{
		Options: o, rng: rand.New(rand.NewPCG(o.Seed, 0)), weather: fair, payload: "5 mg",
		byKey: map[ledger.Key]*Machine{}, cut: map[[2]*Machine]bool{}, slow: map[[2]*Machine]time.Duration{}, Counts: map[string]int{},
		booked: map[ledger.Round]ledger.Group{}, patching: newPatching(),
	}
	w.root, w.operator = w.newKey(), w.newKey()
	w.genesis = &ledger.Genesis{Root: ledger.KeyOf(w.root), Recovery: ledger.Key{1}, Policy: ledger.Policy{Margin: 1}}
	for i := range o.Acceptors + o.Matchmakers {
		m := w.enrol()
		incarnation := ledger.Incarnation(w.rng.Uint64())
		m.incarnations = append(m.incarnations, incarnation)
		m.disk.durable = []chain.Write{{HardState: safety.NewHardState(incarnation)}}
		w.genesis.Founders = append(w.genesis.Founders, ledger.Founder{
			Enrolment: m.nodeInfo.Enrolment, Incarnation: incarnation, Acceptor: i < o.Acceptors, Matchmaker: i >= o.Acceptors || o.Matchmakers == 0,
		})
	}
	w.checker = newChecker(w.genesis)
	w.makeStores()
	for _, m := range w.machines {
		m.Start()
	}
	return w
}

func (w *World) newKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	binary.BigEndian.PutUint64(seed, w.rng.Uint64())
	return ed25519.NewKeyFromSeed(seed)
}

func (w *World) enrol() *Machine {
	m := &Machine{w: w, Name: fmt.Sprintf("n%d", len(w.machines)+1), key: w.newKey(), disk: newDisk(nil), packs: map[ledger.Hash]int{}}
	m.nodeInfo.Protocol = cmp.Or(w.Protocol, ledger.LatestProtocol)
	m.nodeInfo.HasArchive = w.Stores > 0
	hospital := m.Name
	if w.Paired {
		hospital = fmt.Sprint("h", len(w.machines)/2+1)
	}
	if w.Sites > 0 {
		m.nodeInfo.Site = fmt.Sprint("site-", len(w.machines)%w.Sites)
	}
	m.nodeInfo.Enrolment = ledger.Enrolment{Role: ledger.RoleNode, Name: m.Name, Hospital: hospital, Key: ledger.KeyOf(m.key), Seatable: true}.Sign(w.root)
	w.machines, w.byKey[m.Key()] = append(w.machines, m), m
	return m
}

// AddSpare enrols and starts an empty machine.
func (w *World) AddSpare() *Machine {
	m := w.enrol()
	w.auditor.AddEnrolment(m.nodeInfo.Enrolment)
	m.Start()
	return m
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *World) after(d time.Duration, run func()) {
	w.count++
	heap.Push(&w.events, event{w.now + d, w.count, run})
}

// Run lets time pass, and stops early only if a check fails.
func (w *World) Run(d time.Duration) {
	end := w.now + d
	for w.err == nil && len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.run()
	}
	w.now = end
}

// Await lets time pass until the condition holds, and reports whether it came to.
func (w *World) Await(limit time.Duration, condition func() bool) bool {
	for end := w.now + limit; w.err == nil && w.now < end; w.Run(5 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

// Now returns the time since the founding.
func (w *World) Now() time.Duration { return w.now }

func (w *World) chance(p float64) bool { return w.rng.Float64() < p }

func (w *World) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d) + 1)) }

// lag draws the time that a message or a sync takes.
func (w *World) lag(usual time.Duration) time.Duration {
	if w.chance(w.weather.straggling) {
		return w.upTo(time.Second)
	}
	return usual/10 + w.upTo(usual)
}

// Cut loses what one machine sends to another, until Heal.
func (w *World) Cut(from, to *Machine) { w.cut[[2]*Machine{from, to}] = true }

// Distance makes each message between a machine and any other take longer, until Heal.
func (w *World) Distance(m *Machine, by time.Duration) {
	for _, other := range w.machines {
		w.slow[[2]*Machine{m, other}] = by
		w.slow[[2]*Machine{other, m}] = by
	}
}

// Isolate cuts the given machines off from all the others.
func (w *World) Isolate(side ...*Machine) {
	inside := map[*Machine]bool{}
	for _, m := range side {
		inside[m] = true
	}
	for _, a := range side {
		for _, b := range w.machines {
			if !inside[b] {
				w.Cut(a, b)
				w.Cut(b, a)
			}
		}
	}
}

// Heal mends every cut and every slow link.
func (w *World) Heal() {
	clear(w.slow)
	clear(w.cut)
	for _, wr := range w.writers {
		clear(wr.cuts)
	}
}

// send carries a message as its bytes, so that the codecs are under test too.
func (w *World) send(from *Machine, e paxos.Envelope) {
	w.sent(from, e.Message)
	w.noteWitness(e.Message)
	if b, ok := e.Message.(*paxos.Book); ok {
		w.booked[b.Round] = b.Acceptors
	}
	if a, ok := e.Message.(*paxos.Answer); ok && w.Bug == LoseAnswers && a.Statement.Kind == ledger.KindStop {
		return
	}
	if c, ok := e.Message.(*mempool.Copy); ok {
		w.Counts[bytesSent] += len(e.To) * len(c.Pack.Body)
	}
	frame := paxos.Encode(e.Message)
	for _, key := range e.To {
		to := w.byKey[key]
		if to == nil || w.Intercept != nil && !w.Intercept(from, to, e.Message) {
			continue
		}
		w.traceMessage(from, to, e.Message)
		incarnation := from.core
		deliver := func() {
			m, err := paxos.Decode(frame)
			if c, ok := m.(*mempool.Copy); ok {
				err = c.Check(w.lineage)
			}
			if err != nil {
				w.fail("%s cannot decode what %s sent: %v", to.Name, from.Name, err)
			} else if to != from || to.core == incarnation {
				to.step(from, m)
			}
			if to.core == nil && to.refuses && !w.cut[[2]*Machine{to, from}] {
				from.later(w.lag(w.weather.delay), func() { from.NoteEnded(to) })
			}
		}
		switch {
		case to == from:
			w.after(0, deliver)
		case w.cut[[2]*Machine{from, to}] || w.chance(w.weather.loss):
		case w.chance(w.weather.duplication):
			w.after(w.lag(w.weather.delay)+w.slow[[2]*Machine{from, to}], deliver)
			fallthrough
		default:
			w.after(w.lag(w.weather.delay)+w.slow[[2]*Machine{from, to}], deliver)
		}
	}
}

func (w *World) trace(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// note counts and traces something that was done to a machine.
func (w *World) note(what string, m *Machine) {
	w.Counts[what]++
	w.trace("%s: %s", what, m.Name)
}

func (w *World) traceMessage(from, to *Machine, message paxos.Message) {
	if w.Trace == nil {
		return
	}
	switch m := message.(type) {
	case *paxos.PreVote:
		w.trace("%s > %s pre-vote %v planned=%v", from.Name, to.Name, m.Round, m.Planned)
	case *paxos.Book:
		w.trace("%s > %s book %v", from.Name, to.Name, m.Round)
	case *paxos.Prepare:
		w.trace("%s > %s prepare %v", from.Name, to.Name, m.Booking.Round)
	case *paxos.Transfer:
		w.trace("%s > %s leadership transfer", from.Name, to.Name)
	case *paxos.Answer:
		w.trace("%s > %s %v %v recalled=%v, %v", from.Name, to.Name, m.Statement.Kind, m.Round, m.Statement.Recalled, m.Statement.Tip)
	case *paxos.Fetch:
		w.trace("%s > %s fetch from %d", from.Name, to.Name, m.From)
	}
}
