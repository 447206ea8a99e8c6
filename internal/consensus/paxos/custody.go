package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// The leader decides when a copy of the log may go: a whole member's, by a release,
// or everyone's oldest entries, by a trim. No other node checks these decisions,
// so the promise that no entry is lost rests on this file.

const (
	leapRounds = 1000 // far more than rivals can have tried
	trimEvery  = 250 * time.Millisecond

	// A leaver's writers are given drainFor to move. They have gone once it has sent no entry for drainedAfter.
	drainFor     = time.Second
	drainedAfter = 50 * time.Millisecond
)

// release lets leavers go once nothing can need them: they are in no
// certified group and no later booking, and a majority of the acceptors that
// stay hold the whole log up to their last block. While they still send
// batches it waits, for at most drainFor, since a released key's are not taken.
func (c *Core) release() {
	certified, membership := c.chain.charter(), c.membership()
	leavers := c.proposedMembership().Keys((*state.Member).IsLeaver)
	if len(leavers) == 0 || c.proposedMembership() != membership && !slices.Equal(leavers, membership.Keys((*state.Member).IsLeaver)) {
		return // there are no leavers, or a change to them has yet to be committed
	}
	leavers = slices.DeleteFunc(leavers, func(node ledger.Key) bool {
		return slices.Contains(certified.Acceptors.Nodes(), node) || slices.Contains(certified.Matchmakers().Nodes(), node)
	})
	sending := slices.ContainsFunc(leavers, func(node ledger.Key) bool {
		_, idle := c.mempool.Intake(node)
		return idle < drainedAfter
	})
	if len(leavers) == 0 || sending && c.now < c.lead.beganAt+drainFor {
		return
	}
	holders := c.count(certified.Acceptors, func(p *Heartbeat) bool {
		return c.proposedMembership().Member(p.Seat().Node).Acceptor && p.Holding.Covers(membership, certified.Base.Height+1)
	})
	// Matchmakers that have committed a block of this round will book no more groups with a leaver's seat.
	informed := c.count(certified.Matchmakers(), func(p *Heartbeat) bool { return p.Committed > certified.Base.Height })
	if holders < certified.Acceptors.Majority() || informed < certified.Matchmakers().Majority() || c.queued(state.Release) {
		return
	}
	// Any other matchmaker may hold a rival's booking of the old group, just above this round.
	// No election could settle that once the group is gone. So the leader first opens a round
	// far above any such booking, whose certificate makes them all void.
	if l := c.lead; informed < len(certified.Matchmakers()) && l.leap != certified.Round {
		if c.now > l.beganAt+planTimeout {
			l.leap = c.nextRound()
			l.leap.Number += leapRounds
			c.campaignFor(l.leap, certified.Acceptors.Nodes(), c.seat)
		}
		return
	}
	for _, node := range leavers {
		c.change(state.Change{Kind: state.Release, Node: node})
	}
}

// trim raises KeepFrom to what a majority of acceptors can do without, so that
// no other node's clock, setting or lie is enough to discard anything.
func (c *Core) trim() {
	l, keepFrom := c.lead, c.proposedMembership().KeepFrom
	if c.now < l.trimAt {
		return
	}
	l.trimAt = c.now + trimEvery
	var heights []ledger.Height
	for _, p := range c.currentHeartbeats(l.charter.Acceptors) {
		heights = append(heights, min(p.Holding.Dispensable, c.chain.committed.Height))
	}
	slices.Sort(heights)
	if i := len(heights) - l.charter.Acceptors.Majority(); i >= 0 && heights[i] > keepFrom {
		c.change(state.Change{Kind: state.Trim, KeepFrom: heights[i]})
	}
}

// currentHeartbeats returns the last heartbeat of each of the group's seats that is alive and has not restarted.
func (c *Core) currentHeartbeats(group ledger.Group) (heartbeats []*Heartbeat) {
	for _, seat := range group {
		if p := c.peer(seat.Node); p != nil && p.Seat() == seat {
			heartbeats = append(heartbeats, p)
		}
	}
	return heartbeats
}

// count counts those of the group's current heartbeats that pass the test.
func (c *Core) count(group ledger.Group, test func(*Heartbeat) bool) (n int) {
	for _, p := range c.currentHeartbeats(group) {
		if test(p) {
			n++
		}
	}
	return n
}
