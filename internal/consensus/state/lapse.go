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
	trial.lapse(trial.Member(newcomer), at)
	if trial.lacksSuccessors(at.Charter) {
		return fmt.Errorf("without %s a leaver would have no successor", r.NameOf(newcomer))
	}
	for _, refusal := range []Refusal{trial.checkSizes(at.Lineage.Genesis().Policy), trial.checkHospitals(r), trial.checkQuorums(at.Charter)} {
		if refusal.Refused() {
			return errors.New(refusal.String())
		}
	}
	return nil
}

// lapse gives a newcomer's roles back to its leaver. One that was added only loses them.
func (r *Membership) lapse(newcomer *Member, at Place) {
	if leaver := r.leaverOf(newcomer, at.Charter); leaver != nil {
		handOver(newcomer, leaver, Withdrawing, at.Height)
	} else {
		*newcomer = Member{NodeInfo: newcomer.NodeInfo, Standing: Withdrawing, Changed: at.Height}
	}
}

// leaverOf returns the member whose seat a newcomer is to take, or nil.
func (r *Membership) leaverOf(newcomer *Member, certified *ledger.Charter) (last *Member) {
	for _, m := range r.beingReplaced(certified) {
		if r.heirOf(m) == newcomer && (last == nil || m.Changed > last.Changed) {
			last = m
		}
	}
	return last
}

// beingReplaced lists the leavers that still have seats, unless their roles have since been removed.
func (r *Membership) beingReplaced(certified *ledger.Charter) (leavers []*Member) {
	seated := slices.Concat(certified.Acceptors.Nodes(), certified.Matchmakers().Nodes())
	for i := range r.Members {
		if m := &r.Members[i]; m.IsLeaver() && slices.Contains(seated, m.Key()) && r.heirOf(m) != nil {
			leavers = append(leavers, m)
		}
	}
	return leavers
}

// heirOf follows a leaver's successors, past those that were replaced in their turn. It returns nil if the last was removed.
func (r *Membership) heirOf(m *Member) *Member {
	for range r.Members { // successors may form a ring
		m = r.Member(m.Successor)
		if m == nil || m.Standing == Serving {
			return m
		}
	}
	return nil
}

// lacksSuccessors reports whether more seats are being given up than newcomers await. That is so
// when a newcomer passes for an added one, because a member between it and its leaver has been used again.
func (r *Membership) lacksSuccessors(certified *ledger.Charter) bool {
	return len(r.beingReplaced(certified)) > len(r.Keys(func(m *Member) bool { return m.Unseated(certified) }))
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
