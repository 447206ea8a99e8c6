package state

import (
	"slices"

	"example.com/kestrel/ledger"
)

// Before protocol version 8 a leaver has only its Successor to say where its roles are.

func (r *Membership) cancelBySuccessor(old *Member, at Place) Refusal {
	switch newcomer := r.Member(old.Successor); {
	case old.HasRole():
	case old.Standing != Leaving || newcomer == nil:
		return refuse(notLeaving, old.Name())
	case r.IsRevoked(old.Key()):
		return refuse(revoked, old.Name())
	case !newcomer.HasRole():
		return refuse(replacedInTurn, newcomer.Name())
	default:
		r.handOver(newcomer, old, Withdrawing, at.Height)
	}
	return Refusal{}
}

// lastSuccessor follows a leaver's successors, past those that were replaced in their turn. It returns nil if the last was removed.
func (r *Membership) lastSuccessor(m *Member) *Member {
	for range r.Members { // successors may form a ring
		m = r.Member(m.Successor)
		if m == nil || m.Standing == Serving {
			return m
		}
	}
	return nil
}

// traceRoles follows a leaver's roles through the actions since it lost them. It returns the member that has them, or nil if none is known to.
func (r *Membership) traceRoles(leaver *Member) *Member {
	trail := []string{leaver.Name()}
	for i := range r.Actions.Latest {
		a := &r.Actions.Latest[i]
		if a.Height < leaver.Changed {
			continue
		}
		order, holder := a.obeyed(), trail[len(trail)-1]
		switch swap := slices.Index(order.Old, holder); {
		case swap >= 0 && order.Verb == ledger.VerbRemove:
			return nil
		case swap >= 0:
			trail = append(trail, order.New[swap])
		case order.Verb == ledger.VerbCancel && len(trail) > 1 && order.New[0] == trail[len(trail)-2], a.Kind == Lapse && a.Node == holder && len(trail) > 1:
			trail = trail[:len(trail)-1]
		}
	}
	if m := r.Named(trail[len(trail)-1]); m != nil && m.HasRole() {
		return m
	}
	return nil
}

// recallDepartures works out, at the switch to version 8, what that would have kept of the present leavers.
func (r *Membership) recallDepartures(certified *ledger.Charter) {
	for i := range r.Members {
		switch m := &r.Members[i]; {
		case !m.IsLeaver():
		case m.gaveWayTo(nil):
			_, m.left.acceptor = certified.Acceptors.SeatOf(m.Key())
			m.left.matchmaker = m.left.acceptor && slices.Contains(certified.Matchmakers().Nodes(), m.Key())
		case r.traceRoles(m) != nil:
			m.left.heir = r.traceRoles(m).Key()
		case m.Standing == Withdrawing && r.lastSuccessor(m) != nil:
			m.left.heir = r.lastSuccessor(m).Key()
		case r.lastSuccessor(m) != nil:
			m.left.heir = m.Key()
		}
	}
}
