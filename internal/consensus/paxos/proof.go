package paxos

import (
	"slices"

	"example.com/kestrel/ledger"
)

// A node does not search for lies. But a leader may show it a proposal or a yield that contradicts
// a block that it holds, and then it reports the proof. The lie need not have forked anything.

// compareProposal reports a double proposal. The proposal need not have been checked.
func (c *Core) compareProposal(p *ledger.Proposal) {
	c.compare(new(p.Statement()))
}

// compareYields reports a broken yield in a charter.
func (c *Core) compareYields(charter *ledger.Charter) {
	for i := range charter.Yields {
		c.compare(&charter.Yields[i])
	}
}

// compare checks a statement against the proposals at hand, all of which have been verified. It reports
// one lie at most for each leader's seat.
func (c *Core) compare(s *ledger.Statement) {
	if s.By == c.accused || s.Recalled {
		return
	}
	var held *ledger.Proposal
	try := func(p *ledger.Proposal) {
		// Taking the lowest makes the choice the same, whatever the order of the map.
		if p.Round.Leader == s.By && (held == nil || held.Above(&p.Header)) && ledger.Contradiction(new(p.Statement()), s) != "" {
			held = new(*p) // the proof will point into it
		}
	}
	try(&c.chain.committed)
	try(new(c.signer.Tip()))
	for _, l := range c.chain.pending {
		try(&l.Proposal)
	}
	if held == nil || s.Verify(c.Lineage.ID()) != nil {
		return
	}
	if charter := c.Lineage.Charter(held.Charter); charter != nil {
		if i := slices.IndexFunc(charter.Enrolments, func(e ledger.Enrolment) bool { return e.Key == s.By.Node }); i >= 0 {
			c.accused = s.By
			c.out.Proofs = append(c.out.Proofs, ledger.ProveLie(charter.Enrolments[i], new(held.Statement()), s))
		}
	}
}
