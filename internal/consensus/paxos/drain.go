package paxos

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Package state has the rules of drains. Here each acceptor finds out for itself who is up, so no leader can grant a lease
// that the log cannot afford, or cut one short. The order of turns is the leader's: it bears on nothing but waiting.

const (
	// While a drain waits, acceptors probe the seated members at one heartbeat in so many, and the stand-ins at one in so many.
	probeSeatedEvery  = 2
	probeRelayedEvery = 4
	// explainEvery is the same for working out, in words, what each drain waits for.
	explainEvery = 10
	// servesFor is how long a member's word that it serves is believed.
	servesFor = time.Second
	// leaseTolerance is how far the end of a new lease may be from where a witness's own clock puts it.
	leaseTolerance = time.Minute
	// drainedStandsAfter is how long there may be no leader before a drained node stands after all.
	drainedStandsAfter = 5 * time.Second
)

// A drainWatch is one node's own look at the drains.
type drainWatch struct {
	*env
	view *view

	phases    map[ledger.Key]phase
	waits     map[ledger.Key]string // see explain
	selfUntil time.Duration         // until then it probes as if this node waited for a drain
}

// A phase is when this process first saw a drain in its present phase, by env.ran.
type phase struct {
	since  ledger.Height
	seenAt time.Duration
}

// drained reports whether a node holds a lease.
func (e *env) drained(node ledger.Key) bool { return e.membership().Drained(node) }

// keep runs at each heartbeat.
func (w *drainWatch) keep() {
	membership := w.membership()
	maps.DeleteFunc(w.phases, func(node ledger.Key, _ phase) bool { return membership.Drain(node) == nil })
	var judged []ledger.Key
	for _, d := range membership.Drains {
		if w.phases[d.Node].since != d.Since {
			w.phases[d.Node] = phase{d.Since, w.ran}
		}
		if d.Phase != state.Held && w.chain.Charter().Acceptors.Has(w.seat) {
			judged = append(judged, d.Node)
		}
	}
	if w.view.heartbeats%explainEvery == 0 {
		w.waits = w.explain()
	}
	if w.now < w.selfUntil {
		judged = append(judged, w.seat.Node)
	}
	if len(judged) > 0 && w.view.heartbeats%probeSeatedEvery == 0 {
		w.probe(judged)
	}
}

// probe asks the members on which some nodes' drains depend for heartbeats. Followers and replicas send this node none unasked.
func (w *drainWatch) probe(judged []ledger.Key) {
	membership := w.membership()
	nodes := membership.Keys((*state.Member).Seated)
	for _, node := range judged {
		if w.view.heartbeats%probeRelayedEvery == 0 {
			nodes = append(nodes, membership.StandIns(node)...)
		}
	}
	for _, node := range w.others(nodes) {
		probe := w.view.heartbeatFor(node)
		probe.Probe = true
		if !w.seated(node) {
			probe.Leading = nil // a gateway-only node knows only the founders, and would begin to follow the log to learn of this leader
		}
		w.send(probe, node)
	}
}

// serves reports whether this node is ready for its hospital's clients.
func (v *view) serves() bool { return !v.unready && !v.retiring && !v.drained(v.seat.Node) }

// votes is [state.Liveness.Votes].
func (w *drainWatch) votes(m *state.Member) bool {
	if !w.view.sound(m.Key()) || w.view.deaf(m.Key()) {
		return false
	}
	p, certified := w.view.peer(m.Key()), w.chain.Charter()
	for _, group := range []ledger.Group{certified.Acceptors, certified.Matchmakers(), w.membership().Matchmakers} {
		if seat, seated := group.SeatOf(m.Key()); seated && seat != p.Seat() {
			return false
		}
	}
	return !m.Acceptor || p.Holding.Current(w.membership(), certified)
}

// serves is [state.Liveness.Serves]. A replica may be as far behind as the furthest acceptor that is tolerated.
func (w *drainWatch) serves(m *state.Member) bool {
	if m.Key() == w.seat.Node {
		return w.view.serves()
	}
	p := w.view.peers[m.Key()]
	return p != nil && w.now < p.servesUntil && (m.GatewayOnly || w.view.caughtUp(m.Key(), w.view.dueHeights[len(w.view.dueHeights)-1]))
}

// check says why this node does not find that a member can be spared.
func (w *drainWatch) check(node ledger.Key) error {
	m := w.membership().Member(node)
	switch {
	case m.HasRole() && !w.view.couldVote(node): // or a hospital could keep a dead member from self-healing for ever
		return fmt.Errorf("%s is down or behind already, and a drain would only keep it from being replaced", m.Name())
	case m.Seated() && w.holding.Unsure:
		return fmt.Errorf("some old entries may be in no store, and %s may have the last copy: mend the archive", m.Name())
	}
	return w.membership().CheckSparing(node, w.chain.Charter(), state.Liveness{Votes: w.votes, Serves: w.serves, Signs: w.signs})
}

// signs is [state.Liveness.Signs].
func (w *drainWatch) signs(m *state.Member) bool {
	p := w.view.peer(m.Key())
	return p != nil && p.Signs
}

// grants reports whether this node would witness a Grant.
func (w *drainWatch) grants(deed state.Deed) bool {
	end := w.clock() + uint64(w.membership().Drain(deed.Node).Length().Milliseconds())
	return max(end, deed.Until)-min(end, deed.Until) <= uint64(leaseTolerance.Milliseconds()) && w.check(deed.Node) == nil
}

// expired reports whether a drain's phase is over at a time. This process's own count ends a lease too, so clocks that are set back prolong none.
func (w *drainWatch) expired(d *state.Drain, clock uint64) bool {
	var age time.Duration
	if seen := w.phases[d.Node]; seen.since == d.Since {
		age = w.ran - seen.seenAt
	}
	switch d.Phase {
	case state.Waiting:
		return age > state.MaxDrainWait
	case state.Held:
		return clock >= d.Until || age > d.Length()
	default:
		return w.votes(w.membership().Member(d.Node))
	}
}

// explain says what each drain in line waits for. Only an acceptor can tell.
func (w *drainWatch) explain() map[ledger.Key]string {
	if len(w.membership().Drains) == 0 || !w.chain.Charter().Acceptors.Has(w.seat) {
		return nil
	}
	waits := map[ledger.Key]string{}
	for _, d := range w.membership().Drains {
		if d.Phase != state.Waiting || w.ran < w.phases[d.Node].seenAt+servesFor/2 { // the first probes are on their way
			continue
		}
		if err := w.check(d.Node); err != nil {
			waits[d.Node] = err.Error()
		}
	}
	return waits
}

// drain seeks witnesses for the end of each drain that is over, and for each lease that could be granted. Of those that compete,
// the first in line is the first choice. One that cannot be granted holds up no other, since its own hospital may be the cause.
func (r *reconciler) drain() {
	membership := r.membership()
	if !r.due(&r.drainAt) || r.leader.queued(state.Grant) || r.leader.queued(state.Expire) || !slices.Equal(r.proposedMembership().Drains, membership.Drains) {
		return
	}
	var ahead []ledger.Key
	for i := range membership.Drains {
		switch d := &membership.Drains[i]; {
		case r.drains.expired(d, r.view.blockTime()):
			r.seek(state.Deed{Kind: state.Expire, Node: d.Node})
		case d.Phase == state.Waiting && r.drains.check(d.Node) == nil:
			p := r.seek(state.Deed{Kind: state.Grant, Node: d.Node, Until: r.view.blockTime() + uint64(d.Length().Milliseconds())})
			p.secondChoice = slices.ContainsFunc(ahead, func(node ledger.Key) bool { return membership.Compete(node, d.Node) })
			ahead = append(ahead, d.Node)
		}
	}
}

// ObserveReady tells the core whether the node is ready for clients.
func (c *Core) ObserveReady(ready bool) { c.unready = !ready }

// ObserveSigning tells the core whether the node can sign the feeds' roots.
func (c *Core) ObserveSigning(signs bool) { c.signsFeeds = signs }

// CheckSparing says why this node would not be granted a drain at once. It must first hear the others, so ask again for a while.
func (c *Core) CheckSparing() error {
	membership, self := c.membership(), c.seat.Node
	if membership.Protocol < ledger.Protocol9 || membership.Member(self) == nil {
		return nil
	}
	c.drains.selfUntil = c.now + servesFor
	if slices.ContainsFunc(membership.Drains, func(d state.Drain) bool { return d.Phase == state.Waiting && membership.Compete(d.Node, self) }) {
		return errors.New("a drain waits for its turn")
	}
	return c.drains.check(self)
}
