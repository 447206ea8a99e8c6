package paxos

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	stallTimeout    = 3 * grace // a leader that commits nothing for this long makes way
	transferTimeout = 2 * planTimeout

	// A leader whose acceptors will not back its next round makes way too. Those that
	// still trust it would otherwise keep those that do not from electing another.
	maxSnubs = 2
)

// reconciler is the leader's work on the members. None of it is durable: the
// membership says what is wanted, and any leader takes up the work from there.
type reconciler struct {
	since      time.Duration // when the node began to lead
	beganAt    time.Duration // when its present round began
	succession *preVote      // for the next generation of matchmakers
	transfer   *transfer
	transfers  int           // counts attempts, so that each asks another node
	askAt      time.Duration // when to repeat the pre-vote or the leadership transfer
	snubs      int           // its pre-votes in this round that its own acceptors have not answered
	trimAt     time.Duration
	trimTo     ledger.Height // the last trim that it sought
	petitions  []*petition

	headway map[ledger.Key]headway       // for the status
	soundAt map[ledger.Key]time.Duration // when each member was last seen fit for its roles
}

// A transfer is the leader's request that another node open the next round.
type transfer struct {
	to      ledger.Key
	message *Transfer
	until   time.Duration
}

// reconcile takes the one next step that brings the certified groups closer to the membership.
func (c *Core) reconcile() {
	if c.lead != nil && !c.fitToLead() {
		c.stepDown()
	}
	l := c.lead
	if l == nil || c.campaign != nil || c.handingOver() {
		return
	}
	certified, membership := c.chain.Charter(), c.membership()
	if l.charter.Round.Less(c.view.highest) || c.restarted(l.charter.Acceptors) {
		// A rival has booked a higher round, or an acceptor needs a new seat. The log may be
		// stalled until there is a new round, so this one keeps the same nodes and waits for none.
		c.startCampaign(certified.Acceptors.Nodes(), c.seat)
		return
	}
	if l.charter != certified {
		return // the round has no certificate yet
	}
	c.pursuePetitions()
	c.heal()
	c.trim()

	acceptors, matchmakers := c.seatable()
	unfit := c.congested || c.retiring || c.outgoingFor(c.seat.Node, handOverAfter)
	leaving := !slices.Contains(acceptors, c.seat.Node)
	switch {
	case c.proposedMembership().Generation > membership.Generation || c.queued(state.Succeed):
		// Wait for the next matchmakers to be committed.
	case membership.Generation == l.charter.Round.Generation &&
		(!slices.Equal(matchmakers, membership.Matchmakers.Nodes()) || c.restarted(membership.Matchmakers)):
		c.succeed(matchmakers, false)
	case (unfit || leaving) && c.transferLeadership(acceptors):
		// Another node will open the next round.
	case leaving:
		// Wait until another node can.
	case membership.Generation > l.charter.Round.Generation || !slices.Equal(acceptors, certified.Acceptors.Nodes()):
		c.startCampaign(acceptors, c.seat)
	default:
		c.release()
	}
}

// fitToLead reports whether the leader hears a majority, has their backing and gets its blocks committed.
func (c *Core) fitToLead() bool {
	l := c.lead
	if c.signer.Proposed().Height <= c.chain.Height() && !c.hasWork() && !c.signer.Yielded(l.charter.Round) {
		l.movedAt = c.now
	}
	heard := 0
	for _, seat := range l.charter.Acceptors {
		if p := c.view.peers[seat.Node]; seat.Node == c.seat.Node || p != nil && c.now < p.aliveUntil+planTimeout {
			heard++
		}
	}
	return l.snubs < maxSnubs && c.now < l.movedAt+stallTimeout && (heard >= l.charter.Acceptors.Majority() || c.now < l.since+planTimeout)
}

// proposedMembership returns the membership as of the leader's last proposal.
func (c *Core) proposedMembership() *state.Membership {
	if !c.chain.Holds(c.signer.Proposed().Hash()) {
		return c.membership()
	}
	return c.chain.StateAfter(c.signer.Proposed().Hash()).Membership
}

// restarted reports whether a node with a seat in the group has since restarted, and has caught
// up enough to be given a new one.
func (c *Core) restarted(group ledger.Group) bool {
	return slices.ContainsFunc(group, func(seat ledger.Seat) bool {
		p := c.peer(seat.Node)
		return p != nil && p.Incarnation != seat.Incarnation && !c.suspects(seat.Node) && c.caughtUp(seat.Node, c.chain.Charter().Base.Height+1)
	})
}

// caughtUp reports whether a node is alive, and has committed the given height or else all that this one has.
func (c *Core) caughtUp(node ledger.Key, height ledger.Height) bool {
	p := c.peer(node)
	return p != nil && p.Committed >= min(height, c.chain.Height())
}

// keepsUp reports whether a node is alive and no more than a few heartbeats behind.
func (c *Core) keepsUp(node ledger.Key) bool {
	return c.caughtUp(node, max(c.view.recent[0], c.chain.Charter().Base.Height+1)) && !c.peer(node).Unfit
}

// seatable returns the nodes that the membership wants, once they are ready. Until then it returns the present ones.
func (c *Core) seatable() (acceptors, matchmakers []ledger.Key) {
	membership := c.membership()
	if c.wantedAreReady() {
		return membership.Keys(state.IsAcceptor), membership.Keys(state.IsMatchmaker)
	}
	return c.chain.Charter().Acceptors.Nodes(), membership.Matchmakers.Nodes()
}

// wantedAreReady reports whether, in each group that the membership wants, every newcomer keeps up and a majority is alive.
func (c *Core) wantedAreReady() bool {
	membership := c.membership()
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
	return ready(membership.Keys(state.IsAcceptor), c.chain.Charter().Acceptors) && ready(membership.Keys(state.IsMatchmaker), membership.Matchmakers)
}

// succeed finds the next matchmakers' seats, and proposes them: always, or only if they differ from the present ones.
func (c *Core) succeed(nodes []ledger.Key, always bool) {
	l, membership := c.lead, c.membership()
	if v := l.succession; v == nil || !slices.Equal(v.nodes, nodes) || c.now > v.startedAt+planTimeout {
		// The round is never opened. Its number is the time, so that no answer to an earlier pre-vote fits it.
		round := ledger.Round{Generation: membership.Generation + 1, Number: uint64(c.now), Leader: c.seat}
		l.succession, l.askAt = &preVote{round: round, nodes: nodes, startedAt: c.now}, 0
	}
	group := l.succession.group(membership.Matchmakers)
	if group != nil && !c.awaited(l.succession) {
		if always || !slices.Equal(group, membership.Matchmakers) {
			c.change(state.Change{Kind: state.Succeed, Matchmakers: group, Ready: l.succession.ready})
		}
		l.succession = nil
	} else if c.due(&l.askAt) {
		c.send(&PreVote{Round: l.succession.round, Certified: l.hash, Planned: true, Clock: c.clock()}, l.succession.silent()...)
	}
}

// transferLeadership asks one of the next acceptors to open the next round. It prefers one that is seated
// already, whose links are warm; then a prompt one; then one with few writers. It reports whether there was one.
func (c *Core) transferLeadership(acceptors []ledger.Key) bool {
	l := c.lead
	fit := slices.DeleteFunc(c.others(acceptors), func(node ledger.Key) bool { return !c.keepsUp(node) || c.suspects(node) || c.outgoingFor(node, 0) })
	seated := slices.DeleteFunc(slices.Clone(fit), func(node ledger.Key) bool { return !l.charter.Acceptors.Has(c.peer(node).Seat()) })
	if len(seated) > 0 && l.transfers < len(seated) {
		fit = seated
	}
	if len(fit) == 0 {
		return false
	}
	intake := func(node ledger.Key) int { rate, _ := c.mempool.Intake(node); return rate }
	slices.SortStableFunc(fit, func(a, b ledger.Key) int { return cmp.Compare(intake(a), intake(b)) })
	c.promptFirst(fit)
	message := &Transfer{Certified: l.hash, Generation: c.membership().Generation, Acceptors: acceptors}
	l.transfer, l.askAt = &transfer{fit[l.transfers%len(fit)], message, c.now + transferTimeout}, 0
	l.transfers++
	return c.handingOver()
}

// handingOver reports whether a leadership transfer is under way, and repeats the request if it is due.
func (c *Core) handingOver() bool {
	l := c.lead
	if l.transfer == nil || c.now >= l.transfer.until {
		l.transfer = nil
		return false
	}
	if c.due(&l.askAt) {
		c.send(l.transfer.message, l.transfer.to)
	}
	return true
}

// onTransfer campaigns for the next round, if the present leader asks and both have committed the same round.
func (c *Core) onTransfer(from ledger.Key, m *Transfer) {
	round := c.chain.Committed().Round
	current := m.Certified == c.chain.Committed().Charter && m.Generation == c.membership().Generation && round == c.view.opened
	if current && from == round.Leader.Node && c.campaign == nil && !c.retiring && len(m.Acceptors) <= ledger.MaxGroupSeats {
		c.startCampaign(m.Acceptors, round.Leader)
	}
}
