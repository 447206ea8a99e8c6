package ledger

// SinceAnchor counts the charters that follow the latest anchor, or else genesis, on the line that ends in the given one.
// A receipt carries them all.
func (l *Lineage) SinceAnchor(to Hash) (count int) {
	for e := range l.ancestry(to, Round{}) {
		if e.Anchored {
			break
		}
		count++
	}
	return count
}
