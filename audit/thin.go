package audit

import (
	"slices"

	"example.com/kestrel/ledger"
)

// An old log has more headers than memory can hold. But a committed block's hash fixes all its ancestors, so of an unbroken
// run the auditor needs only the two ends. Whatever differs from the inside of a run is no ancestor of the run's top. It is
// left over, and [Auditor.Wanted] then asks for the run's headers at that height again.

// ProposalBytes is about what the auditor holds of one block.
const ProposalBytes = 344

// Held returns how many blocks the auditor holds.
func (a *Auditor) Held() int { return len(a.blocks) }

// Pin marks the blocks that the auditor holds now as given: [Auditor.Thin] keeps them, and [Auditor.Wanted] asks for their heights.
func (a *Auditor) Pin() {
	for _, b := range a.blocks {
		b.pinned = true
		b.given = true
	}
}

// AddWanted adds and pins a record that was fetched by height.
func (a *Auditor) AddWanted(r Record) {
	before := len(a.blocks)
	a.AddRecord(r)
	for _, b := range a.blocks[before:] {
		b.pinned = true
		b.fetched = true
	}
}

// Thin forgets the inside of each unbroken run of committed blocks, and returns about how many bytes of evidence that was.
// The caller must be able to read those blocks again. A later report is complete only once it has added what [Auditor.Wanted] asks for.
func (a *Auditor) Thin() (freed int) {
	a.sort()
	a.terms()
	for _, b := range a.blocks {
		parent := a.inRun(b)
		if parent == nil || parent.pinned {
			continue
		}
		if end := a.inRun(parent); end != nil && !end.forgotten {
			end.pinned = true
			parent.addEnds(end)
		}
		if len(parent.ends) > 0 {
			parent.forgotten = true
			b.addEnds(parent.ends...)
		}
	}
	freed = a.thinCertificates()
	a.blocks = slices.DeleteFunc(a.blocks, func(b *block) bool { return b.forgotten })
	freed += (len(a.byHash) - len(a.blocks)) * ProposalBytes
	clear(a.byHash)
	for _, b := range a.blocks {
		b.Proposal = new(*b.Proposal) // or it would keep its whole record in memory
		a.byHash[b.hash] = b
	}
	return freed
}

// inRun returns a committed block's parent, if that is held, committed and of the same charter.
func (a *Auditor) inRun(b *block) *block {
	if parent := a.byHash[b.Parent]; b.committed && parent != nil && parent.committed && follows(parent, b) {
		return parent
	}
	return nil
}

func (b *block) addEnds(ends ...*block) {
	for _, end := range ends {
		if !slices.Contains(b.ends, end) {
			b.ends = append(b.ends, end)
		}
	}
}

// thinCertificates drops those of forgotten blocks, but keeps each seat's highest vote in each round.
// A promise that hides any of the seat's votes in that round hides the highest too.
func (a *Auditor) thinCertificates() (freed int) {
	type voter struct {
		ledger.Seat
		ledger.Round
	}
	voted := map[voter]bool{}
	var kept []*ledger.Certificate
	for _, c := range slices.Backward(a.certificates) {
		seats, spared := a.lastVotes[c]
		if b := a.byHash[c.Tip.Hash]; !spared && (b == nil || !b.forgotten || b.tip() != c.Tip) {
			kept = append(kept, c)
			continue
		} else if !spared {
			for _, vote := range c.Statements() {
				if !voted[voter{vote.By, c.Tip.Round}] && a.verify(&vote) {
					seats = append(seats, vote.By)
				}
			}
		}
		seats = slices.DeleteFunc(seats, func(s ledger.Seat) bool { return voted[voter{s, c.Tip.Round}] })
		if len(seats) == 0 {
			delete(a.lastVotes, c)
			freed += ledger.Size(c)
			continue
		}
		for _, s := range seats {
			voted[voter{s, c.Tip.Round}] = true
		}
		a.lastVotes[c] = seats
		kept = append(kept, c)
	}
	slices.Reverse(kept)
	a.certificates = kept
	return freed
}

// forgotten counts the heights inside the term's runs at which no block is held.
func (t *term) forgotten() (count int) {
	above := t.top().Height
	lowestEnd := above
	for _, b := range slices.Backward(t.blocks) {
		if lowestEnd <= b.Height && b.Height < above {
			count += int(above-b.Height) - 1 //nolint:gosec // that many blocks were read
		}
		above = b.Height
		for _, end := range b.ends {
			lowestEnd = min(lowestEnd, end.Height)
		}
	}
	return count
}
