package paxos

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A seated liar can stall the log in more ways than can be listed, but it must not be able to prevent its own
// replacement. So each node times what operators ask for, and when that is overdue it suspects
//
//   - the members that are on their way out, if they are a minority of the acceptors, and
//   - a leader that keeps a request out of the log, or opens no round for newcomers that are ready.
//
// A suspect is treated as a dead node would be, as far as leading goes: nobody waits for it, backs its campaigns
// or believes its word on rounds. Its votes and its blocks in the certified round still count, so appends go
// on. If a majority suspect the leader, an ordinary election follows. Suspicion bears on nothing but progress.

const (
	// overdueAfter is how long one leader has to commit a request, and again to seat ready newcomers.
	overdueAfter = 2 * time.Second
	// distrustFor is how long a leader that failed to is then suspected.
	distrustFor = 30 * time.Second

	// A member is suspected suspectAfter the request that it should go. An honest leader has handed over by then.
	handOverAfter = 2500 * time.Millisecond
	suspectAfter  = 4 * time.Second

	// If no other node opens a round in pardonAfter, the log may need the suspects. For as long again, there are none.
	pardonAfter = 5 * time.Second
)

// suspicion is one node's timing of what operators have asked for.
type suspicion struct {
	outgoingSince map[ledger.Key]time.Duration

	leader       ledger.Key    // the one that is being timed
	requestSince time.Duration // it has had the oldest held request since then
	readySince   time.Duration // the newcomers have been ready since then
	readyPause   time.Duration // no leader is blamed for newcomers before this, in case no leader can seat them

	distrusted    ledger.Key
	distrustUntil time.Duration
	forRequest    bool // committing the request ends the distrust

	stuckSince, pardonUntil time.Duration
}

// outgoing lists the seated members that are leaving or revoked.
func outgoing(membership *state.Membership) []ledger.Key {
	return membership.Keys(func(m *state.Member) bool { return m.IsLeaver() || m.HasRole() && membership.IsRevoked(m.Key()) })
}

// suspects reports whether a node is to be treated as dead in elections and campaigns.
func (c *Core) suspects(node ledger.Key) bool {
	s := &c.suspicion
	overdue := c.outgoingFor(node, suspectAfter) || node == s.distrusted && c.now < s.distrustUntil
	return overdue && node != c.seat.Node && c.now >= s.pardonUntil
}

// outgoingFor reports whether a node has been on its way out for at least d.
func (c *Core) outgoingFor(node ledger.Key, d time.Duration) bool {
	since, is := c.suspicion.outgoingSince[node]
	return is && c.now >= since+d
}

// timeRequests brings the suspicion up to date, at each heartbeat.
func (c *Core) timeRequests() {
	s := &c.suspicion
	c.timeOutgoing()
	c.timeLeader()
	anyone := c.suspects(s.distrusted) || slices.ContainsFunc(slices.Collect(maps.Keys(s.outgoingSince)), c.suspects)
	if !anyone || c.trustedLeaderAlive() {
		s.stuckSince = c.now
	} else if c.now > s.stuckSince+pardonAfter {
		s.pardonUntil, s.distrustUntil = c.now+pardonAfter, 0
	}
	// A campaign may hang on a false list or tip that a suspect gave it earlier.
	if b := c.campaign; b != nil && !b.heedsSuspects && slices.ContainsFunc(b.answers, func(a *Answer) bool { return c.suspects(a.Statement.By.Node) }) {
		c.campaign = nil
	}
}

func (c *Core) timeOutgoing() {
	s, nodes, acceptors := &c.suspicion, outgoing(c.membership()), c.chain.Charter().Acceptors
	for _, h := range c.held {
		nodes = append(nodes, h.outgoing...)
	}
	staying := slices.DeleteFunc(acceptors.Nodes(), func(node ledger.Key) bool { return slices.Contains(nodes, node) })
	if len(staying) < acceptors.Majority() {
		nodes = nil
	}
	maps.DeleteFunc(s.outgoingSince, func(node ledger.Key, _ time.Duration) bool { return !slices.Contains(nodes, node) })
	for _, node := range nodes {
		if _, known := s.outgoingSince[node]; !known {
			s.outgoingSince[node] = c.now
		}
	}
}

func (c *Core) timeLeader() {
	s, leader := &c.suspicion, c.view.leader.Leader.Node
	other := leader != s.leader || c.lead != nil || !c.trustedLeaderAlive() || c.now < s.pardonUntil
	if other || len(c.held) == 0 {
		s.requestSince = c.now
	}
	if other || !c.probeNewcomers() || c.now < s.readyPause {
		s.readySince = c.now
	}
	s.leader = leader
	if c.now > min(s.requestSince, s.readySince)+overdueAfter {
		s.distrusted, s.distrustUntil, s.forRequest = leader, c.now+distrustFor, s.requestSince < s.readySince
		s.readyPause = c.now + distrustFor
	}
}

// noteDecided is called when the oldest held request is done with. A leader that was merely slow is trusted again.
func (c *Core) noteDecided() {
	s := &c.suspicion
	if s.requestSince = c.now; s.forRequest && s.distrusted == c.chain.Committed().Round.Leader.Node {
		s.distrustUntil, s.readyPause = 0, 0
	}
}

// probeNewcomers reports whether the wanted groups are not the certified ones, though this acceptor finds them ready.
// It asks them itself, and asks them to follow the log, since a corrupt leader would not.
func (c *Core) probeNewcomers() bool {
	certified, membership := c.chain.Charter(), c.membership()
	settled := slices.Equal(membership.Keys(state.IsAcceptor), certified.Acceptors.Nodes()) &&
		slices.Equal(membership.Keys(state.IsMatchmaker), certified.Matchmakers().Nodes())
	if settled || !certified.Acceptors.Has(c.seat) {
		return false
	}
	probe := c.ownHeartbeat()
	probe.IsLearner = true
	c.send(probe, c.others(membership.Keys((*state.Member).HasRole))...)
	return c.wantedAreReady()
}

// trustedLeaderAlive reports whether a leader has been heard lately, and is no suspect.
func (c *Core) trustedLeaderAlive() bool {
	return c.lead != nil || c.leaderAlive() && !c.suspects(c.view.leader.Leader.Node)
}

// heedsSuspect reports whether a suspect's message is taken.
func (c *Core) heedsSuspect(message Message) bool {
	switch m := message.(type) {
	case *PreVote, *Book, *Stop, *Prepare, *Transfer:
		return false
	case *Propose:
		return m.Round == c.chain.Committed().Round
	case *Answer:
		// The other nodes have had their chance to make a quorum without it.
		b := c.campaign
		if b != nil && c.now > b.startedAt+2*grace {
			b.heedsSuspects = true
		}
		return m.Statement.Kind == ledger.KindReady || b != nil && b.heedsSuspects
	default:
		return true
	}
}

// discount returns a suspect's heartbeat without its claims about rounds, and about blocks that this leader lacks.
// A newcomer hears of a request later than the acceptors do. It doubts a leaver's rounds at once, or
// it would pass them on as its own word after the acceptors had stopped listening.
func (c *Core) discount(from ledger.Key, m *Heartbeat) *Heartbeat {
	suspect := c.suspects(from)
	if !suspect && (!c.outgoingFor(from, 0) || c.chain.Charter().Acceptors.Has(c.seat)) {
		return m
	}
	p := *m
	p.Highest, p.Campaigning = ledger.Round{}, ledger.Round{}
	if !suspect {
		return &p
	}
	if p.Leading != nil && p.Leading.Tip.Round != c.chain.Committed().Round {
		p.Leading = nil
	}
	if c.lead != nil {
		p.Committed = min(p.Committed, c.chain.Height())
	}
	return &p
}
