package paxos

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// heal seeks witnesses for giving a spare the roles of each member that is dead or behind. It asks from the
// start, since each witness must watch for ReplaceAfter. The member ends up released, and is not used again unless an operator asks.
func (r *reconciler) heal() {
	membership := r.proposedMembership()
	if r.ReplaceAfter == 0 || r.leader.queued(state.Heal) {
		return
	}
	for _, node := range membership.Keys((*state.Member).HasRole) {
		if _, known := r.soundAt[node]; !known || r.view.keepsUp(node) {
			r.soundAt[node] = r.now
		} else if r.now > r.soundAt[node]+aliveFor {
			r.seek(state.Deed{Kind: state.Heal, Node: node, Spare: r.bestSpare(membership, node)})
		}
	}
}

// bestSpare returns a live spare that may take a failed member's roles, or zero. It prefers
// the hospital that has the fewest roles, not counting the failed member's.
func (r *reconciler) bestSpare(membership *state.Membership, failed ledger.Key) ledger.Key {
	held := func(spare ledger.Key) int {
		at := membership.Member(spare).Enrolment.Hospital
		if at == membership.Member(failed).Enrolment.Hospital {
			return membership.RolesAt(at) - 1
		}
		return membership.RolesAt(at)
	}
	spares := membership.Keys(func(m *state.Member) bool {
		return m.Spare() && r.view.alive(m.Key()) && membership.Heals(failed, m.Key())
	})
	if len(spares) == 0 {
		return ledger.Key{}
	}
	return slices.MinFunc(spares, func(a, b ledger.Key) int { return cmp.Compare(held(a), held(b)) })
}
