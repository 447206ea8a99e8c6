package state

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// maxRevoked bounds what one operator can add to every snapshot.
const maxRevoked = 1 << 16

// ErrQuorumRevoked reports a revocation after which nothing could be committed, not even a remedy.
var ErrQuorumRevoked = errors.New("without that node there would be no quorum: replace it, or those revoked before it, first")

// IsRevoked reports whether the log has revoked a key.
func (r *Roster) IsRevoked(key ledger.Key) bool {
	_, found := slices.BinarySearchFunc(r.Revoked, key, ledger.Key.Compare)
	return found
}

// Outlasts reports whether a majority of the nodes is left if key is revoked too.
func (r *Roster) Outlasts(nodes []ledger.Key, key ledger.Key) bool {
	left := slices.DeleteFunc(slices.Clone(nodes), func(node ledger.Key) bool { return node == key || r.IsRevoked(node) })
	return len(left) > len(nodes)/2
}

// revoke leaves a member its parts. It is then like a dead one, and is replaced in the same way.
func (r *Roster) revoke(key ledger.Key, warrant *ledger.Warrant) error {
	i, found := slices.BinarySearchFunc(r.Revoked, key, ledger.Key.Compare)
	switch {
	case found:
		return nil
	case warrant != nil && r.IsRevoked(warrant.Operator.Key):
		return fmt.Errorf("operator %s is revoked", warrant.Operator.Name)
	case len(r.Revoked) >= maxRevoked:
		return fmt.Errorf("%d keys are revoked already, which is the most", maxRevoked)
	case !r.Outlasts(r.Keys(func(m *Member) bool { return m.Acceptor }), key),
		!r.Outlasts(r.Keys(func(m *Member) bool { return m.Matchmaker }), key):
		return ErrQuorumRevoked
	}
	r.Revoked = slices.Insert(slices.Clone(r.Revoked), i, key)
	if m := r.Member(key); m != nil && m.Standing == Serving && !m.HasPart() {
		m.Standing = Released
	}
	return nil
}

// recover takes the roster into the era of the given generation, unless it is
// there already. The other members that had parts become spares: all that they
// owed has been written off.
func (r *Roster) recover(generation ledger.Generation, seats ledger.Group) error {
	if generation.Era() <= r.Generation.Era() {
		return nil
	}
	for i := range r.Members {
		m := &r.Members[i]
		_, seated := seats.SeatOf(m.Key())
		switch {
		case r.IsRevoked(m.Key()):
			*m = Member{Card: m.Card, Standing: Released}
		case seated || m.Standing != Released:
			*m = Member{Card: m.Card, Acceptor: seated, Matchmaker: seated}
		}
	}
	if len(r.Keys((*Member).HasPart)) != len(seats) {
		return errors.New("a recovery may seat only members that are not revoked")
	}
	r.Generation, r.Matchmakers = generation, seats
	return seats.Check(1)
}
