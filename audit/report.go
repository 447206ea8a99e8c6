package audit

import (
	"example.com/kestrel/ledger"
)

// A Report is what the evidence shows.
type Report struct {
	Fork *Fork // nil if all that is committed can be one history
	// Verdict holds a proof for each culprit and offence. A lie that did not get
	// as far as a fork is in it too.
	Verdict ledger.Verdict
	// Recoveries is the charters by which the log went on after a fork.
	Recoveries []*ledger.Charter

	Head      ledger.Header // the highest committed block
	Committed int           // blocks
	Unproven  int           // blocks that nothing shows to be committed
	Orphans   int           // charters that cannot be checked, for want of an earlier one
	Rejected  int           // invalid charters, and forged promises, yields, matches and stops
}

// Report judges the evidence so far. More may be added afterwards.
func (a *Auditor) Report() *Report {
	a.sort()
	terms := a.terms()
	r := &Report{Fork: a.fork(terms), Verdict: a.blame(), Rejected: a.rejected}
	for _, t := range terms {
		r.Committed, r.Head = r.Committed+len(t.blocks), t.top().Header
		if t.Recovery == nil {
			continue
		}
		r.Recoveries = append(r.Recoveries, t.Charter)
		// Evidence from an abandoned branch may show the fork and convict no one. The recovery's own proof does.
		if r.Fork != nil && !r.Verdict.Covers(&t.Recovery.Proof) {
			r.Verdict = append(r.Verdict, &t.Recovery.Proof)
		}
	}
	r.Unproven = len(a.blocks) - r.Committed
	for _, waiting := range a.waiting {
		r.Orphans += len(waiting)
	}
	return r
}
