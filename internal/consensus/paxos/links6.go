package paxos

import (
	"slices"
	"strings"

	"example.com/kestrel/ledger"
)

// A heartbeat of protocol version 6 has no Facts. It names the members that do not answer its sender in the first of its problems.

// unansweredBy begins that problem, and must not be reworded.
const unansweredBy = "its pings are not answered by"

// spellUnanswered returns that problem.
func (e *env) spellUnanswered() string {
	problem := unansweredBy
	for _, node := range e.unanswered {
		if name := " " + e.membership().NameOf(node) + ";"; len(problem+name) <= ledger.MaxStringBytes {
			problem += name
		}
	}
	return problem
}

// factsOf returns a heartbeat's facts, whatever its version, and the problems that are for operators.
func (e *env) factsOf(p *Heartbeat) (facts Facts, problems []string) {
	if p.Facts != nil {
		return *p.Facts, p.Problems
	}
	if len(p.Problems) == 0 || !strings.HasPrefix(p.Problems[0], unansweredBy) {
		return facts, p.Problems
	}
	for name := range strings.SplitSeq(p.Problems[0][len(unansweredBy):], ";") {
		if m := e.membership().Named(strings.TrimSpace(name)); m != nil && !slices.Contains(facts.Unanswered, m.Key()) {
			facts.Unanswered = append(facts.Unanswered, m.Key())
		}
	}
	return facts, p.Problems[1:]
}
