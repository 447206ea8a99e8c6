package state

import (
	"strings"

	"example.com/kestrel/ledger"
)

// A departure is what it takes to give a leaver its roles back. The log keeps it from protocol version 8.
type departure struct {
	// heir is the last member that those roles went to. A Successor cannot say that, since it may have been given another's.
	// It is zero if they went to no one, and the leaver's own key if their trail was lost before version 8.
	heir                 ledger.Key
	acceptor, matchmaker bool // the roles of a member that is being removed
}

// A dip is how small the wanted groups were when a removal was cancelled. Such a group may have been booked.
type dip struct {
	until                  ledger.Height
	acceptors, matchmakers uint8
}

// cancel gives a leaver its own roles back, and leaves every other change alone.
func (r *Membership) cancel(old *Member, at Place) Refusal {
	heir := r.HeirOf(old)
	switch {
	case r.Protocol < ledger.Protocol8:
		return r.cancelBySuccessor(old, at)
	case old.HasRole():
		return Refusal{}
	case old.Standing != Leaving:
		return refuse(notLeaving, old.Name())
	case r.IsRevoked(old.Key()):
		return refuse(revoked, old.Name())
	case old.gaveWayTo(nil):
		return r.cancelRemoval(old, at)
	case heir == nil || heir == old:
		return refuse(noHeir, old.Name())
	}
	if last := r.lastHolder(old); last != old {
		return refuse(replacedInTurn, last.Name())
	}
	undone := r.giveBack(heir, old, at)
	if len(undone) == 1 {
		return Refusal{}
	}
	var swaps []string
	for _, newcomer := range undone {
		swaps = append(swaps, newcomer.Name()+"="+r.NameOf(newcomer.Successor))
		if newcomer.gaveWayTo(nil) { // it was added, so no swap undoes that
			if r.Protocol >= ledger.Protocol9 && newcomer.Enrolment.Hospital != old.Enrolment.Hospital && newcomer.Location() == old.Location() {
				return refuse(siteMajority, newcomer.Location())
			}
			return refuse(majority, newcomer.Enrolment.Hospital)
		}
	}
	return refuse(entangled, strings.Join(swaps, " "))
}

// lastHolder returns the last leaver that had a leaver's roles, and that could have them back.
func (r *Membership) lastHolder(old *Member) *Member {
	last := old
	for i := range r.Members {
		if m := &r.Members[i]; m.Standing == Leaving && m.left.heir == old.left.heir && m.Changed > last.Changed && !r.IsRevoked(m.Key()) {
			last = m
		}
	}
	return last
}

func (r *Membership) cancelRemoval(m *Member, at Place) Refusal {
	if !m.left.acceptor && !m.left.matchmaker {
		return refuse(shrinking, m.Name())
	}
	acceptors, matchmakers := r.smallestGroups(at.Charter)
	r.dip = dip{at.Height, uint8(acceptors), uint8(matchmakers)} //nolint:gosec // at most MaxGroupSeats
	back := Member{NodeInfo: m.NodeInfo, Acceptor: m.left.acceptor, Matchmaker: m.left.matchmaker, Changed: at.Height}
	if back.Acceptor {
		back.Rank = r.freeRank()
	}
	*m = back
	return Refusal{}
}

// smallestGroups returns the sizes of the smallest groups that an election may have to settle.
func (r *Membership) smallestGroups(certified *ledger.Charter) (acceptors, matchmakers int) {
	acceptors = min(len(certified.Acceptors), len(r.Keys(IsAcceptor)))
	matchmakers = min(len(certified.Matchmakers()), len(r.Matchmakers), len(r.Keys(IsMatchmaker)))
	if certified.Base.Height < r.dip.until {
		return min(acceptors, int(r.dip.acceptors)), min(matchmakers, int(r.dip.matchmakers))
	}
	return acceptors, matchmakers
}

// passOn notes that one member's roles are going to another, which thereby stands for no earlier leaver. An added member has them from nil.
func (r *Membership) passOn(from, to *Member) {
	for i := range r.Members {
		switch left := &r.Members[i].left; {
		case left.heir == to.Key():
			left.heir = ledger.Key{}
		case from != nil && left.heir == from.Key():
			left.heir = to.Key()
		}
	}
}

// departing returns the departure that the log keeps at its version.
func (r *Membership) departing(d departure) departure {
	if r.Protocol < ledger.Protocol8 {
		return departure{}
	}
	return d
}

func (d *departure) Code(c *ledger.Codec) {
	d.heir.Code(c)
	c.Bool(&d.acceptor)
	c.Bool(&d.matchmaker)
}

func (d *dip) Code(c *ledger.Codec) {
	ledger.Uint64(c, &d.until)
	ledger.Byte(c, &d.acceptors)
	ledger.Byte(c, &d.matchmakers)
}
