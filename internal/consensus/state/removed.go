package state

import (
	"slices"
	"strconv"
	"strings"

	"example.com/kestrel/ledger"
)

// Operators of two other hospitals remove a hospital, for good. From then on no block lists its packs, or holds its requests,
// and every key of it that is no member's is refused, whenever it was enrolled. Its entries stay.
//
// Each of its members is revoked as soon as it is not seated, and no sooner. So a removal costs no quorum and no copy.

// A Removal is a hospital that has been removed, and the block that did so.
type Removal struct {
	Hospital string
	At       ledger.Height
}

// parseHospitalOrder is [Parse] for that command.
func parseHospitalOrder(args []string) Order {
	if len(args) != 2 || args[0] == "" || len(args[0]) > ledger.MaxStringBytes || args[1] != ledger.MarkRemoved && args[1] != ledger.MarkKept {
		return Order{}
	}
	return Order{Verb: ledger.VerbHospital, Hospital: args[0], Removes: args[1] == ledger.MarkRemoved}
}

func (r *Membership) findRemoval(hospital string) (at int, found bool) {
	return slices.BinarySearchFunc(r.Removed, hospital, func(v Removal, name string) int { return strings.Compare(v.Hospital, name) })
}

// IsRemoved reports whether the log has removed a hospital.
func (r *Membership) IsRemoved(hospital string) bool {
	_, found := r.findRemoval(hospital)
	return found
}

// Disowns reports whether an operator's word no longer counts: its key is deposed, or its hospital is removed.
func (r *Membership) Disowns(operator ledger.Key, hospital string) bool {
	return r.Deposed(operator) || r.IsRemoved(hospital)
}

// checkRemoval judges an order that does not yet hold.
func (r *Membership) checkRemoval(order Order, by string) Refusal {
	switch {
	case !order.Removes:
		return refuse(removedForGood, order.Hospital)
	case order.Hospital == by: // so some operator is always left
		return refuse(ownHospital, by)
	case len(r.Removed) >= MaxHospitals:
		return refuse(tooManyRemoved, strconv.Itoa(MaxHospitals))
	}
	return Refusal{}
}

// removeHospital also ends all that the hospital has asked for, and that no other has seconded.
func (r *Membership) removeHospital(hospital string, at ledger.Height) {
	i, _ := r.findRemoval(hospital)
	r.Removed = slices.Insert(slices.Clone(r.Removed), i, Removal{hospital, at})
	r.dropAsks(func(a ask) bool { return a.hospital == hospital })
	r.Revoked = slices.Clone(r.Revoked)
	for i := range r.Revoked {
		if v := &r.Revoked[i]; v.By == hospital && !r.Deposed(v.Key) {
			v.withdrawn = true
		}
	}
}

// revokeRemoved revokes those members of removed hospitals on which no quorum and no copy depends any more.
func (r *Membership) revokeRemoved(at ledger.Height) {
	for i := 0; len(r.Removed) > 0 && i < len(r.Members); i++ {
		if m := &r.Members[i]; r.IsRemoved(m.Enrolment.Hospital) && !m.Seated() && !r.Deposed(m.Key()) {
			r.record(Revocation{Key: m.Key(), at: at}, at)
		}
	}
}

// A RemovalAsk is a command to remove a hospital that awaits another hospital's.
type RemovalAsk struct{ Hospital, By string }

// RemovalAsks returns the open ones, oldest first. A hospital has one at most.
func (r *Membership) RemovalAsks() (open []RemovalAsk) {
	for _, a := range r.asks {
		if one := (RemovalAsk{a.store, a.hospital}); a.verb == ledger.VerbHospital && !slices.Contains(open, one) {
			open = append(open, one)
		}
	}
	return open
}

func (v *Removal) Code(c *ledger.Codec) {
	c.String(&v.Hospital)
	ledger.Uint64(c, &v.At)
}
