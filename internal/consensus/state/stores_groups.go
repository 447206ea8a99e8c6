package state

import "example.com/kestrel/ledger"

// The stores witness the groups. Each is given the charter and a certificate of every round, under groups/, and a restarted node
// asks one store before it speaks for an old seat. So old disks of a group that has ended learn that they are old.
//
// Invariant: a leaver is released only while every listed store has a round without it, unless two hospitals have waived that.
// A reader asks one store, and cannot know which the others have heard from. So it takes every store, whatever `copies` is.

// Waived reports whether releases go on without the store. That ends as soon as the store has the present round again.
func (s *Store) Waived() bool { return s.GroupsAt < s.WaivedAt }

// GroupsDue returns the least date of a finding [Chartered] that leaves the log nothing to wait for,
// in the round whose first block is given. A store is checked afresh when it is marked or waived, and when another begins to leave.
func (r *Membership) GroupsDue(s *Store, roundBegan ledger.Height) ledger.Height {
	return max(roundBegan, r.stockingDue(s), s.WaivedAt)
}

// StoresHoldingReleases names the stores that every release in a round still waits for.
func (r *Membership) StoresHoldingReleases(charter *ledger.Charter) (names []string) {
	for i := range r.Stores {
		if s := &r.Stores[i]; s.GroupsAt <= charter.Base.Height && !s.Waived() {
			names = append(names, s.Name)
		}
	}
	return names
}

// AwaitsStores reports whether a leaver's release in a round waits for some store to have that round.
func (r *Membership) AwaitsStores(leaver *Member, charter *ledger.Charter) bool {
	return len(r.StoresHoldingReleases(charter)) > 0 && !r.Waived(leaver)
}

// HasWitness reports whether the log lists a store that it has found. A restarted node must then hear from one.
func (r *Membership) HasWitness() bool {
	for i := range r.Stores {
		if r.Stores[i].Marker != (ledger.Hash{}) {
			return true
		}
	}
	return false
}
