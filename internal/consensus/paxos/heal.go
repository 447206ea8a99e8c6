package paxos

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// watchFor is how long an acceptor goes on watching a member after the leader last asked about it.
const watchFor = 3 * petitionFor

// A watch is one acceptor's own look at a member that the leader takes for failed. Acceptors
// do not otherwise hear from each other, so it sends heartbeats to that member and to the spare.
type watch struct {
	spare          ledger.Key
	soundAt, until time.Duration
}

// heal seeks witnesses for giving a spare the roles of each member that is dead or behind. It asks from the
// start, since each witness must watch for ReplaceAfter. The member ends up released, and is not used again unless an operator asks.
func (c *Core) heal() {
	l, membership := c.lead, c.proposedMembership()
	if c.ReplaceAfter == 0 || c.queued(state.Heal) {
		return
	}
	for _, node := range membership.Keys((*state.Member).HasRole) {
		if _, known := l.soundAt[node]; !known || c.keepsUp(node) {
			l.soundAt[node] = c.now
		} else if c.now > l.soundAt[node]+aliveFor {
			c.seek(state.Deed{Kind: state.Heal, Node: node, Spare: c.bestSpare(membership, node)})
		}
	}
}

// bestSpare returns a live spare that may take a failed member's roles, or zero. It prefers
// the hospital that has the fewest roles, not counting the failed member's.
func (c *Core) bestSpare(membership *state.Membership, failed ledger.Key) ledger.Key {
	held := func(spare ledger.Key) int {
		at := membership.Member(spare).Enrolment.Hospital
		if at == membership.Member(failed).Enrolment.Hospital {
			return membership.RolesAt(at) - 1
		}
		return membership.RolesAt(at)
	}
	spares := membership.Keys(func(m *state.Member) bool { return m.Spare() && c.alive(m.Key()) && membership.Heals(failed, m.Key()) })
	if len(spares) == 0 {
		return ledger.Key{}
	}
	return slices.MinFunc(spares, func(a, b ledger.Key) int { return cmp.Compare(held(a), held(b)) })
}

// watch starts or prolongs the watch on a member that has a role.
func (c *Core) watch(node, spare ledger.Key) {
	if m := c.membership().Member(node); m != nil && m.HasRole() && c.ReplaceAfter > 0 {
		w := cmp.Or(c.watches[node], &watch{soundAt: c.now})
		c.watches[node], w.spare, w.until = w, spare, c.now+watchFor
	}
}

// keepWatch runs at each heartbeat, and so at times that the leader cannot choose.
func (c *Core) keepWatch() {
	for _, node := range slices.SortedFunc(maps.Keys(c.watches), ledger.Key.Compare) {
		w := c.watches[node]
		if c.now > w.until {
			delete(c.watches, node)
			continue
		}
		if c.keepsUp(node) {
			w.soundAt = c.now
		}
		c.sendHeartbeat(node, false)
		if m := c.membership().Member(w.spare); m != nil && m.Spare() {
			c.sendHeartbeat(w.spare, false)
		}
	}
}

// findsFailed reports whether this node has watched the member stay dead or behind for ReplaceAfter.
func (c *Core) findsFailed(node ledger.Key) bool {
	w := c.watches[node]
	return w != nil && c.now > w.soundAt+c.ReplaceAfter
}
