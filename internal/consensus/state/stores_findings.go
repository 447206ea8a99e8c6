package state

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// This file has the witnessed findings that alter the list of stores. Operators' commands are in stores_commands.go.

// ofStores reports whether the fact came with protocol version 9.
func (f Fact) ofStores() bool { return f >= Configured }

// isNewsOfStores is [Membership.IsNews] for such a fact.
func (r *Membership) isNewsOfStores(f Finding) bool {
	if r.Protocol < ledger.Protocol9 {
		return false
	}
	if f.Fact == Configured { // a log that has trimmed must keep the store that has those blocks, and must be able to go on trimming
		return r.ReadsBack() && f.Settings.valid() && (!r.HasArchive() || f.Settings.Continues())
	}
	s := r.Store(f.Store)
	switch {
	case r.ReadsBack(), s == nil:
		return false
	case f.Fact == Inherited: // a store may leave that was never found
		return f.Marker == s.Marker && f.At >= s.LeavingSince && r.MayLeave(s, r.Heirs())
	case f.Marker == ledger.Hash{}, f.At < s.MarkedAt:
		return false
	case f.Fact == Marked:
		return r.MayMark(s) && !slices.ContainsFunc(r.Stores, func(o Store) bool { return o.Marker == f.Marker })
	case f.Marker != s.Marker:
		return false
	case f.Fact == Stocked:
		return r.AwaitsStocking(s) && f.At >= r.stockingDue(s)
	case f.Fact == Chartered:
		return f.At > s.GroupsAt
	case f.Blocks.Low == 0 || f.Blocks.Low > f.Blocks.High:
		return false
	case f.Fact == Stored: // a reading from before some damage was recorded does not end that damage
		return len(s.Has.Holes(f.Blocks)) > 0 && (f.At >= s.DamagedAt || !s.Damaged.Overlaps(f.Blocks))
	default:
		return f.Fact == Wanting && s.Has.Overlaps(f.Blocks)
	}
}

// MayMark reports whether the log would take a new marker for a store, and so begin it afresh: it must have no block's only copy.
// A place that merely seems empty, such as a folder that is not mounted, then cannot cost the log an entry.
func (r *Membership) MayMark(s *Store) bool { return !s.Leaving() && len(r.OnlyIn(s)) == 0 }

// stockingDue returns the height since which a store must have been compared with the others: when it was marked, or another began to leave.
func (r *Membership) stockingDue(s *Store) ledger.Height {
	due := max(s.MarkedAt, 1)
	for i := range r.Stores {
		due = max(due, r.Stores[i].LeavingSince)
	}
	return due
}

// AwaitsStocking reports whether the log needs the finding Stocked of a store.
func (r *Membership) AwaitsStocking(s *Store) bool {
	return !r.ReadsBack() && !s.Leaving() && s.Marker != ledger.Hash{} && s.StockedAt < r.stockingDue(s)
}

// attestStores records a finding that is news, in the block at the given height.
func (r *Membership) attestStores(f Finding, at ledger.Height) {
	if f.Fact == Configured {
		r.listStores(f.Settings)
		return
	}
	r.Stores = slices.Clone(r.Stores)
	switch s := r.Store(f.Store); f.Fact {
	case Marked:
		*s = Store{Name: s.Name, Marker: f.Marker, MarkedAt: at}
	case Stored:
		s.Has = boundHeld(s.Has.With(f.Blocks))
		s.Damaged = boundGaps(s.Damaged.Without(f.Blocks))
	case Wanting:
		s.Damaged = boundGaps(s.Damaged.Union(s.Has.Common(ranges.Ranges{f.Blocks}).Minus(r.Custody.Lost)))
		s.DamagedAt = at
		s.Has = boundHeld(s.Has.Without(f.Blocks))
	case Stocked:
		s.StockedAt = f.At
	case Chartered:
		s.GroupsAt = f.At
	case Inherited:
		r.Stores = r.otherStores(s.Name)
	}
}

// listStores makes the first list. What the log knew of its one archive passes to the store [MainStore].
func (r *Membership) listStores(settings StoreSettings) {
	var stores []Store
	for _, name := range settings.List() {
		stores = append(stores, *cmp.Or(r.Store(name), &Store{Name: name}))
	}
	r.Stores, r.Copies = stores, settings.Copies
	c := &r.Custody
	c.Checks, c.Damaged, c.DamagedAt = nil, nil, 0
	c.Listing, c.Reading = Cursor{Next: 1}, Cursor{Next: 1}
}

// forgetDamage ends the damage of blocks that have been written off.
func (r *Membership) forgetDamage(lost ranges.Range) {
	r.Stores = slices.Clone(r.Stores)
	for i := range r.Stores {
		r.Stores[i].Damaged = boundGaps(r.Stores[i].Damaged.Without(lost))
	}
}

// Heirs returns, in a list of the caller's own, the stores that stay and that have been stocked and given the groups since any other began to leave.
func (r *Membership) Heirs() []Store {
	heirs := slices.DeleteFunc(slices.Clone(r.Stores), func(s Store) bool { return s.Leaving() || s.StockedAt < r.stockingDue(&s) })
	return slices.DeleteFunc(heirs, func(s Store) bool { return s.GroupsAt < r.stockingDue(&s) })
}

// MayLeave reports whether a store is leaving, and enough of some heirs have everything. The log knows nothing of probes, so it also takes the finding [Inherited].
// A store may only be withholding the blocks that it is found to lack, so it stays until some heir has each of those too.
func (r *Membership) MayLeave(s *Store, heirs []Store) bool {
	if !s.Leaving() || len(heirs) < r.CopiesNeeded() {
		return false
	}
	wanted := r.Trimmed().Minus(heldBy(heirs, r.CopiesNeeded()))
	inNoHeir := r.Trimmed().Minus(heldBy(heirs, 1))
	return len(wanted.Common(s.Has)) == 0 && len(inNoHeir.Common(s.Damaged)) == 0
}

// boundHeld forgets the shortest runs. A block that is forgotten is only stored, or read back, once more.
func boundHeld(held ranges.Ranges) ranges.Ranges {
	for len(held) > maxGaps {
		held = held.Without(slices.MinFunc(held, func(a, b ranges.Range) int { return cmp.Compare(a.Len(), b.Len()) }))
	}
	return held
}
