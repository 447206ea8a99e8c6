package ledger

import "math"

// MostSurvived returns how many of an era's first entries the latest era has kept, by the word of the recoveries.
// A position that was saved in that era means the same today only below this one.
// It is the highest position for the latest era itself. It is 0 after a fork that a recovery names, or if a recovery is missing.
func (l *Lineage) MostSurvived(era uint64) Position {
	survived := Position(math.MaxUint64)
	// A recovery need not go on from the era before it, so walk back from both to the era that they share.
	for latest := l.Latest(); latest != era; {
		recovery := l.Recovery(max(latest, era))
		if recovery == nil || len(recovery.Proof) > 0 || recovery.Base.Round.Generation.Era() >= max(latest, era) {
			return 0
		}
		survived = min(survived, recovery.End)
		era = min(latest, era)
		latest = recovery.Base.Round.Generation.Era()
	}
	return survived
}
