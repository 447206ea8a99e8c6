package paxos

import "example.com/kestrel/ledger"

// A process that is resumed from an image of its memory shares its seat with the copy that ran on, and may contradict what that one signed.
// It cannot know so by itself. But a peer may show it a vote or a proposal of its own seat that is above its own last one.
//
// Invariant: only this node's key can make such a statement, so no peer can end a seat by lying.

// Resumed reports whether another process has signed for this one's seat. The caller must then drop the effects, and start a new incarnation.
func (c *Core) Resumed() bool { return c.resumed }

// noteOwnStatements looks in a message for a later statement of this seat. It checks no signature unless it finds one.
func (c *Core) noteOwnStatements(message Message) {
	switch m := message.(type) {
	case *Certify:
		c.noteOwnVote(&m.Certificate)
	case *Heartbeat:
		if m.Leading != nil && m.Leading.Certificate != nil {
			c.noteOwnVote(m.Leading.Certificate)
		}
	case *Blocks:
		c.noteOwnVote(&m.Certificate)
		for _, b := range m.Committed {
			c.noteOwnProposal(&b.Proposal)
		}
		for _, b := range m.Pending {
			c.noteOwnProposal(&b.Proposal)
		}
	}
}

func (c *Core) noteOwnVote(certificate *ledger.Certificate) {
	if !certificate.Tip.Above(c.acceptor.signer.Voted()) {
		return
	}
	for i := range certificate.Votes {
		if certificate.Votes[i].By == c.seat {
			c.noteOwn(certificate.Statements()[i])
			return
		}
	}
}

func (c *Core) noteOwnProposal(p *ledger.Proposal) {
	if p.Round.Leader == c.seat && p.Above(&c.signed.Proposed().Header) {
		c.noteOwn(p.Statement())
	}
}

func (c *Core) noteOwn(s ledger.Statement) { c.resumed = c.resumed || s.Verify(c.Lineage.ID()) == nil }
