package audit

import (
	"example.com/kestrel/ledger"
)

// A Report is what the evidence shows.
type Report struct {
	Fork *Fork // nil if all that is committed can be one history
	// Gaps may hide a fork, or who caused one. A report with any is not a clean one.
	Gaps []Gap
	// Verdict holds a proof for each culprit and offence. A lie that did not get
	// as far as a fork is in it too.
	Verdict ledger.Verdict
	// Recoveries is the charters by which the log went on in a new era.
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
	r := &Report{Verdict: a.blame(), Rejected: a.rejected}
	r.Fork, r.Gaps = a.fork(terms)
	for _, t := range terms {
		r.Committed, r.Head = r.Committed+len(t.blocks), t.top().Header
		if t.Recovery == nil {
			continue
		}
		r.Recoveries = append(r.Recoveries, t.Charter)
		// Evidence from an abandoned branch may show the fork and convict no one. The recovery's own proof does.
		p := new(ledger.Proof)
		if r.Fork != nil && ledger.Unmarshal(t.Recovery.Proof, p) == nil && a.lineage.CheckProof(p) == nil && !r.Verdict.Covers(p) {
			r.Verdict = append(r.Verdict, p)
		}
	}
	r.Unproven = len(a.blocks) - r.Committed
	for _, waiting := range a.waiting {
		r.Orphans += len(waiting)
	}
	return r
}
