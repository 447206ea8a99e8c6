package paxos

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

const (
	stallTimeout    = 3 * grace // a leader that commits nothing for this long makes way
	handoverTimeout = 2 * planTimeout
)

// stewardship is the leader's work on the members. None of it is durable: the
// roster says what is wanted, and any leader takes up the work from there.
type stewardship struct {
	since      time.Duration
	beganAt    time.Duration // its present round
	leap       ledger.Round  // the last that it has tried to open far above all others
	succession *canvass      // for the next generation
	handover   *handover
	handovers  int // picks another successor after a failure
	askAt      time.Duration
	trimAt     time.Duration

	recent  [3]ledger.Height             // committed, at the last pulses
	soundAt map[ledger.Key]time.Duration // when each member was last seen fit for its parts
}

type handover struct {
	to      ledger.Key
	message *Handover
	until   time.Duration
}

// steward takes the one next step that brings the certified groups closer to the roster.
func (c *Core) steward() {
	if c.lead != nil && !c.fitToLead() {
		c.stepDown()
	}
	l := c.lead
	if l == nil || c.bid != nil || c.handingOver() {
		return
	}
	certified, roster := c.chain.charter(), c.roster()
	if l.charter.Round.Less(c.view.highest) || c.restarted(l.charter.Acceptors) {
		// Nothing may be able to commit until this is done, so it changes no nodes.
		c.startBid(certified.Acceptors.Nodes(), c.seat)
		return
	}
	if l.charter != certified {
		return
	}
	c.heal()
	c.trim()

	acceptors, matchmakers := c.seatable()
	unfit := c.congested || c.retiring
	switch {
	case c.head().Generation > roster.Generation || c.queued(state.Succeed):
	case roster.Generation == l.charter.Round.Generation &&
		(!slices.Equal(matchmakers, roster.Matchmakers.Nodes()) || c.restarted(roster.Matchmakers)):
		c.succeed(matchmakers)
	case (unfit || !slices.Contains(acceptors, c.seat.Node)) && c.handOver(acceptors):
	case !slices.Contains(acceptors, c.seat.Node):
	case roster.Generation > l.charter.Round.Generation || !slices.Equal(acceptors, certified.Acceptors.Nodes()):
		c.startBid(acceptors, c.seat)
	default:
		c.release()
	}
}

// fitToLead reports whether the leader hears a majority and gets its blocks committed.
func (c *Core) fitToLead() bool {
	l := c.lead
	if c.proposed.Height <= c.chain.committed.Height && !c.pool.waiting() && !l.charter.Round.Less(c.yielded) {
		l.movedAt = c.now
	}
	heard := 0
	for _, seat := range l.charter.Acceptors {
		if p := c.view.peers[seat.Node]; seat.Node == c.seat.Node || p != nil && c.now < p.aliveUntil+planTimeout {
			heard++
		}
	}
	return c.now < l.movedAt+stallTimeout && (heard >= l.charter.Acceptors.Majority() || c.now < l.since+planTimeout)
}

// head returns the roster as of the leader's last proposal.
func (c *Core) head() *state.Roster {
	if !c.chain.holds(c.proposed.Hash()) {
		return c.roster()
	}
	return c.chain.stateAfter(c.proposed.Hash()).Roster
}

// restarted reports whether a live node has an old seat in the group.
func (c *Core) restarted(group ledger.Group) bool {
	return slices.ContainsFunc(group, func(seat ledger.Seat) bool {
		p := c.peer(seat.Node)
		return p != nil && p.Life != seat.Life && c.caughtUp(seat.Node, c.chain.charter().Base.Height+1)
	})
}

// caughtUp reports whether a node is alive and has committed the given height, if there is one.
func (c *Core) caughtUp(node ledger.Key, height ledger.Height) bool {
	p := c.peer(node)
	return p != nil && p.Committed >= min(height, c.chain.committed.Height)
}

// keepsUp reports whether a node is alive and no more than a few pulses behind.
func (c *Core) keepsUp(node ledger.Key) bool {
	return c.caughtUp(node, max(c.lead.recent[0], c.chain.charter().Base.Height+1)) && !c.peer(node).Unfit
}

// seatable returns the nodes that the roster wants, once every newcomer among
// them keeps up and a majority is alive. Until then it returns the present ones.
func (c *Core) seatable() (acceptors, matchmakers []ledger.Key) {
	roster, present := c.roster(), c.chain.charter().Acceptors
	acceptors = roster.Keys(func(m *state.Member) bool { return m.Acceptor })
	matchmakers = roster.Keys(func(m *state.Member) bool { return m.Matchmaker })
	ready := func(nodes []ledger.Key, present ledger.Group) bool {
		alive := 0
		for _, node := range nodes {
			if _, seated := present.SeatOf(node); !seated && !c.keepsUp(node) {
				return false
			} else if c.alive(node) {
				alive++
			}
		}
		return alive > len(nodes)/2
	}
	if ready(acceptors, present) && ready(matchmakers, roster.Matchmakers) {
		return acceptors, matchmakers
	}
	return present.Nodes(), roster.Matchmakers.Nodes()
}

// succeed finds the next matchmakers' seats, and proposes them.
func (c *Core) succeed(nodes []ledger.Key) {
	l, roster := c.lead, c.roster()
	if v := l.succession; v == nil || !slices.Equal(v.nodes, nodes) || c.now > v.startedAt+planTimeout {
		// The time makes the question a new one, so that no old answer fits it.
		round := ledger.Round{Generation: roster.Generation + 1, Number: uint64(c.now), Leader: c.seat}
		l.succession, l.askAt = &canvass{round: round, nodes: nodes, startedAt: c.now}, 0
	}
	group := l.succession.group(roster.Matchmakers)
	if group != nil && !c.awaited(l.succession) {
		if !slices.Equal(group, roster.Matchmakers) {
			c.change(state.Change{Kind: state.Succeed, Matchmakers: group, Ready: l.succession.ready})
		}
		l.succession = nil
	} else if c.due(&l.askAt) {
		c.send(&Canvass{Round: l.succession.round, Certified: l.hash, Planned: true}, l.succession.silent()...)
	}
}

// handOver asks one of the next acceptors to open the next round. It prefers
// one that is seated already, whose links are warm. It reports whether there was one.
func (c *Core) handOver(acceptors []ledger.Key) bool {
	l := c.lead
	fit := slices.DeleteFunc(c.others(acceptors), func(node ledger.Key) bool { return !c.keepsUp(node) })
	seated := slices.DeleteFunc(slices.Clone(fit), func(node ledger.Key) bool { return !l.charter.Acceptors.Has(c.peer(node).Seat()) })
	if len(seated) > 0 && l.handovers < len(seated) {
		fit = seated
	}
	if len(fit) == 0 {
		return false
	}
	message := &Handover{Certified: l.hash, Generation: c.roster().Generation, Acceptors: acceptors}
	l.handover, l.askAt = &handover{fit[l.handovers%len(fit)], message, c.now + handoverTimeout}, 0
	l.handovers++
	return c.handingOver()
}

func (c *Core) handingOver() bool {
	l := c.lead
	if l.handover == nil || c.now >= l.handover.until {
		l.handover = nil
		return false
	}
	if c.due(&l.askAt) {
		c.send(l.handover.message, l.handover.to)
	}
	return true
}

func (c *Core) onHandover(from ledger.Key, m *Handover) {
	round := c.chain.committed.Round
	current := m.Certified == c.chain.committed.Charter && m.Generation == c.roster().Generation && round == c.view.opened
	if current && from == round.Leader.Node && c.bid == nil && !c.retiring && len(m.Acceptors) <= ledger.MaxGroupSeats {
		c.startBid(m.Acceptors, round.Leader)
	}
}

// heal gives the parts of a member that stays dead or behind to a spare. The
// member ends up released, and is not used again unless an operator asks.
func (c *Core) heal() {
	l, roster := c.lead, c.head()
	if c.ReplaceAfter == 0 || c.queued(state.Replace) {
		return
	}
	var failed ledger.Key
	for _, node := range roster.Keys((*state.Member).HasPart) {
		if _, known := l.soundAt[node]; !known || c.keepsUp(node) {
			l.soundAt[node] = c.now
		}
		if failed == (ledger.Key{}) && c.now > l.soundAt[node]+c.ReplaceAfter {
			failed = node
		}
	}
	if failed == (ledger.Key{}) {
		return
	}
	seats := func(spare ledger.Key) int { // of its hospital, once the failed member has gone
		at := roster.Member(spare).Enrolment.Hospital
		if at == roster.Member(failed).Enrolment.Hospital {
			return roster.Seats(at) - 1
		}
		return roster.Seats(at)
	}
	spares := roster.Keys(func(m *state.Member) bool {
		return c.alive(m.Key()) && roster.Heals(state.Swap{Old: failed, New: m.Key()})
	})
	if len(spares) > 0 {
		spare := slices.MinFunc(spares, func(a, b ledger.Key) int { return cmp.Compare(seats(a), seats(b)) })
		delete(l.soundAt, failed)
		c.change(state.Change{Kind: state.Replace, Swaps: []state.Swap{{Old: failed, New: spare}}})
	}
}
