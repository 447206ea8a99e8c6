package ledger

import (
	"cmp"
	"maps"
	"slices"
)

// A recovery disowns an earlier one by going on from a block that the earlier one gave up. The log then never passed through the
// earlier era, so that era's recovery gives up nothing. The era's own blocks are overridden, since their rounds are above the new base's.

// AllRecoveries returns every recovery that has been met, in order of era. A disowned one still names its era's root key.
func (l *Lineage) AllRecoveries() []*Recovery {
	all := map[uint64]*Recovery{}
	for ; l != nil; l = l.trunk {
		l.mu.RLock()
		maps.Copy(all, l.recoveries)
		l.mu.RUnlock()
	}
	return slices.SortedFunc(maps.Values(all), func(a, b *Recovery) int { return cmp.Compare(a.Generation, b.Generation) })
}

// Recoveries returns the recoveries in force, in order of era: all that have been met, less the disowned.
// A recovery that is disowned itself disowns no other.
func (l *Lineage) Recoveries() (inForce []*Recovery) {
	for _, r := range slices.Backward(l.AllRecoveries()) {
		keptLater := slices.ContainsFunc(inForce, func(later *Recovery) bool { return r.Overrides(later.Base) })
		if !keptLater && !l.toDisown(r.Era()) {
			inForce = append(inForce, r)
		}
	}
	slices.Reverse(inForce)
	return inForce
}

// Disowned reports whether a later recovery, or [Lineage.Disown], has disowned an era.
func (l *Lineage) Disowned(era uint64) bool {
	r := l.Recovery(era)
	return l.toDisown(era) || r != nil && !slices.ContainsFunc(l.Recoveries(), func(kept *Recovery) bool { return kept.Era() == era })
}

// Disown has the lineage judge blocks as it will once a recovery has disowned the eras. It is only for the holder of the
// recovery key, who must read the kept branch before that recovery can be signed. Call it before the lineage is shared.
func (l *Lineage) Disown(eras ...uint64) { l.disowning = append(l.disowning, eras...) }

func (l *Lineage) toDisown(era uint64) bool {
	return slices.Contains(l.disowning, era) || l.trunk != nil && l.trunk.toDisown(era)
}
