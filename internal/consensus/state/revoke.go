package state

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// maxRevoked bounds what one hospital's operators can add to every snapshot. If
// all shared one bound, an operator could use it up and so never be revoked.
const maxRevoked = 1 << 12

// ErrQuorumRevoked reports a revocation after which nothing could be committed, not even a remedy.
var ErrQuorumRevoked = errors.New("without that node there would be no quorum: replace it, or those revoked before it, first")

// A Revocation is one hospital's word that a key is to be refused, for good. A key has two at most.
type Revocation struct {
	Key ledger.Key
	By  string // the hospital of the admin request's operator, or empty in a recovery
}

// revocations returns a key's, and the place for one more.
func (r *Membership) revocations(key ledger.Key) (of []Revocation, end int) {
	i, _ := slices.BinarySearchFunc(r.Revoked, key, func(v Revocation, key ledger.Key) int { return v.Key.Compare(key) })
	for end = i; end < len(r.Revoked) && r.Revoked[end].Key == key; {
		end++
	}
	return r.Revoked[i:end], end
}

// IsRevoked reports whether the log has revoked the key of a node, a writer or a reader.
func (r *Membership) IsRevoked(key ledger.Key) bool {
	of, _ := r.revocations(key)
	return len(of) > 0
}

// Deposed reports whether the log has revoked an operator's key. That takes operators
// of two hospitals, so that none can rid itself of those who could revoke it.
func (r *Membership) Deposed(key ledger.Key) bool {
	of, _ := r.revocations(key)
	return len(of) > 1
}

// RevokedBy reports whether a revocation by the hospital would add nothing.
func (r *Membership) RevokedBy(key ledger.Key, hospital string) bool {
	of, _ := r.revocations(key)
	return len(of) > 1 || slices.Contains(of, Revocation{key, hospital})
}

func (r *Membership) countRevokedBy(hospital string) (n int) {
	for i := range r.Revoked {
		if r.Revoked[i].By == hospital {
			n++
		}
	}
	return n
}

// Outlasts reports whether a majority of the nodes is left if key is revoked too.
func (r *Membership) Outlasts(nodes []ledger.Key, key ledger.Key) bool {
	left := slices.DeleteFunc(slices.Clone(nodes), func(node ledger.Key) bool { return node == key || r.IsRevoked(node) })
	return len(left) > len(nodes)/2
}

// revoke leaves a member its roles. It is then like a dead one, and is replaced in the same way.
func (r *Membership) revoke(key ledger.Key, adminRequest *ledger.AdminRequest) error {
	revocation := Revocation{Key: key}
	if adminRequest != nil {
		revocation.By = adminRequest.Operator.Hospital
	}
	of, end := r.revocations(key)
	switch {
	case adminRequest == nil && len(of) > 0:
		return nil
	case r.RevokedBy(key, revocation.By):
		return errors.New("the key is revoked already")
	case adminRequest != nil && adminRequest.Operator.Key == key: // so one operator is always left
		return errors.New("that is your own key: have other operators revoke it")
	case r.countRevokedBy(revocation.By) >= maxRevoked:
		return fmt.Errorf("your hospital has revoked %d keys, which is the most: ask an operator of another", maxRevoked)
	case !r.Outlasts(r.Keys(func(m *Member) bool { return m.Acceptor }), key),
		!r.Outlasts(r.Keys(func(m *Member) bool { return m.Matchmaker }), key):
		return ErrQuorumRevoked
	}
	r.Revoked = slices.Insert(slices.Clone(r.Revoked), end, revocation)
	if m := r.Member(key); m != nil && m.Standing == Serving && !m.HasRole() {
		m.Standing = Released
	}
	return nil
}

// recover takes the membership into the era of the given generation, unless it is
// there already. The other members that had roles become spares: all that they
// owed has been written off.
func (r *Membership) recover(generation ledger.Generation, seats ledger.Group) error {
	if generation.Era() <= r.Generation.Era() {
		return nil
	}
	for i := range r.Members {
		m := &r.Members[i]
		_, seated := seats.SeatOf(m.Key())
		switch {
		case r.IsRevoked(m.Key()):
			*m = Member{NodeInfo: m.NodeInfo, Standing: Released}
		case seated || m.Standing != Released:
			*m = Member{NodeInfo: m.NodeInfo, Acceptor: seated, Matchmaker: seated}
		}
	}
	if len(r.Keys((*Member).HasRole)) != len(seats) {
		return errors.New("a recovery may seat only members that are not revoked")
	}
	r.Generation, r.Matchmakers = generation, seats
	return seats.Check(1)
}

func (v *Revocation) Code(c *ledger.Codec) {
	v.Key.Code(c)
	c.String(&v.By)
}
