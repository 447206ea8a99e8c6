package paxos

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// onPropose takes the leader's next proposal. A newcomer is sent them before it
// has a seat, so that it can vote from the first block of its round.
func (c *Core) onPropose(from ledger.Key, m *Propose) error {
	if from != m.Round.Leader.Node {
		return fmt.Errorf("block %d comes from a node that does not lead its round", m.Height)
	}
	var charters []*ledger.Charter
	if m.Charter != nil {
		charters = append(charters, m.Charter)
	}
	if err := c.chain.Learn(charters, &m.Proposal); err != nil && !errors.Is(err, ledger.ErrUnknownCharter) {
		return err
	}
	if m.Charter != nil && !c.wild(m.Round) {
		c.noteOpened(m.Round)
	}
	c.hearLeader(m.Round, true)
	if c.congested {
		return nil // it catches up when the disk has
	}
	switch err := c.accept(m.Block); {
	case errors.Is(err, chain.ErrEarly):
		c.follow.keepEarly(m.Block)
		return nil
	case err != nil:
		return err
	}
	return c.retryEarly()
}

// accept adds a block to the chain, and votes for it if it may.
func (c *Core) accept(b *state.Block) error {
	if err := c.checkClock(&b.Header); err != nil {
		return err
	}
	added, err := c.chain.Add(b)
	if added {
		c.follow.grewAt = c.now
		c.holdAvailable()
	}
	return err
}

// vote votes for a block if the signer allows. It is called once for each pending
// block, when that is written. The chain has written every block from a certified one up to this one, so
// they are all synced by the time that the vote is signed.
func (c *Core) vote(p *ledger.Proposal) {
	if _, err := c.signer.Vote(p.Tip(), c.Lineage.Charter(p.Charter).Acceptors); err == nil {
		c.sendVote()
	}
}

func (c *Core) sendVote() {
	c.afterSync(c.signer.LastVote(), Answer{}, c.signer.Voted().Round.Leader.Node)
}

// onCertificate commits a block, now or when it arrives.
func (c *Core) onCertificate(certificate *ledger.Certificate) error {
	if certificate.Tip.Height <= c.chain.Height() {
		return nil
	}
	switch err := c.chain.Commit(certificate); {
	case errors.Is(err, chain.ErrEarly):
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
	maps.DeleteFunc(c.tallies, func(hash ledger.Hash, _ *tally) bool { return c.chain.Find(hash) == nil })
	maps.DeleteFunc(c.packWaits, func(hash ledger.Hash, _ *availability) bool { return c.chain.Find(hash) == nil })
	c.ration()
	c.noteOpened(c.chain.Committed().Round)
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
	case m.Certified != c.chain.Committed().Charter, m.Round.Less(c.view.highest), !m.Planned && c.wild(m.Round) && from != c.seat.Node:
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
		c.send(&Answer{Round: m.Round, Statement: c.signer.Ready(m.Round)}, from)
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
	if from != round.Leader.Node || !slices.Equal(m.Matches.Of, c.membership().Matchmakers) {
		return fmt.Errorf("round %v is not the sender's, or is not booked with its generation", round)
	}
	if err := c.Lineage.CheckBooked(m.Booking, &m.Matches, m.Vouches); err != nil {
		return err
	}
	c.trustRound(round)
	c.hearCandidate(round)
	if slices.Contains(m.Yield, c.seat) {
		c.yield(round)
	}
	for _, seat := range m.Promise {
		if promise, err := c.signer.Promise(seat, round); err == nil {
			c.afterSync(promise, Answer{Round: round, Tip: c.signer.Tip()}, from)
		}
	}
	return nil
}

// yield gives up this seat's earlier rounds, and tells the candidate its last proposal.
func (c *Core) yield(round ledger.Round) {
	yield, err := c.signer.Yield(round)
	if err != nil {
		return
	}
	if round.Leader != c.seat {
		c.stepDown()
	}
	c.send(&Answer{Round: round, Statement: yield, Tip: *c.signer.Proposed()}, round.Leader.Node)
}
