package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A fork is a history with corrupt nodes. It is made of two worlds with one
// seed, which are therefore the same until they split. After that each honest
// node lives on in one of them, and each liar in both: it has two faces, with
// one key and one seat, that run the same core as everyone else.
type fork struct {
	worlds [2]*World
	rng    *rand.Rand

	leak     float64 // share of messages that cross to the other world
	garble   float64 // share of the liars' answers that are altered and signed again
	ambushed *World  // its honest nodes are shown the other world's log
	vouches  bool    // the operator vouches for the liars' disks
}

const (
	forkSlice  = 2 * time.Millisecond // each world runs this long in turn
	forkWithin = 4 * time.Second

	forgetfulEvery = 16 // one history in this many sets out to fork by lost state, which chance would not bring about
	twoHeirsEvery  = 8  // and one in this many by a double succession, which chance brings about once in a hundred
)

// ExploreFork plays the history that the seed draws. If honest readers come to
// hold different entries, their two receipts must convict. Whether or not they
// do, nothing that was ever signed may convict an honest node.
func ExploreFork(o Options) (counts map[string]int, err error) {
	f := &fork{rng: rand.New(rand.NewPCG(o.Seed, 2))}
	o.Acceptors = []int{3, 3, 3, 4, 5, 5, 5, 7}[f.rng.IntN(8)]
	for i := range f.worlds {
		w := New(o)
		w.Await(healWithin, w.Healthy)
		for range w.rng.IntN(3) {
			w.move()
			w.Run(w.upTo(w.upTo(300 * time.Millisecond)))
		}
		f.worlds[i] = w
		if w.err != nil {
			return w.Counts, w.err
		}
	}
	if o.Seed%forgetfulEvery == forgetfulEvery-1 {
		f.forget()
	} else if liars := f.corrupt(); f.rng.IntN(4) == 0 { // their second faces pretend to have restarted
		f.vouches = f.rng.IntN(2) == 0
		for _, node := range liars {
			f.worlds[1].byKey[node].restart()
		}
	} else if o.Seed%twoHeirsEvery == 0 {
		f.succeedTwice()
		f.wait(3 * time.Second)
	}
	if f.rng.IntN(4) == 0 {
		f.leak = 0.1 * f.rng.Float64()
	}
	if f.rng.IntN(4) == 0 {
		f.garble = f.rng.Float64()
	}
	f.play(f.rng.IntN(4))
	if f.rng.IntN(2) == 0 { // the sides meet, and no one raises an alarm
		f.leak = f.rng.Float64()
		f.play(2 + f.rng.IntN(6))
	}
	return f.judge()
}

// corrupt picks enough liars to give both worlds a majority, and splits them.
func (f *fork) corrupt() (liars []ledger.Key) {
	charter := f.worlds[0].charter
	acceptors := charter.Acceptors.Nodes()
	f.rng.Shuffle(len(acceptors), func(i, j int) { acceptors[i], acceptors[j] = acceptors[j], acceptors[i] })
	if at := slices.Index(acceptors, charter.Round.Leader.Node); at > 0 && f.rng.IntN(2) == 0 {
		acceptors[0], acceptors[at] = acceptors[at], acceptors[0]
	}
	least := 2 - len(acceptors)%2
	count := least + f.rng.IntN(len(acceptors)-1-least)
	f.split(acceptors[:count], acceptors[count:])
	return acceptors[:count]
}

// forget has a majority go on in the first world, and restart from the disks that they have now in the second. That world needs every
// seat's answer, so it gets all the honest acceptors. The first world seats a newcomer, so that an honest node reads it too.
func (f *fork) forget() {
	first := f.worlds[0]
	acceptors := first.charter.Acceptors.Nodes()
	f.rng.Shuffle(len(acceptors), func(i, j int) { acceptors[i], acceptors[j] = acceptors[j], acceptors[i] })
	majority := first.charter.Acceptors.Majority()
	liars, honest := acceptors[:majority], acceptors[majority:]
	f.deal(liars, honest, 1)
	first.Replace(first.byKey[honest[0]])
	for _, node := range liars {
		f.worlds[1].byKey[node].restart()
	}
	f.wait(time.Second)
}

// split deals the honest acceptors to both worlds.
func (f *fork) split(liars, honest []ledger.Key) { f.deal(liars, honest, len(f.worlds)) }

// deal deals the honest acceptors to so many worlds in turn, the second first, and other nodes at random.
func (f *fork) deal(liars, honest []ledger.Key, worlds int) {
	first := f.worlds[0]
	for _, m := range first.machines {
		leaves := f.rng.IntN(2)
		if at := slices.Index(honest, m.Key()); at >= 0 {
			leaves = at % worlds
		}
		if slices.Contains(liars, m.Key()) {
			first.liars[m.Key()] = true
			first.note("corrupt", m)
		} else {
			away := f.worlds[leaves].byKey[m.Key()]
			away.core, away.destroyed, away.elsewhere = nil, true, true
		}
	}
	for i, w := range f.worlds {
		w.rng, w.record, w.forked = rand.New(rand.NewPCG(f.rng.Uint64(), 0)), first.record, true
		w.Intercept = func(from, to *Machine, m paxos.Message) bool { return f.meddle(w, f.worlds[1-i], from, to, m) }
	}
	f.worlds[1].payload = "50 mg"
}

func (m *Machine) restart() {
	m.PowerOff()
	m.Start()
}

// play makes some moves in either world, and then has each take an append if it can.
func (f *fork) play(moves int) {
	for range moves {
		w := f.worlds[f.rng.IntN(2)]
		switch f.rng.IntN(10) {
		case 0:
			f.succeedTwice()
		case 1:
			f.ambush(f.rng.IntN(2))
		default:
			w.move()
		}
		f.wait(w.upTo(w.upTo(600 * time.Millisecond)))
	}
	for _, w := range f.worlds {
		w.Append(0)
	}
	f.run(forkWithin, func() bool {
		return !slices.ContainsFunc(f.worlds[:], func(w *World) bool { return w.writers[0].acked < w.writers[0].sent })
	})
}

// succeedTwice replaces a member in each world, which gives one generation two successors.
func (f *fork) succeedTwice() {
	for _, w := range f.worlds {
		members := w.Members()
		w.Replace(members[w.rng.IntN(len(members))])
	}
}

// ambush lengthens the other world's log. From then on, when an honest node of this
// one signs something, a liar may show it that log and ask it to stop its generation.
func (f *fork) ambush(side int) {
	w := f.worlds[side]
	for range w.rng.IntN(10) {
		f.worlds[1-side].Append(0)
		f.wait(10 * time.Millisecond)
	}
	f.ambushed = w
	f.succeedTwice()
}

// showLog gives a node all of a liar's log from its last checkpoint, unasked.
func showLog(liar, to *Machine) {
	found := liar.disk.open()
	blocks := &paxos.Blocks{Charters: found.Charters, Snapshot: found.Snapshot}
	for _, span := range found.Committed {
		for _, b := range span.Blocks {
			opened, _ := state.Open(b)
			blocks.Committed, blocks.Certificate = append(blocks.Committed, opened), span.Certificate
		}
	}
	to.step(liar, blocks)
}

func (f *fork) wait(d time.Duration) { f.run(d, func() bool { return false }) }

func (f *fork) run(limit time.Duration, done func() bool) {
	for spent := time.Duration(0); spent < limit && !done(); spent += forkSlice {
		for i, w := range f.worlds {
			w.hearOf(f.worlds[1-i])
			w.Run(forkSlice)
			if f.vouches && spent%(50*forkSlice) == 0 {
				w.Vouch(slices.DeleteFunc(slices.Clone(w.machines), func(m *Machine) bool { return !w.liars[m.Key()] })...)
			}
		}
	}
}

// hearOf learns of the spares that were added in the other world.
func (w *World) hearOf(other *World) {
	for _, m := range other.machines {
		if w.byKey[m.Key()] == nil {
			away := &Machine{w: w, Name: m.Name, nodeInfo: m.nodeInfo, disk: newDisk(nil), destroyed: true, elsewhere: true}
			w.machines, w.byKey[m.Key()] = append(w.machines, away), away
		}
	}
}

// move does one thing that leads to a new block, round or generation.
func (w *World) move() {
	members := w.Members()
	m, leader := members[w.rng.IntN(len(members))], w.Leader()
	switch k := w.rng.IntN(100); {
	case k < 20:
		w.Append(0)
	case k < 50 && leader != nil && m != leader && (w.liars[m.Key()] || w.liars[leader.Key()]):
		w.transferLeadership(leader, m) // a liar can give the lead away, or act as if it had been given it
	case k < 60 && leader != nil:
		leader.Pause(w.upTo(time.Second))
	case k < 88:
		w.Replace(m)
	case k < 98 || !w.forked:
		m.restart()
	default:
		m.Restore(w.rng.IntN(m.Backup() + 1))
		m.Start()
	}
}

func (w *World) transferLeadership(leader, heir *Machine) {
	w.note("hand over", heir)
	s := leader.Status()
	heir.step(leader, &paxos.Transfer{Certified: s.Committed.Charter, Generation: s.Membership.Generation, Acceptors: s.Charter.Acceptors.Nodes()})
}

// meddle is a world's Intercept.
func (f *fork) meddle(w, other *World, from, to *Machine, message paxos.Message) bool {
	if answer, ok := message.(*paxos.Answer); ok && w.liars[from.Key()] && w.chance(f.garble/2) {
		w.send(from, paxos.Envelope{To: []ledger.Key{to.Key()}, Message: w.garbled(from, *answer)})
		return false
	}
	if liar := other.byKey[to.Key()]; w == f.ambushed && w.liars[to.Key()] && !w.liars[from.Key()] && statementIn(message) != nil && w.chance(0.2) {
		w.after(0, func() {
			showLog(liar, from)
			from.step(liar, &paxos.Stop{Round: ledger.Round{Generation: other.membership.Generation}})
		})
	}
	if twin := other.byKey[to.Key()]; (to.elsewhere || w.liars[to.Key()]) && to != from && w.chance(f.leak) {
		frame := paxos.Encode(message)
		other.after(other.lag(other.weather.delay), func() {
			if m, err := paxos.Decode(frame); err == nil {
				twin.step(from, m)
			}
		})
	}
	return !to.elsewhere
}

// garbled returns a lie that no core would tell.
func (w *World) garbled(liar *Machine, a paxos.Answer) *paxos.Answer {
	switch s := &a.Statement; w.rng.IntN(4) {
	case 0:
		s.Recalled = !s.Recalled
	case 1:
		s.Listed, a.Groups = nil, nil
	case 2:
		s.Floor, s.Listed, a.Groups = w.charter.Round, nil, nil
	default:
		a.Tip = w.charter.Base
		if s.Kind == ledger.KindPromise || s.Kind == ledger.KindYield {
			s.Tip = a.Tip.Tip()
		}
	}
	a.Statement = a.Statement.Sign(w.lineage.ID(), liar.key)
	w.auditor.AddStatement(&a.Statement)
	return &a
}
