package paxos

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// No replacement stays open for good, or holds up another. Each acceptor times the newcomers that
// await seats, and witnesses that a request lapses only by its own count. Time without a leader is not counted.

const (
	silentLapse  = 15 * time.Second // for a newcomer that is silent, while another change or swap is ready
	slowLapse    = 5 * time.Minute  // for one that is still catching up, while another change is ready
	stuckLapse   = 45 * time.Second // for newcomers that all seem ready, and still get no round
	longestAwait = time.Hour
)

// An arrival is how long one newcomer has awaited its seat.
type arrival struct {
	asked   ledger.Height // the block that gave it its roles, or last confirmed them
	countAt time.Duration

	inAll     time.Duration
	holdingUp time.Duration // another change, with no break
	silent    time.Duration // while any other swap is ready, with no break
	stuck     time.Duration // in all, since each election makes a break
}

// newcomers lists the members that await seats.
func (e *env) newcomers() []ledger.Key {
	certified := e.chain.Charter()
	return e.membership().Keys(func(m *state.Member) bool { return m.HasRole() && m.Unseated(certified) })
}

// timeArrivals runs at each heartbeat.
func (w *witness) timeArrivals() {
	newcomers := w.newcomers()
	maps.DeleteFunc(w.arrivals, func(node ledger.Key, a *arrival) bool {
		return !slices.Contains(newcomers, node) || w.membership().LostRolesSince(node, a.asked)
	})
	for _, node := range newcomers {
		if w.arrivals[node] == nil {
			w.arrivals[node] = &arrival{asked: w.membership().Member(node).Changed, countAt: w.now}
		}
		a := w.arrivals[node]
		a.asked = w.membership().Member(node).Changed // a repeated command moves that, and starts no count again
		step := w.now - a.countAt
		a.countAt = w.now
		if !w.view.leaderAlive() {
			continue
		}
		a.inAll += step
		a.holdingUp = lengthen(a.holdingUp, step, !w.view.couldVote(node) && w.anotherIsReady(a.asked))
		a.silent = lengthen(a.silent, step, !w.view.alive(node) && w.anotherIsReady(0))
		if w.view.wantedAreReady() {
			a.stuck += step
		}
	}
}

func lengthen(spell, step time.Duration, goesOn bool) time.Duration {
	if goesOn {
		return spell + step
	}
	return 0
}

// anotherIsReady reports whether a change that another block asked for has a newcomer that could vote, or needs none. With 0, every block is another.
func (w *witness) anotherIsReady(asked ledger.Height) bool {
	certified := w.chain.Charter()
	return len(w.membership().Keys(func(m *state.Member) bool {
		if !m.Seated() || m.Changed == asked {
			return false
		}
		_, votes := certified.Acceptors.SeatOf(m.Key())
		removed := votes && m.IsLeaver() && m.Successor == ledger.Key{}
		return removed || m.Unseated(certified) && w.view.couldVote(m.Key())
	})) > 0
}

// findsLapsed reports whether this node has itself waited long enough for a newcomer.
func (w *witness) findsLapsed(node ledger.Key) bool {
	a := w.arrivals[node]
	if a == nil || a.asked != w.membership().Member(node).Changed {
		return false
	}
	return a.silent > silentLapse || a.holdingUp > slowLapse || a.stuck > stuckLapse || a.inAll > longestAwait
}

// lapse seeks witnesses for each request that has lapsed by the leader's count.
func (r *reconciler) lapse() {
	for _, node := range r.newcomers() {
		if r.lapsed(node) && !r.leader.queued(state.Lapse) {
			r.seek(state.Deed{Kind: state.Lapse, Node: node})
		}
	}
}
