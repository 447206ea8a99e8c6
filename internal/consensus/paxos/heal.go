package paxos

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// heal gives the roles of a member that stays dead or behind to a spare. The
// member ends up released, and is not used again unless an operator asks.
func (c *Core) heal() {
	l, membership := c.lead, c.proposedMembership()
	if c.ReplaceAfter == 0 || c.queued(state.Replace) {
		return
	}
	var failed ledger.Key
	for _, node := range membership.Keys((*state.Member).HasRole) {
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
	// Prefer the hospital that has the fewest roles, not counting the failed member's.
	held := func(spare ledger.Key) int {
		at := membership.Member(spare).Enrolment.Hospital
		if at == membership.Member(failed).Enrolment.Hospital {
			return membership.RolesAt(at) - 1
		}
		return membership.RolesAt(at)
	}
	spares := membership.Keys(func(m *state.Member) bool {
		return c.alive(m.Key()) && membership.Heals(state.Swap{Old: failed, New: m.Key()})
	})
	if len(spares) > 0 {
		spare := slices.MinFunc(spares, func(a, b ledger.Key) int { return cmp.Compare(held(a), held(b)) })
		delete(l.soundAt, failed)
		c.change(state.Change{Kind: state.Replace, Swaps: []state.Swap{{Old: failed, New: spare}}})
	}
}
