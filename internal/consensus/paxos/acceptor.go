package paxos

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// onPropose takes the leader's next proposal. A newcomer is sent them before it
// has a seat, so that it can vote from the first block of its round.
func (c *Core) onPropose(from ledger.Key, m *Propose) error {
	if from != m.Round.Leader.Node {
		return fmt.Errorf("block %d comes from a node that does not lead its round", m.Height)
	}
	if m.Charter != nil {
		if err := c.chain.learn(c.Lineage.Named([]*ledger.Charter{m.Charter}, &m.Proposal)...); err != nil && !errors.Is(err, ledger.ErrUnknownCharter) {
			return err
		}
		c.noteOpened(m.Round)
	}
	c.hearLeader(m.Round, true)
	if c.congested {
		return nil // it catches up when the disk has
	}
	switch err := c.accept(m.Block); {
	case errors.Is(err, errEarly):
		c.follow.keepEarly(m.Block)
		return nil
	case err != nil:
		return err
	}
	return c.retryEarly()
}

// accept adds a block to the chain, and votes for it if it may.
func (c *Core) accept(b *state.Block) error {
	if c.chain.overflows(b) {
		return fmt.Errorf("block %d: too many blocks await a certificate", b.Height)
	}
	if err := c.checkClock(&b.Header); err != nil {
		return err
	}
	added, err := c.chain.add(b)
	if added {
		c.follow.grewAt = c.now
		c.holdAvailable()
	}
	return err
}

// vote votes for a block if the rules allow. It is called once for each pending
// block, when that is written. The chain has written every block from a certified one up to this one, so
// they are all synced by the time that the vote is signed.
func (c *Core) vote(p *ledger.Proposal) {
	switch {
	case !c.hardState.raiseTip(p): // it has held a higher block
	case p.Round.Less(c.hardState.promised): // it has promised a higher round
	case !c.Lineage.Charter(p.Charter).Acceptors.Has(c.seat): // it has no seat in this round
	default:
		c.voted = p.Tip()
		c.sendVote()
	}
}

func (c *Core) sendVote() {
	c.pledge(c.seat, Answer{Statement: ledger.Statement{Kind: ledger.KindVote, Tip: c.voted}}, c.voted.Round.Leader.Node)
}

// onCertificate commits a block, now or when it arrives.
func (c *Core) onCertificate(certificate *ledger.Certificate) error {
	if certificate.Tip.Height <= c.chain.committed.Height {
		return nil
	}
	c.guardTip(certificate.Tip)
	switch err := c.chain.commit(certificate); {
	case errors.Is(err, errEarly):
		c.follow.keepCertificate(certificate)
	case err != nil:
		return err
	default:
		c.afterCommit()
	}
	return nil
}

// afterCommit brings the other parts up to date with the chain.
func (c *Core) afterCommit() {
	c.hardState.raiseTip(&c.chain.committed)
	c.noteOpened(c.chain.committed.Round)
	c.follow.grewAt, c.follow.committedAt = c.now, c.now
	if c.lead != nil {
		c.lead.movedAt = c.now
	}
	c.answerPolls()
}

// onPreVote says that this seat is ready for a round or a generation. It is
// also the question that keeps a cut-off node from ousting a leader: unless the
// leader consents, a node is ready only if it misses the leader too.
func (c *Core) onPreVote(from ledger.Key, m *PreVote) {
	c.Wake()
	self := c.membership().Member(c.seat.Node)
	switch {
	case m.Certified != c.chain.committed.Charter, m.Round.Less(c.view.highest):
		c.sendHeartbeat(from, false) // one of the two is behind, and learns so
	case self == nil || self.Standing == state.Released:
	case c.farAhead(m.Clock): // its blocks would be refused
	case !m.Planned && from != c.seat.Node && c.spokenFor():
	default:
		// Only once, for a candidate that cannot hear the answer would ask for ever.
		if !m.Planned && from != c.seat.Node && c.view.madeWayFor.Less(m.Round) {
			c.view.madeWayFor = m.Round
			c.postponeElection(electionTimeout)
		}
		ready := c.sign(ledger.Statement{Kind: ledger.KindReady, Round: m.Round})
		c.send(&Answer{Round: m.Round, Statement: ready}, from)
	}
}

// onPrepare settles this node's part in earlier rounds, for a round that is booked.
func (c *Core) onPrepare(from ledger.Key, m *Prepare) error {
	c.Wake()
	round := m.Booking.Round
	if round.Generation != c.membership().Generation || round.Less(c.view.highest) {
		c.sendHeartbeat(from, false)
		return nil
	}
	if from != round.Leader.Node || !slices.Equal(m.Matches.Of, c.membership().Matchmakers) || c.wild(round) {
		return fmt.Errorf("round %v is not the sender's, not booked with its generation, or a wild jump", round)
	}
	if err := c.Lineage.CheckBooked(m.Booking, &m.Matches, m.Vouches); err != nil {
		return err
	}
	c.hearCandidate(round)
	if slices.Contains(m.Yield, c.seat) {
		c.yield(round)
	}
	for _, seat := range m.Promise {
		if _, ok := c.speaksFor(ledger.Group{seat}); ok {
			c.promise(seat, round)
		}
	}
	return nil
}

// promise binds the node to vote in no lower round, and tells the candidate its tip.
func (c *Core) promise(seat ledger.Seat, round ledger.Round) {
	if round.Less(c.hardState.promised) || !c.hardState.tip.Round.Less(round) {
		return
	}
	if round != c.hardState.promised {
		c.hardState.promised = round
		c.remember()
	}
	promise := ledger.Statement{Kind: ledger.KindPromise, Round: round, Tip: c.hardState.tip.Tip()}
	c.pledge(seat, Answer{Round: round, Statement: promise, Tip: c.hardState.tip}, round.Leader.Node)
}

// yield binds the seat to propose in no lower round, and tells the candidate its last
// proposal. It needs no sync: only a present seat yields, and a seat ends with its process.
func (c *Core) yield(round ledger.Round) {
	if round.Less(c.yielded) || !c.proposed.Round.Less(round) {
		return
	}
	c.yielded = round
	if round.Leader != c.seat {
		c.stepDown()
	}
	yield := c.sign(ledger.Statement{Kind: ledger.KindYield, Round: round, Tip: c.proposed.Tip()})
	c.send(&Answer{Round: round, Statement: yield, Tip: c.proposed}, round.Leader.Node)
}
