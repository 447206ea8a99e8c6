package paxos

import (
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// maxFindingsAtOnce bounds the records that one look at the findings may add to the log.
const maxFindingsAtOnce = 16

// ObserveFindings tells the core what this node has found of the archive, and would witness. It keeps the list.
func (c *Core) ObserveFindings(findings state.Findings) { c.findings = findings }

// attest seeks witnesses for those of the leader's own findings that the log lacks.
func (r *reconciler) attest() {
	if r.now < r.attestAt {
		return
	}
	r.attestAt = r.now + trimEvery
	sought := 0
	for _, f := range r.findings {
		if sought < maxFindingsAtOnce && f.At <= r.chain.Height() && r.membership().IsNews(f) && r.proposedMembership().IsNews(f) {
			sought++
			r.seek(state.Deed{Kind: state.Attest, Finding: f})
		}
	}
}

// reachArchive returns the acceptors that could lead and have found the log's archive, if they are enough to witness a finding.
func (r *reconciler) reachArchive(acceptors []ledger.Key) []ledger.Key {
	able := slices.DeleteFunc(r.fitToTakeOver(acceptors), func(node ledger.Key) bool { return r.view.peer(node).Holding.Archive != r.membership().Archive })
	if !r.membership().HasArchive() || len(able) < r.view.led.Acceptors.Majority() {
		return nil
	}
	return able
}
