package audit

import (
	"slices"

	"example.com/kestrel/ledger"
)

// A Break is two committed blocks of one round that no hashes in the evidence join, and that do not exclude each other.
// The round's leader may have signed two chains, with one block on each. The headers between the two settle that,
// and those at the heights of [ledger.Descent] are enough. A node and the archive have them.
type Break struct {
	Low, High ledger.Header
}

// breaks returns them in order. It needs the marks that terms leaves. A committed block is linked if it is
// its term's highest, which fork compares with the next term, or if a linked header names it as an ancestor.
func (a *Auditor) breaks() (breaks []Break) {
	for _, b := range a.blocks {
		b.linked = false
	}
	var above *block // the last committed block that was passed
	for _, b := range slices.Backward(a.blocks) {
		if b.committed {
			if !b.linked && above != nil && above.Charter == b.Charter && !excludes(b, above) {
				breaks = append(breaks, Break{b.Header, above.Header})
			}
			b.linked = true // what lies below it is not reported again
			above = b
			for _, end := range b.ends {
				end.linked = true
			}
		}
		for _, hash := range []ledger.Hash{b.Parent, b.Skip} {
			if ancestor := a.byHash[hash]; ancestor != nil && b.linked {
				ancestor.linked = true
			}
		}
	}
	slices.Reverse(breaks)
	return breaks
}

// unjudged returns, in order, the blocks whose certificates cannot be checked for want of a header or a valid charter.
func (a *Auditor) unjudged() (tips []ledger.Tip) {
	acceptors := map[ledger.Round][]ledger.Group{} // a liar can have several charters of one round
	for _, c := range a.valid {
		acceptors[c.Round] = append(acceptors[c.Round], c.Acceptors)
	}
	listed := map[ledger.Hash]bool{}
	for _, c := range a.certificates {
		switch b := a.byHash[c.Tip.Hash]; {
		case listed[c.Tip.Hash] || a.carried[c] || a.lastVotes[c] != nil:
		case b == nil && slices.ContainsFunc(acceptors[c.Tip.Round], func(g ledger.Group) bool { return a.hasMajority(c, g) }):
			listed[c.Tip.Hash] = true
			tips = append(tips, c.Tip)
		case b != nil && !b.committed && a.lacks(b.Charter):
			listed[b.hash] = true
			tips = append(tips, b.tip())
		}
	}
	return tips
}

// hasMajority reports whether most of a group really signed a certificate's votes.
func (a *Auditor) hasMajority(c *ledger.Certificate, group ledger.Group) bool {
	voted := map[ledger.Seat]bool{}
	for _, vote := range c.Statements() {
		if slices.Contains(group, vote.By) && a.verify(&vote) {
			voted[vote.By] = true
		}
	}
	return len(voted) >= group.Majority()
}

// lacks reports whether a charter is missing, or waits for an earlier one. One that was found invalid is neither.
func (a *Auditor) lacks(charter ledger.Hash) bool {
	return !a.lineage.Has(ledger.Link{Hash: charter}) && !a.invalid[charter]
}
