package audit

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// A Finding is what a proof says of one culprit.
type Finding struct {
	Node     string         `json:"node"` // the enrolled name, of an operator if Role says so
	Role     ledger.Role    `json:"role"`
	Hospital string         `json:"hospital"`
	Key      ledger.Key     `json:"key"`
	Offence  ledger.Offence `json:"offence"`
	Sentence string         `json:"sentence"`
	Era      uint64         `json:"era"` // of the offence, which bears on no fork of another
}

// Findings puts a verdict that has been checked into words, in order of name.
func Findings(v ledger.Verdict) []Finding {
	findings := []Finding{}
	for _, p := range v {
		for _, e := range p.Accused {
			sentence := fmt.Sprintf("%s of %s %s.", e.Name, e.Hospital, accusation(p, &e))
			findings = append(findings, Finding{e.Name, e.Role.Undated(), e.Hospital, e.Key, p.Offence, sentence, p.Era()})
		}
	}
	slices.SortStableFunc(findings, func(x, y Finding) int {
		return cmp.Or(cmp.Compare(x.Node, y.Node), cmp.Compare(x.Offence, y.Offence))
	})
	return findings
}

// accusation says what the accused did, as the rest of a sentence that begins with their name.
func accusation(p *ledger.Proof, accused *ledger.Enrolment) string {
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
		switch node := p.Accused[0].Name; {
		case accused.Role == ledger.RoleNode:
			return "gave a false account of its own past, on an operator's word that its disk was sound: it lied, ran twice, or ran from an old disk"
		case len(p.Accused) > 2:
			return fmt.Sprintf("is one of two operators who vouched for the disk of %s, and at least one was wrong", node)
		default:
			return fmt.Sprintf("vouched for the disk of %s, which then gave a false account of its past", node)
		}
	default:
		return "gave a false account of its own past after a restart: it lied or ran from an old disk, and nothing can tell which"
	}
}
