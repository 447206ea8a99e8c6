package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/ledger"
)

const (
	custodyEvery = 100 * time.Millisecond
	storeLatency = 30 * time.Millisecond
)

var errAway = errors.New("the store does not answer")

// A Store is a place with a marker and the objects under groups/. It is given no blocks, so the log never trims: package stores has that.
type Store struct {
	Name string
	Away bool

	marker ledger.Hash
	rounds []*ledger.Certificate
}

// Wipe empties the store. If it keeps its marker, an operator has written that again.
func (s *Store) Wipe(keepsMarker bool) {
	if s.rounds = nil; !keepsMarker {
		s.marker = ledger.Hash{}
	}
}

func (w *World) makeStores() {
	for _, name := range []string{"main", "second", "third"}[:w.Stores] {
		w.stores = append(w.stores, &Store{Name: name})
	}
}

// A custodian runs one process's production [custody.Machine], as package archiver does.
type custodian struct {
	m       *Machine
	machine *custody.Machine
	verdict *custody.Verdict
}

func (m *Machine) beginCustody() {
	if len(m.w.stores) == 0 {
		return
	}
	config := custody.Config{Self: m.Key()}
	for _, s := range m.w.stores {
		config.Stores = append(config.Stores, s.Name)
	}
	m.custodian = &custodian{m: m, machine: custody.New(config), verdict: new(custody.Verdict)}
	m.later(0, m.custodian.tick)
}

// inform does nothing in a world with no stores.
func (c *custodian) inform(core *paxos.Core) {
	if c != nil {
		core.ObserveFindings(c.verdict.Findings)
		core.ObserveReading(paxos.Reading{Pending: !c.verdict.MayRecall, Later: c.verdict.Later})
	}
}

func (c *custodian) tick() {
	m, status := c.m, c.m.Status()
	m.later(custodyEvery, c.tick)
	if m.w.now < m.resumeAt {
		return
	}
	round := status.Committed.Round
	c.step(custody.Observed{
		Membership: status.Membership, Height: status.Committed.Height, Leader: round.Leader.Node, Following: status.Following,
		Seated: status.Charter.Acceptors.Has(status.Seat), Round: round, RoundBegan: status.Charter.Base.Height + 1, EraBegan: 1, Recalls: status.Recalls,
	})
	for _, s := range m.w.stores {
		if s.Away {
			c.step(custody.Looked{Store: s.Name, Err: errAway})
		} else {
			c.step(custody.Looked{Store: s.Name, Marker: s.marker})
		}
	}
	c.verdict = c.machine.Verdict(m.w.now)
}

// step does each task at one moment, and reports it at a later one. A task that is cancelled may still take effect.
func (c *custodian) step(event custody.Event) {
	w := c.m.w
	for _, task := range c.machine.Step(w.now, event).Start {
		c.m.later(w.lag(storeLatency), func() {
			done := c.perform(task)
			done.Task = task.ID
			c.m.later(w.lag(storeLatency), func() { c.step(done) })
		})
	}
}

func (c *custodian) perform(task custody.Task) (done custody.Done) {
	w := c.m.w
	s := w.stores[slices.IndexFunc(w.stores, func(s *Store) bool { return s.Name == task.Store })]
	listed := slices.DeleteFunc(slices.Clone(s.rounds), func(r *ledger.Certificate) bool { return r.Tip.Height < task.Blocks.Low })
	switch {
	case s.Away:
		done.Err = errAway
	case task.Kind == custody.Mark && s.marker == ledger.Hash{}:
		binary.BigEndian.PutUint64(s.marker[:], w.rng.Uint64()|1)
	case task.Kind == custody.FindLater:
		done.Groups = custody.Groups{Marker: s.marker, Found: len(listed) > 0}
		if i := slices.IndexFunc(listed, func(r *ledger.Certificate) bool { return task.Round.Less(r.Tip.Round) }); i >= 0 {
			done.Groups.Later = listed[i]
			w.note("later round found", c.m)
		}
	case !task.Kind.OfGroups() || task.Marker != s.marker:
		done.Err = errAway
	default:
		done.Groups.Found = slices.ContainsFunc(listed, func(r *ledger.Certificate) bool { return !r.Tip.Round.Less(task.Round) })
		if !done.Groups.Found && task.Kind == custody.KeepRound {
			s.rounds, done.Groups.Found = append(s.rounds, c.m.Status().Certificate), true
			w.note("put", c.m)
		}
	}
	return done
}
