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
	return trial.checkWithout(newcomer, r, at)
}

// checkWithout judges the membership that a lapse has made of an earlier one.
func (r *Membership) checkWithout(newcomer ledger.Key, before *Membership, at Place) error {
	if r.lacksSuccessors(at.Charter) {
		return fmt.Errorf("without %s a leaver would have no successor", r.NameOf(newcomer))
	}
	for _, refusal := range []Refusal{r.checkSizes(at.Lineage.Genesis().Policy), r.checkHospitals(before), r.checkSites(before.placement(at.Charter)), r.checkQuorums(at.Charter)} {
		if refusal.Refused() {
			return errors.New(refusal.String())
		}
	}
	return nil
}

// lapse gives a newcomer's roles back to its leaver, and returns the newcomers that lose theirs.
func (r *Membership) lapse(newcomer *Member, at Place) []*Member {
	leaver := r.leaverOf(newcomer, at.Charter)
	if leaver == nil && r.Protocol >= ledger.Protocol8 {
		leaver = r.leaverThatCountsOn(newcomer.Key(), at)
	}
	return r.giveBack(newcomer, leaver, at)
}

// leaverThatCountsOn is for a newcomer that has no leaver's roles. If the groups cannot simply lose it, that is because some member
// is leaving with no newcomer of its own, and that one is returned. Otherwise it returns nil.
func (r *Membership) leaverThatCountsOn(newcomer ledger.Key, at Place) *Member {
	leavers := r.Keys(func(m *Member) bool {
		heir := r.HeirOf(m)
		return m.IsLeaver() && (heir == nil || !heir.Unseated(at.Charter) || r.leaverOf(heir, at.Charter) != m)
	})
	for _, key := range append([]ledger.Key{{}}, leavers...) {
		trial := *r
		trial.Members = slices.Clone(r.Members)
		leaver := trial.Member(key) // nil at first
		trial.giveBack(trial.Member(newcomer), leaver, at)
		if (leaver == nil || !leaver.Unseated(at.Charter)) && trial.checkWithout(newcomer, r, at) == nil {
			return r.Member(key)
		}
	}
	return nil
}

// giveBack takes a newcomer's roles, for a leaver unless that is nil. From protocol version 8 it goes on to the unseated newcomers
// that counted on the change, since their hospital or their site would otherwise have a majority. It returns all that lose their roles, in order.
func (r *Membership) giveBack(newcomer, leaver *Member, at Place) (undone []*Member) {
	before := []string{r.dominant(IsAcceptor), r.dominant(IsMatchmaker)}
	placed := r.placement(at.Charter)
	for newcomer != nil {
		if leaver != nil {
			r.handOver(newcomer, leaver, Withdrawing, at.Height)
		} else {
			*newcomer = Member{NodeInfo: newcomer.NodeInfo, Standing: Withdrawing, Changed: at.Height}
		}
		undone = append(undone, newcomer)
		newcomer = nil
		for i, role := range roles {
			hospital, site := r.dominant(role), r.gainingSite(i, placed)
			gains := r.Protocol >= ledger.Protocol8 && hospital != before[i] && len(r.Keys(role)) > 1
			surplus := r.Keys(func(m *Member) bool {
				crowds := gains && m.Enrolment.Hospital == hospital || site != "" && m.Location() == site
				return role(m) && crowds && m.Unseated(at.Charter) && m.Changed < at.Height
			})
			if len(surplus) > 0 {
				newcomer = r.Member(surplus[0])
				leaver = r.leaverOf(newcomer, at.Charter)
			}
		}
	}
	return undone
}

// leaverOf returns the member whose seat a newcomer is to take, or nil.
func (r *Membership) leaverOf(newcomer *Member, certified *ledger.Charter) (last *Member) {
	for _, m := range r.beingReplaced(certified) {
		if r.HeirOf(m) == newcomer && (last == nil || m.Changed > last.Changed) {
			last = m
		}
	}
	return last
}

// beingReplaced lists the leavers that still have seats, unless their roles have since been removed.
func (r *Membership) beingReplaced(certified *ledger.Charter) (leavers []*Member) {
	seated := slices.Concat(certified.Acceptors.Nodes(), certified.Matchmakers().Nodes())
	for i := range r.Members {
		if m := &r.Members[i]; m.IsLeaver() && slices.Contains(seated, m.Key()) && r.HeirOf(m) != nil {
			leavers = append(leavers, m)
		}
	}
	return leavers
}

// HeirOf returns the member that has a leaver's roles, or nil if they have been removed.
func (r *Membership) HeirOf(leaver *Member) *Member {
	if r.Protocol < ledger.Protocol8 {
		return r.lastSuccessor(leaver)
	}
	if m := r.Member(leaver.left.heir); m != nil && (m.HasRole() || m == leaver) {
		return m
	}
	return nil
}

// lacksSuccessors reports whether more seats are being given up than newcomers await. That is so
// when a newcomer passes for an added one, because a member between it and its leaver has been used again.
func (r *Membership) lacksSuccessors(certified *ledger.Charter) bool {
	return len(r.beingReplaced(certified)) > len(r.Keys(func(m *Member) bool { return m.Unseated(certified) }))
}

// LostRolesSince reports whether a member that has roles may have been without them since a block. If not, they have at most been confirmed.
func (r *Membership) LostRolesSince(node ledger.Key, height ledger.Height) bool {
	m := r.Member(node)
	if m.Changed <= height {
		return false
	}
	handedOver := slices.ContainsFunc(r.Members, func(from Member) bool { return from.Successor == node && from.Changed > height })
	return handedOver || slices.ContainsFunc(r.Actions.Latest, func(a Action) bool {
		return a.Height > height && (a.Kind == Lapse && a.Node == m.Name() || slices.Contains(a.obeyed().Old, m.Name()))
	})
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
