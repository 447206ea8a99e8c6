package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// This file says when a copy of the log may go: a whole member's, by a release, or everyone's
// oldest entries, by a trim. The leader suggests either, and witnesses decide (witness.go).

const (
	trimEvery = 250 * time.Millisecond

	// A leaver's writers are given drainFor to move. They have gone once it has sent no entry for drainedAfter.
	drainFor     = time.Second
	drainedAfter = 50 * time.Millisecond
)

// release seeks witnesses for the release of each leaver that is in no certified group. While leavers
// still send packs it waits, for at most drainFor, since a released key's are not taken.
func (c *Core) release() {
	certified, membership := c.chain.Charter(), c.proposedMembership()
	leavers := slices.DeleteFunc(membership.Keys((*state.Member).IsLeaver), func(node ledger.Key) bool {
		return slices.Contains(certified.Acceptors.Nodes(), node) || slices.Contains(certified.Matchmakers().Nodes(), node)
	})
	sending := slices.ContainsFunc(leavers, func(node ledger.Key) bool {
		_, idle := c.mempool.Intake(node)
		return idle < drainedAfter
	})
	if sending && c.now < c.lead.beganAt+drainFor || c.queued(state.Release) {
		return
	}
	blocked := false
	for _, node := range leavers {
		p := c.seek(state.Deed{Kind: state.Release, Node: node})
		cleared := len(p.change.Clearances)
		blocked = blocked || c.now > p.since+planTimeout && len(p.change.Witnesses) >= certified.Acceptors.Majority() &&
			cleared >= certified.Matchmakers().Majority() && cleared < membership.ClearancesFor(membership.Member(node), certified)
	}
	if blocked {
		// A silent matchmaker may hold a rival's booking of the old group. A new generation voids every such booking.
		c.succeed(certified.Matchmakers().Nodes(), true)
	}
}

// stays reports whether the committed membership wants a node as an acceptor.
func (c *Core) stays(node ledger.Key) bool {
	m := c.membership().Member(node)
	return m != nil && m.Acceptor
}

// takesOver reports whether this acceptor stays, and has on its own disk all that is to be kept of the
// earlier rounds. Those are the only rounds in which a leaver that may be released had a seat.
func (c *Core) takesOver() bool {
	last := c.chain.Charter().Base.Height
	return c.stays(c.seat.Node) && c.holding.synced() > last && c.holding.Covers(c.membership(), last)
}

// clears reports whether this matchmaker lists no booking of a leaver, and will make none. mayBook takes only
// the certified or the wanted acceptors, so it is enough to have synced the blocks by which the leaver is neither.
func (c *Core) clears(leaver ledger.Key) bool {
	c.signer.RaiseFloor(c.chain.Committed().Round)
	synced := c.holding.synced() >= max(c.chain.Charter().Base.Height+1, c.membership().Member(leaver).Changed)
	return synced && !slices.ContainsFunc(c.signer.Bookings(), func(b safety.Booking) bool {
		return slices.Contains(b.Acceptors.Nodes(), leaver)
	})
}

// trim seeks witnesses for raising KeepFrom to what a majority of the acceptors say that they can do without.
func (c *Core) trim() {
	l, keepFrom := c.lead, c.proposedMembership().KeepFrom
	if c.now < l.trimAt {
		return
	}
	l.trimAt = c.now + trimEvery
	var heights []ledger.Height
	deed, markers := state.Deed{Kind: state.Trim}, map[ledger.Hash]int{}
	for _, seat := range l.charter.Acceptors {
		if p := c.peer(seat.Node); p != nil && p.Seat() == seat {
			heights = append(heights, min(p.Holding.Dispensable, c.chain.Height()))
			if markers[p.Holding.Archive]++; markers[p.Holding.Archive] >= l.charter.Acceptors.Majority() && c.proposedMembership().Archive == (ledger.Hash{}) {
				deed.Archive = p.Holding.Archive
			}
		}
	}
	slices.Sort(heights)
	i := len(heights) - l.charter.Acceptors.Majority()
	// If the last trim failed, an acceptor may be claiming more than it will sign for.
	if i > 0 && keepFrom < l.trimTo && heights[i-1] > keepFrom {
		i--
	}
	if i >= 0 && heights[i] > keepFrom {
		l.trimTo, deed.KeepFrom = heights[i], heights[i]
		c.seek(deed)
	}
}
