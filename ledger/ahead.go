package ledger

import (
	"iter"
	"slices"
	"sync"
)

// chartersAhead have few enough signatures that knownGood still has nearly all when they are needed.
const chartersAhead = 32

// VerifiedAhead yields the charters in order, for a caller that adds a long line of them. It verifies the signatures of the
// next few on every core, so that the caller's checks, which must be made in turn, find them known. It judges nothing itself.
func (l *Lineage) VerifiedAhead(charters []*Charter) iter.Seq[*Charter] {
	return func(yield func(*Charter) bool) {
		for some := range slices.Chunk(charters, chartersAhead) {
			var verifiers sync.WaitGroup
			for _, c := range some {
				verifiers.Go(func() { l.verifySignatures(c) })
			}
			verifiers.Wait()
			for _, c := range some {
				if !yield(c) {
					return
				}
			}
		}
	}
}

// verifySignatures stops at the first that is bad. It leaves out the enrolments, which mostly repeat those of the charter before.
func (l *Lineage) verifySignatures(c *Charter) {
	if Size(c) > MaxCharterBytes || l.Has(c.Link()) {
		return
	}
	for _, q := range append(c.Quorums(), Quorum{Statements: c.Yields}, Quorum{Statements: []Statement{c.Base.Statement()}}) {
		for i := range q.Statements {
			if q.Statements[i].Verify(l.id) != nil {
				return
			}
		}
	}
}
