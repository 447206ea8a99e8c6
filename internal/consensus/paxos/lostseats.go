package paxos

import (
	"slices"

	"example.com/kestrel/ledger"
)

// A node has lost a seat if its disk has no record of it. The disk may be a new one, or an empty folder that the true volume will soon hide.
// A new seat is recorded only there. But a booking or a generation that names that seat outlasts the folder, even if it never
// leads to a round, and every later round needs a quorum of its seats. So such a node is named only while the rest of its group can do without it.

// lostSeats returns this node's seats in the present groups that its disk does not record.
func (a *acceptor) lostSeats() (lost []ledger.Group) {
	for _, group := range []ledger.Group{a.chain.Charter().Acceptors, a.membership().Matchmakers} {
		if seat, ok := a.lostSeatIn(group); ok {
			lost = append(lost, ledger.Group{seat})
		}
	}
	return lost
}

func (a *acceptor) lostSeatIn(group ledger.Group) (ledger.Seat, bool) {
	seat, seated := group.SeatOf(a.seat.Node)
	_, recorded := a.signer.SeatIn(group)
	return seat, seated && !recorded
}

// withoutLost returns the pre-vote as if the nodes that have lost their seats in the group were silent.
// That spares the node that asks, since a leader does no other work until it has a seat.
func (v *preVote) withoutLost(group ledger.Group) *preVote {
	rest := *v
	rest.ready = slices.DeleteFunc(slices.Clone(v.ready), func(s ledger.Statement) bool {
		seat, seated := group.SeatOf(s.By.Node)
		return seated && slices.Contains(v.lost, seat) && s.By != v.round.Leader
	})
	return &rest
}

// nextGroup returns the seats that are to follow the present acceptors or matchmakers, or nil if too few are ready.
func (v *view) nextGroup(asked *preVote, present ledger.Group) ledger.Group {
	rest := asked.withoutLost(present)
	group := rest.group(present)
	switch {
	case len(rest.ready) == len(asked.ready):
		return group
	case len(v.liveSeats(rest, present)) < present.Majority():
		return group // the log would come to rest on folders that may not last
	case group == nil:
		return asked.group(present) // a change of members needs such a node
	case v.firm(asked, v.membership().Matchmakers) && v.firm(asked, v.chain.Charter().Matchmakers()):
		return asked.group(present)
	default:
		return group // the round may wait for a node or a vouch, and the folder may be gone by then
	}
}

// firm reports whether a majority of the group are up, in their seats.
func (v *view) firm(asked *preVote, group ledger.Group) bool {
	seats := slices.DeleteFunc(v.liveSeats(asked, group), func(seat ledger.Seat) bool { return !group.Has(seat) })
	return len(seats) >= group.Majority()
}

// liveSeats returns the present seats of the group's nodes that have answered. For a node that was not asked, a heartbeat serves.
func (v *view) liveSeats(asked *preVote, group ledger.Group) (seats []ledger.Seat) {
	for _, node := range group.Nodes() {
		if i := slices.IndexFunc(asked.ready, func(s ledger.Statement) bool { return s.By.Node == node }); i >= 0 {
			seats = append(seats, asked.ready[i].By)
		} else if p := v.peer(node); p != nil && !slices.Contains(asked.nodes, node) {
			seats = append(seats, p.Seat())
		}
	}
	return seats
}
