package audit

import (
	"cmp"
	"fmt"
	"slices"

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
	Orphans   int           // charters whose lineage is incomplete; not the appends that a recovery orphans
	Rejected  int           // forged or foreign charters, and statements of those that are checked on sight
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
		// The reader of an abandoned branch may hold nothing that convicts.
		if r.Fork != nil && !r.says(&t.Recovery.Proof) {
			r.Verdict = append(r.Verdict, &t.Recovery.Proof)
		}
	}
	r.Unproven = len(a.blocks) - r.Committed
	for _, waiting := range a.waiting {
		r.Orphans += len(waiting)
	}
	return r
}

func (r *Report) says(p *ledger.Proof) bool {
	return slices.ContainsFunc(r.Verdict, func(o *ledger.Proof) bool {
		return o.Offence == p.Offence && slices.Equal(o.Accused, p.Accused)
	})
}

// A Finding is what a proof says of one culprit.
type Finding struct {
	Node     string         `json:"node"` // the enrolled name, of an operator if Role says so
	Role     ledger.Role    `json:"role"`
	Hospital string         `json:"hospital"`
	Key      ledger.Key     `json:"key"`
	Offence  ledger.Offence `json:"offence"`
	Sentence string         `json:"sentence"`
}

// Findings puts a verdict that has been checked into words, in order of name.
func Findings(v ledger.Verdict) []Finding {
	findings := []Finding{}
	for _, p := range v {
		for _, e := range p.Accused {
			sentence := fmt.Sprintf("%s of %s %s.", e.Name, e.Hospital, deed(p))
			findings = append(findings, Finding{e.Name, e.Role, e.Hospital, e.Key, p.Offence, sentence})
		}
	}
	slices.SortStableFunc(findings, func(x, y Finding) int {
		return cmp.Or(cmp.Compare(x.Node, y.Node), cmp.Compare(x.Offence, y.Offence))
	})
	return findings
}

func deed(p *ledger.Proof) string {
	a, b := &p.Pair[0], &p.Pair[1]
	switch p.Offence {
	case ledger.DoubleProposal:
		return fmt.Sprintf("signed, as leader of round %v, two blocks that cannot both be in the log, at heights %d and %d",
			a.Header.Round, a.Header.Height, b.Header.Height)
	case ledger.DoubleVote:
		return fmt.Sprintf("voted for two different blocks at height %d of round %v", a.Tip.Height, a.Tip.Round)
	case ledger.HiddenVote:
		return fmt.Sprintf("voted for %v, but told round %v that it had voted for nothing above %v", a.Tip, b.Round, b.Tip)
	case ledger.BrokenYield:
		return fmt.Sprintf("proposed %v, but told round %v that it had proposed nothing above %v", a.Header.Tip(), b.Round, b.Tip)
	case ledger.HiddenRound:
		return fmt.Sprintf("booked round %v as a matchmaker, but left it out of a list that it signed as complete", a.Round)
	case ledger.DoubleSuccession:
		return fmt.Sprintf("handed generation %d of the matchmakers over to two different groups", a.Round.Generation)
	case ledger.WrongVouch:
		if len(p.Accused) > 1 {
			return fmt.Sprintf("is one of two operators who vouched for the disk of node %v, and at least one was wrong", a.By.Node)
		}
		return fmt.Sprintf("vouched for the disk of node %v, which then gave a false account of its past", a.By.Node)
	default:
		return "gave a false account of its own past after a restart: it lied or ran from an old disk, and nothing can tell which"
	}
}
