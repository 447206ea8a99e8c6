package sim

import (
	"slices"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/ledger"
)

// mayVouch reports whether the log may wait for a person, though every machine that can run does.
// It goes by the processes and the disks, and not by what a node asks for.
func (w *World) mayVouch() bool {
	// The only node that knew of the last commits may be lost, so the others may start from an earlier round.
	var furthest *paxos.Status
	for _, m := range w.machines {
		if s := m.Status(); s != nil && (furthest == nil || s.Committed.Height > furthest.Committed.Height) {
			furthest = s
		}
	}
	groups := []ledger.Group{furthest.Charter.Acceptors, furthest.Charter.Matchmakers(), furthest.Membership.Matchmakers, w.membership.Matchmakers}
	for round, acceptors := range w.booked {
		if !round.Less(furthest.Charter.Round) {
			groups = append(groups, acceptors)
		}
	}
	return slices.ContainsFunc(groups, w.lacksQuorum)
}

// lacksQuorum reports whether no majority of the seats still have their processes, and some seat has no disk to answer for it.
func (w *World) lacksQuorum(group ledger.Group) bool {
	firm, answering := 0, 0
	for _, seat := range group {
		m := w.byKey[seat.Node]
		switch status := m.Status(); {
		case status == nil:
		case status.Seat == seat:
			firm++
			answering++
		case slices.Contains(safety.Disk{HardState: m.disk.open().HardState}.Incarnations(), seat.Incarnation):
			answering++
		}
	}
	return firm < group.Majority() && answering < len(group)
}
