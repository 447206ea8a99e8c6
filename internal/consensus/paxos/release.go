package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// This file says when a copy of the log may go: a whole member's, by a release, or everyone's
// oldest entries, by a trim. The leader suggests either, and witnesses decide (witness.go).
// Who archives what is another matter, in package archiver.

const (
	trimEvery = 250 * time.Millisecond // between looks at what may be dropped, since each trim takes a record in the log

	// A leaver's writers are given drainFor to move. They have gone once it has sent no entry for drainedAfter.
	drainFor     = time.Second
	drainedAfter = 50 * time.Millisecond
)

// release seeks witnesses for the release of each leaver that is in no certified group. While leavers
// still send packs it waits, for at most drainFor, since a released key's are not taken.
func (r *reconciler) release() {
	certified := r.chain.Charter()
	membership := r.proposedMembership()
	leavers := slices.DeleteFunc(membership.Keys((*state.Member).IsLeaver), func(node ledger.Key) bool {
		return slices.Contains(certified.Acceptors.Nodes(), node) || slices.Contains(certified.Matchmakers().Nodes(), node)
	})
	r.view.noteDepartures(leavers)
	sending := slices.ContainsFunc(leavers, func(node ledger.Key) bool { return r.mempool.Idle(node) < drainedAfter })
	if sending && r.now < r.beganAt+drainFor || r.leader.queued(state.Release) {
		return
	}
	blocked := false
	for _, node := range leavers {
		if leaver := membership.Member(node); r.view.awaitsReading(leaver) || r.membership().AwaitsStores(leaver, certified) {
			continue
		}
		p := r.seek(state.Deed{Kind: state.Release, Node: node})
		cleared := len(p.change.Clearances)
		blocked = blocked || r.now > p.since+planTimeout && len(p.change.Witnesses) >= certified.Acceptors.Majority() &&
			cleared >= certified.Matchmakers().Majority() && cleared < membership.ClearancesFor(membership.Member(node), certified)
	}
	if blocked {
		// A silent matchmaker may hold a rival's booking of the old group. A new generation voids every such booking.
		r.succeed(certified.Matchmakers().Nodes(), true)
	}
}

// trim seeks witnesses for raising KeepFrom to what a majority of the acceptors say that they can do without.
func (r *reconciler) trim() {
	keepFrom := r.proposedMembership().KeepFrom
	if r.now < r.trimAt {
		return
	}
	r.trimAt = r.now + trimEvery
	var heights []ledger.Height
	deed := state.Deed{Kind: state.Trim}
	markers := map[ledger.Hash]int{}
	for _, seat := range r.view.led.Acceptors {
		if p := r.view.peer(seat.Node); p != nil && p.Seat() == seat {
			heights = append(heights, min(p.Holding.Dispensable, r.chain.Height()))
			markers[p.Holding.Archive]++
			if markers[p.Holding.Archive] >= r.view.led.Acceptors.Majority() && r.proposedMembership().Archive == (ledger.Hash{}) {
				deed.Archive = p.Holding.Archive
			}
		}
	}
	slices.Sort(heights)
	i := len(heights) - r.view.led.Acceptors.Majority()
	// If the last trim failed, an acceptor may be claiming more than it will sign for.
	if i > 0 && keepFrom < r.trimTo && heights[i-1] > keepFrom {
		i--
	}
	if i >= 0 && heights[i] > keepFrom {
		r.trimTo, deed.KeepFrom = heights[i], heights[i]
		r.seek(deed)
	}
}
