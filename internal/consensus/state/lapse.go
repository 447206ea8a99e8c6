package state

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// A round may have only the certified groups or exactly the wanted ones, so a newcomer that cannot be seated holds up every change.
// From protocol version 7 its part of the request lapses, by a deed, as if an operator had cancelled it.

// Unseated reports whether the member has a role in which the charter gives it no seat.
func (m *Member) Unseated(certified *ledger.Charter) bool {
	_, acceptor := certified.Acceptors.SeatOf(m.Key())
	_, matchmaker := certified.Matchmakers().SeatOf(m.Key())
	return m.Acceptor && !acceptor || m.Matchmaker && !matchmaker
}

// checkLapse says why a newcomer's roles may not be taken back.
func (r *Membership) checkLapse(newcomer ledger.Key, at Place) error {
	if r.Protocol < ledger.Protocol7 || !r.Member(newcomer).Unseated(at.Charter) {
		return fmt.Errorf("%s awaits no seat that could lapse", r.NameOf(newcomer))
	}
	trial := *r
	trial.Members = slices.Clone(r.Members)
	trial.lapse(trial.Member(newcomer), at.Height)
	for _, refusal := range []Refusal{trial.checkSizes(at.Lineage.Genesis().Policy), trial.checkHospitals(r), trial.checkQuorums(at.Charter)} {
		if refusal.Refused() {
			return errors.New(refusal.String())
		}
	}
	return nil
}

// lapse gives a newcomer's roles back to its leaver. One that was added only loses them.
func (r *Membership) lapse(newcomer *Member, at ledger.Height) {
	if leaver := r.leaverOf(newcomer); leaver != nil {
		handOver(newcomer, leaver, Withdrawing, at)
	} else {
		*newcomer = Member{NodeInfo: newcomer.NodeInfo, Standing: Withdrawing, Changed: at}
	}
}

// leaverOf returns the member that a newcomer's roles came from, or nil. It passes over newcomers in between that have been released.
func (r *Membership) leaverOf(successor *Member) *Member {
	for range r.Members { // successors may form a ring
		var last *Member
		for i := range r.Members {
			if m := &r.Members[i]; m.gaveWayTo(successor) && (last == nil || m.Changed > last.Changed) {
				last = m
			}
		}
		if last == nil || last.IsLeaver() {
			return last
		}
		successor = last
	}
	return nil
}

// Lapsed returns the first of some newcomers whose request has lapsed above a height, or "".
func (a *Actions) Lapsed(names []string, after ledger.Height) string {
	for i := len(a.Latest) - 1; i >= 0 && a.Latest[i].Height > after; i-- {
		if action := &a.Latest[i]; action.Kind == Lapse && slices.Contains(names, action.Node) {
			return action.Node
		}
	}
	return ""
}
