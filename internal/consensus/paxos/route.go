package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A gateway's link carries each of its batches once for every receiver, so the busiest gateway's
// fills while others are idle. The leader sees what all of them send. It plans detours that even
// out the links (detour.go), and puts them in its heartbeats.
//
// The leader, and a majority of the acceptors, are still sent every batch directly.
// So a detour that fails delays only its own receiver, which asks for what it lacks.

const (
	// A node carries detours once it has kept within maxLagBlocks of the leader for steadyFor.
	maxLagBlocks = 32
	steadyFor    = time.Second

	warmUpBytes = 5 << 20
)

// A Route is how a gateway's batches reach the receivers.
type Route struct {
	Direct  []ledger.Key // perhaps including the gateway
	Detours []Detour
}

// Route returns the route for the batches of this node's own gateway.
func (c *Core) Route() Route {
	r := Route{Direct: c.receivers()}
	for _, d := range c.view.detours {
		// The plan may be older than the receivers, or than the leader.
		sound := slices.Contains(r.Direct, d.Via) && slices.Contains(r.Direct, d.To) && d.To != c.Leader().Node
		if d.Gateway == c.seat.Node && sound {
			r.Direct = slices.DeleteFunc(r.Direct, func(node ledger.Key) bool { return node == d.To })
			r.Detours = append(r.Detours, d)
		}
	}
	return r
}

// receivers lists the nodes that every batch should reach, perhaps including this one.
func (c *Core) receivers() []ledger.Key {
	nodes := append(c.chain.charter().Acceptors.Nodes(), c.membership().Keys(isLearner)...)
	if leader := c.Leader().Node; leader != (ledger.Key{}) {
		nodes = append(nodes, leader)
	}
	slices.SortFunc(nodes, ledger.Key.Compare)
	return slices.Compact(nodes)
}

// passOn sends a batch that has come from its gateway to the nodes that get it by way of this one.
func (c *Core) passOn(m *Submit, detours []Detour) {
	if !c.seated(m.ID.Gateway.Node) {
		return
	}
	var to []ledger.Key
	for _, d := range detours {
		if d.Via == c.seat.Node && c.seated(d.To) {
			to = append(to, d.To)
		}
	}
	if c.warmsUp(m) {
		to = c.receivers()
	}
	c.send(m, c.others(to)...)
}

// warmsUp reports whether this node, as a newcomer to a busy log, should pass the batch on to all. They have no need
// of it. But it is about to be given a leaver's writers, and an unused connection takes many round trips to get up to speed.
func (c *Core) warmsUp(m *Submit) bool {
	p, self := &c.mempool, c.membership().Member(c.seat.Node)
	if self == nil || !self.Acceptor || c.chain.charter().Acceptors.Has(c.seat) {
		p.warmed = 0
		return false
	}
	bytes := ledger.Size(m)
	if bytes <= maxQuietBytes || p.warmed >= warmUpBytes {
		return false
	}
	p.warmed += bytes
	return true
}

// planDetours brings the leader's plan up to date.
func (c *Core) planDetours() {
	l := c.lead
	if c.now < l.since+aliveFor {
		return // it has yet to hear from the others, and keeps to its predecessor's plan
	}
	t := traffic{leader: c.seat.Node, nodes: c.receivers(), acceptors: l.charter.Acceptors.Nodes(), intake: map[ledger.Key]int{}}
	c.promptFirst(t.nodes)
	// A leaver that has lost its seat may be released at any moment.
	staying := slices.Concat(t.acceptors, c.membership().Keys((*state.Member).HasRole))
	for _, node := range t.nodes {
		t.intake[node] = c.mempool.intake(node)
		p := c.peer(node)
		switch at, lagged := l.laggedAt[node]; {
		case node == t.leader, !slices.Contains(staying, node):
		case p == nil, p.Unfit, p.Committed+maxLagBlocks < c.chain.committed.Height:
			l.laggedAt[node] = c.now
		case !lagged, c.now > at+steadyFor:
			t.carriers = append(t.carriers, node)
		}
	}
	c.view.detours = t.plan(c.view.detours)
}
