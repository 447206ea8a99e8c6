package audit

import (
	"slices"

	"example.com/kestrel/ledger"
)

// A Report is what the evidence shows.
type Report struct {
	Fork *Fork // nil if all that is shown to be committed can be one history: see Decided
	// Forks is the earliest fork of each era, in order of era. Fork is the one that has not been recovered from, or else the lowest.
	Forks []Fork
	// Gaps may hide a fork, or who caused one. A report with any is not a clean one.
	Gaps []Gap
	// Breaks may each hide a fork within one round. A report with any is not a clean one.
	Breaks []Break
	// Unjudged is the blocks that come with votes, and whose header is missing, or whose charter is missing or lacks its lineage. Any may be
	// committed, and on another branch. A report with any is not a clean one.
	Unjudged []ledger.Tip
	// Verdict holds a proof for each culprit and offence. A lie that did not get
	// as far as a fork is in it too, and so is an offence of another era than Fork's: see VerdictOn.
	Verdict ledger.Verdict
	// Recoveries is the charters by which the log went on in a new era.
	Recoveries []*ledger.Charter
	// Disowned is the eras among those that a later recovery has disowned. The log kept the branch that they left.
	Disowned []uint64

	Head      ledger.Header // the highest committed block
	Committed int           // blocks
	Unproven  int           // blocks that nothing shows to be committed
	Orphans   int           // charters that cannot be checked, for want of an earlier one
	Rejected  int           // invalid charters and proofs, and forged promises, yields, matches and stops
}

// Decided reports whether the evidence shows a fork, or else shows that there is none among its blocks.
func (r *Report) Decided() bool {
	return r.Fork != nil || len(r.Gaps)+len(r.Breaks)+len(r.Unjudged) == 0
}

// VerdictOn returns the proofs of one era's offences. Only those can bear on that era's fork.
func (r *Report) VerdictOn(era uint64) ledger.Verdict {
	return slices.DeleteFunc(slices.Clone(r.Verdict), func(p *ledger.Proof) bool { return p.Era() != era })
}

// Report judges the evidence so far. More may be added afterwards.
func (a *Auditor) Report() *Report {
	a.sort()
	terms := a.terms()
	r := &Report{Breaks: a.breaks(), Unjudged: a.unjudged(), Verdict: a.blame(), Rejected: a.rejected}
	r.Forks, r.Gaps = a.partings(terms)
	r.Fork = gravest(r.Forks)
	for _, t := range terms {
		r.Head = t.top().Header
		r.Committed += len(t.blocks) + t.forgotten()
		if t.Recovery == nil {
			continue
		}
		r.Recoveries = append(r.Recoveries, t.Charter)
		if era := t.Recovery.Era(); a.lineage.Disowned(era) {
			r.Disowned = append(r.Disowned, era)
		}
		// Evidence from an abandoned branch may show the fork and convict no one. The recovery's own proof does.
		p := new(ledger.Proof)
		if ledger.Unmarshal(t.Recovery.Proof, p) != nil {
			continue
		}
		bears := slices.ContainsFunc(r.Forks, func(f Fork) bool { return f.Era == p.Era() })
		if bears && a.lineage.CheckProof(p) == nil && !r.Verdict.Covers(p) {
			r.Verdict = append(r.Verdict, p)
		}
	}
	for _, p := range a.given {
		if a.lineage.CheckProof(p) != nil {
			r.Rejected++
		} else if !r.Verdict.Covers(p) {
			r.Verdict = append(r.Verdict, p)
		}
	}
	for _, b := range a.blocks {
		if !b.committed && !b.fetched { // the rest of a fetched block's commit was not asked for
			r.Unproven++
		}
	}
	for _, waiting := range a.waiting {
		r.Orphans += len(waiting)
	}
	return r
}
