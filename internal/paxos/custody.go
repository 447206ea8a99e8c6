package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

// The leader decides when a copy of the log may go: a whole member's, by a release,
// or everyone's oldest entries, by a trim. No other node checks these decisions,
// so the promise that no entry is lost rests on this file.

const (
	leapRounds = 1000 // far more than rivals can have tried
	trimEvery  = 250 * time.Millisecond
)

// release lets departing members go once nothing can need them: they are in no
// certified group and no later booking, and a majority of the acceptors that
// stay hold the whole log up to their last block.
func (c *Core) release() {
	certified, roster := c.chain.charter(), c.roster()
	departing := c.head().Keys((*state.Member).Departing)
	if len(departing) == 0 || c.head() != roster && !slices.Equal(departing, roster.Keys((*state.Member).Departing)) {
		return
	}
	departing = slices.DeleteFunc(departing, func(node ledger.Key) bool {
		return slices.Contains(certified.Acceptors.Nodes(), node) || slices.Contains(certified.Matchmakers().Nodes(), node)
	})
	if len(departing) == 0 {
		return
	}
	holders := c.count(certified.Acceptors, func(p *Pulse) bool {
		return c.head().Member(p.Seat().Node).Acceptor && p.Holding.Covers(roster, certified.Base.Height+1)
	})
	// These have raised their floors, and so will book no group with a departing seat carried over.
	informed := c.count(certified.Matchmakers(), func(p *Pulse) bool { return p.Committed > certified.Base.Height })
	if holders < certified.Acceptors.Majority() || informed < certified.Matchmakers().Majority() || c.queued(state.Release) {
		return
	}
	// One that is not heard from may hold a rival's booking of the old group, just above this round,
	// which no election could settle once that group is gone. So first the log leaps over any such round.
	if l := c.lead; informed < len(certified.Matchmakers()) && l.leap != certified.Round {
		if c.now > l.beganAt+planTimeout {
			l.leap = c.nextRound()
			l.leap.Number += leapRounds
			c.bidFor(l.leap, certified.Acceptors.Nodes(), c.seat)
		}
		return
	}
	for _, node := range departing {
		c.change(state.Change{Kind: state.Release, Node: node})
	}
}

// count counts the group's live, present seats whose pulse passes the test.
func (c *Core) count(group ledger.Group, test func(*Pulse) bool) int {
	n := 0
	for _, seat := range group {
		if p := c.peer(seat.Node); p != nil && p.Seat() == seat && test(p) {
			n++
		}
	}
	return n
}

// trim raises KeepFrom to what a majority of acceptors can do without, so that
// no one node's clock, setting or lie discards anything.
func (c *Core) trim() {
	l, keepFrom := c.lead, c.head().KeepFrom
	if c.now < l.trimAt {
		return
	}
	l.trimAt = c.now + trimEvery
	var heights []ledger.Height
	c.count(l.charter.Acceptors, func(p *Pulse) bool {
		heights = append(heights, min(p.Holding.Dispensable, c.chain.committed.Height))
		return true
	})
	slices.Sort(heights)
	if i := len(heights) - l.charter.Acceptors.Majority(); i >= 0 && heights[i] > keepFrom {
		c.change(state.Change{Kind: state.Trim, KeepFrom: heights[i]})
	}
}
