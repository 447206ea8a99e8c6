package state

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// A revoked node is gone for good. Whether the log can do without it depends on who is down, which no block shows.
// So from protocol version 9 one hospital's revocation of its own seated node is only an ask, and is called pending.
// It comes into force in one of three ways:
//
//   - by the deed Enforce, whose witnesses show that a majority of each group is up without the node;
//   - when another hospital seconds it;
//   - when the node is no longer seated.
//
// So no one operator can leave a group with no quorum, whatever program it runs.

// pendingRevocation returns the first ask that a node be revoked. Its verb is empty if there is none.
func (r *Membership) pendingRevocation(node ledger.Key) ask {
	if i := slices.IndexFunc(r.asks, func(a ask) bool { return a.revokes(node) }); i >= 0 {
		return r.asks[i]
	}
	return ask{}
}

func (a ask) revokes(node ledger.Key) bool { return a.verb == ledger.VerbRevoke && a.leaver == node }

// BeingRevoked reports whether a member's revocation is pending.
func (r *Membership) BeingRevoked(node ledger.Key) bool { return r.pendingRevocation(node).verb != "" }

// PendingRevocations lists the members for which BeingRevoked holds, some perhaps twice.
func (r *Membership) PendingRevocations() (nodes []ledger.Key) {
	for _, a := range r.asks {
		if a.verb == ledger.VerbRevoke {
			nodes = append(nodes, a.leaver)
		}
	}
	return nodes
}

// condemned reports whether a member is revoked, or will be with no further request.
func (r *Membership) condemned(node ledger.Key) bool {
	return r.IsRevoked(node) || r.BeingRevoked(node)
}

// needsWitnesses reports whether a hospital's revocation would, by itself, take a seated member away.
func (r *Membership) needsWitnesses(key ledger.Key, hospital string) bool {
	m := r.Member(key)
	of, _ := r.revocations(key)
	return r.Protocol >= ledger.Protocol9 && m != nil && m.Seated() && m.Enrolment.Hospital == hospital && !r.IsRevoked(key) && !seconded(of, hospital)
}

// enforce puts a node's pending revocations in force.
func (r *Membership) enforce(node ledger.Key, at ledger.Height) {
	asks := r.asks
	r.dropAsks(func(a ask) bool { return a.revokes(node) })
	for _, a := range asks {
		if a.revokes(node) {
			r.record(Revocation{Key: node, By: a.hospital, operator: a.operator, at: ledger.Height(a.number)}, at)
		}
	}
}

// enforceUnseated enforces the pending revocations of members on which no quorum depends any more.
func (r *Membership) enforceUnseated(at ledger.Height) {
	for _, a := range r.asks {
		if m := r.Member(a.leaver); a.verb == ledger.VerbRevoke && (m == nil || !m.Seated()) {
			r.enforce(a.leaver, at)
		}
	}
}

// checkEnforce applies the rules of the deed Enforce that need no witness.
func (r *Membership) checkEnforce(node ledger.Key, at Place) error {
	switch {
	case !r.BeingRevoked(node):
		return fmt.Errorf("no revocation of %s is pending", r.NameOf(node))
	case at.Charter.Round.Generation != r.Generation:
		return errors.New("the matchmakers are changing")
	}
	return nil
}

// Outlasts reports whether a witness still counts towards a quorum once a node is revoked.
func (r *Membership) Outlasts(witness, node ledger.Key) bool {
	return witness != node && !r.IsRevoked(witness)
}

// enforceWitnessed does the deed Enforce. Its caller has checked that a majority of the acceptors have signed it.
func (r *Membership) enforceWitnessed(change *Change, at Place) error {
	goes := func(w ledger.Witness) bool { return !r.Outlasts(w.By.Node, change.Node) }
	if slices.ContainsFunc(slices.Concat(change.Witnesses, change.Clearances), goes) {
		return errors.New("a witness of the revocation is revoked too")
	}
	clearance := change.Deed()
	clearance.Clearance = true
	if err := checkWitnesses(clearance, change.Clearances, r.Matchmakers, r.Matchmakers.Majority(), at); err != nil {
		return fmt.Errorf("matchmakers: %w", err)
	}
	r.enforce(change.Node, at.Height)
	return nil
}
