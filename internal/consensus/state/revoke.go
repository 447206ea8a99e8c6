package state

import (
	"errors"
	"slices"

	"example.com/kestrel/ledger"
)

// maxRevoked bounds what one hospital's operators can add to every snapshot. If
// all shared one bound, an operator could use it up and so never be revoked.
const maxRevoked = 1 << 12

// A Revocation is one hospital's word that a key is to be refused, for good. One is enough
// if the key is that hospital's own, and not an operator's. The log does not know whose a client's key is, so whoever asks says.
type Revocation struct {
	Key ledger.Key
	By  string // the hospital of the admin request's operator, or empty in a recovery or a removal

	// From protocol version 8 each operator has its own, until the key is deposed. Before that a key has two at most.
	operator  ledger.Key
	at        ledger.Height
	withdrawn bool // it seconds no other, though it still holds against its hospital's own key
}

// revocations returns a key's, and the place for one more.
func (r *Membership) revocations(key ledger.Key) (of []Revocation, end int) {
	i, _ := slices.BinarySearchFunc(r.Revoked, key, func(v Revocation, key ledger.Key) int { return v.Key.Compare(key) })
	end = i
	for end < len(r.Revoked) && r.Revoked[end].Key == key {
		end++
	}
	return r.Revoked[i:end], end
}

// Revokes reports whether the log has revoked a key that the given hospital holds. For an operator's, ask Disowns.
// A removed hospital's members are revoked one by one: see removed.go.
func (r *Membership) Revokes(key ledger.Key, hospital string) bool {
	return r.revokedBy(key, hospital) || r.IsRemoved(hospital) && r.Member(key) == nil
}

// IsRevoked is Revokes for a member. Of any other key it knows only whether it is Deposed.
func (r *Membership) IsRevoked(node ledger.Key) bool {
	if of, _ := r.revocations(node); len(of) == 0 {
		return false
	} else if m := r.Member(node); m != nil {
		return r.Revokes(node, m.Enrolment.Hospital)
	}
	return r.Deposed(node)
}

// Deposed reports whether two hospitals, or a recovery, have revoked a key. That is what it takes for another
// hospital's key. It is also what it takes for an operator's, so that none can rid itself of its colleagues.
func (r *Membership) Deposed(key ledger.Key) bool { return r.revokedBy(key, "") }

// revokedBy reports whether the hospital has revoked the key, or the key is deposed.
func (r *Membership) revokedBy(key ledger.Key, hospital string) bool {
	of, _ := r.revocations(key)
	return slices.ContainsFunc(of, func(v Revocation) bool { return v.By == hospital || v.By == "" || !v.withdrawn && seconded(of, v.By) })
}

// seconded reports whether some other hospital's revocation would second this one's.
func seconded(of []Revocation, hospital string) bool {
	return slices.ContainsFunc(of, func(v Revocation) bool { return !v.withdrawn && v.By != hospital })
}

// hasRevoked reports whether a revocation by the operator would add nothing.
func (r *Membership) hasRevoked(operator *ledger.Enrolment, key ledger.Key) bool {
	if r.Protocol < ledger.Protocol8 {
		return r.revokedBy(key, operator.Hospital)
	}
	of, _ := r.revocations(key)
	return r.Deposed(key) || slices.ContainsFunc(of, func(v Revocation) bool { return v.operator == operator.Key && !v.withdrawn }) ||
		slices.ContainsFunc(r.asks, func(a ask) bool { return a.revokes(key) && a.operator == operator.Key })
}

func (r *Membership) withdrawRevocations(gone func(operator ledger.Key) bool) {
	r.Revoked = slices.Clone(r.Revoked)
	for i := range r.Revoked {
		if v := &r.Revoked[i]; gone(v.operator) && !r.Deposed(v.Key) {
			v.withdrawn = true
		}
	}
}

func (r *Membership) revoke(key ledger.Key, operator *ledger.Enrolment, at Place) Refusal {
	already := 0
	for i := range r.Revoked {
		if r.Revoked[i].By == operator.Hospital {
			already++
		}
	}
	switch {
	case r.hasRevoked(operator, key):
		return Refusal{}
	case operator.Key == key: // so one operator is always left
		return refuse(ownKey, "")
	case already >= maxRevoked:
		return refuse(tooManyRevoked, operator.Hospital)
	case r.needsWitnesses(key, operator.Hospital):
		r.asks = append(slices.Clip(r.asks), ask{matter{verb: ledger.VerbRevoke, leaver: key, number: uint64(at.Height)}, operator.Hospital, operator.Key})
		return r.checkQuorums(at.Charter)
	}
	r.enforce(key, at.Height) // if a revocation is pending, this one seconds it
	revocation := Revocation{Key: key, By: operator.Hospital}
	if r.Protocol >= ledger.Protocol8 {
		revocation.operator, revocation.at = operator.Key, at.Height
	}
	r.record(revocation, at.Height)
	if m := r.Member(key); m != nil && m.Seated() && r.IsRevoked(key) {
		return r.checkQuorums(at.Charter)
	}
	return Refusal{}
}

// record leaves a revoked member its roles. It is then like a dead one, and is replaced in the same way.
func (r *Membership) record(revocation Revocation, at ledger.Height) {
	_, end := r.revocations(revocation.Key)
	r.Revoked = slices.Insert(slices.Clone(r.Revoked), end, revocation)
	if r.Deposed(revocation.Key) {
		r.withdraw(func(operator ledger.Key) bool { return operator == revocation.Key })
	}
	if m := r.Member(revocation.Key); m != nil && m.Standing == Serving && !m.HasRole() && r.IsRevoked(m.Key()) {
		m.Standing = Released
		m.Changed = at
	}
}

// checkQuorums refuses a state in which some group might lack a quorum for good, so that not even
// a remedy could be committed. Besides the wanted groups and the certified ones, an election may have
// to settle any group that was booked in between. All of those are made of members that have the role
// or are leavers. So the revoked among all such members must be a minority of the smallest group.
func (r *Membership) checkQuorums(certified *ledger.Charter) Refusal {
	check := func(role Role, size int) bool {
		lost := r.Keys(func(m *Member) bool { return (role(m) || m.IsLeaver()) && r.condemned(m.Key()) })
		return 2*len(lost) < size
	}
	if acceptors, matchmakers := r.smallestGroups(certified); !check(IsAcceptor, acceptors) || !check(IsMatchmaker, matchmakers) {
		return refuse(quorumRevoked, "")
	}
	return Refusal{}
}

// recover makes one of the changes with which an era begins. Each may be made twice: by
// a recovered node when it starts, and then in the era's first block.
func (r *Membership) recover(change *Change, at Place) error {
	generation := at.Charter.Round.Generation
	seats := change.Matchmakers
	switch {
	case !at.beginsEra():
		return errors.New("no operator has asked for it, and the block begins no era")
	case change.Kind == Revoke && !r.Deposed(change.Node):
		r.record(Revocation{Key: change.Node}, at.Height)
		return nil
	case change.Kind == Revoke, generation.Era() <= r.Generation.Era():
		return nil
	}
	// The other members that had roles become spares: all that they owed has been written off.
	for i := range r.Members {
		m := &r.Members[i]
		switch rank := slices.Index(seats.Nodes(), m.Key()); {
		case r.IsRevoked(m.Key()):
			*m = Member{NodeInfo: m.NodeInfo, Standing: Released, Changed: at.Height}
		case rank >= 0:
			*m = Member{NodeInfo: m.NodeInfo, Acceptor: true, Matchmaker: true, Rank: uint8(rank), Changed: at.Height}
		case m.Standing != Released:
			*m = Member{NodeInfo: m.NodeInfo, Changed: at.Height}
		}
	}
	if len(r.Keys((*Member).HasRole)) != len(seats) {
		return errors.New("a recovery may seat only members that are not revoked")
	}
	r.Custody.Checks = nil // they are dated by height, and would seem fresh however long the log was down
	r.Drains = nil
	r.withdraw(everyOperator) // their enrolments may have ended with the era
	r.Generation = generation
	r.Matchmakers = seats
	return seats.Check(1)
}

func (v *Revocation) code(c *ledger.Codec, protocol ledger.Protocol) {
	v.Key.Code(c)
	c.String(&v.By)
	if protocol >= ledger.Protocol8 {
		v.operator.Code(c)
		ledger.Uint64(c, &v.at)
		c.Bool(&v.withdrawn)
	}
}
