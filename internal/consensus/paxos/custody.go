package paxos

import "example.com/kestrel/internal/consensus/state"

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
