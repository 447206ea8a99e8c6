package paxos

import (
	"fmt"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A matchmaker records which acceptors own each round, so that a later round can find
// every earlier one that may have committed something. It follows the log like any
// member. So nobody has to prove to it who is admitted, which generation is next or
// which round is certified: it waits until it has committed that itself.

// onBook records a booking, and answers with those before it.
func (c *Core) onBook(from ledger.Key, m *Book) error {
	c.Wake()
	if from != m.Round.Leader.Node {
		return fmt.Errorf("round %v is not the sender's", m.Round)
	}
	c.signer.RaiseFloor(c.chain.Committed().Round)
	if m.Round.Generation != c.membership().Generation || !c.signer.Bookable(m.Round) || c.wild(m.Round) {
		c.sendHeartbeat(from, false) // one of the two is behind, and learns so
		return nil
	}
	if _, seated := c.signer.SeatIn(c.membership().Matchmakers); !seated {
		return nil
	}
	if m.Round != c.signer.LastBooking().Round {
		if ok, err := c.mayBook(m); !ok || !c.spendBooking(from) {
			return err
		}
	}
	match, err := c.signer.Match(c.membership().Matchmakers, m.Round, m.Acceptors)
	if err != nil {
		return fmt.Errorf("the booking of round %v: %w", m.Round, err)
	}
	c.trustRound(m.Round)
	c.hearCandidate(m.Round)
	c.afterSync(match.Pledge, Answer{Round: m.Round, Groups: match.Groups}, from)
	return nil
}

// mayBook reports whether later elections can count on finding the acceptors. Until a
// higher round has a certificate, each election will need a quorum of them, so a
// booking of absent nodes could stall the log for good. They must also be the certified
// nodes or the wanted ones, which is what lets a leaver be released (custody.go).
func (c *Core) mayBook(m *Book) (bool, error) {
	if err := m.Acceptors.Check(c.Lineage.Genesis().Policy.LeastAcceptors); err != nil {
		return false, err
	}
	ready, err := state.ReadySeats(c.Lineage.ID(), m.Ready, func(round ledger.Round) bool { return round == m.Round })
	if err != nil {
		return false, fmt.Errorf("the booking of round %v: %w", m.Round, err)
	}
	certified := c.chain.Charter().Acceptors
	return c.membership().Allows(m.Acceptors.Nodes(), certified, state.IsAcceptor) && state.IsReady(m.Acceptors, ready, certified), nil
}

// onStop ends a generation whose successor the log has decided on.
func (c *Core) onStop(from ledger.Key, m *Stop) {
	c.Wake()
	certified, membership := c.chain.Charter(), c.membership()
	if m.Round.Generation != membership.Generation || certified.Round.Generation+1 != membership.Generation {
		c.sendHeartbeat(from, false)
		return
	}
	c.signer.RaiseFloor(c.chain.Committed().Round)
	if stop, err := c.signer.Stop(certified.Matchmakers(), membership.Generation, membership.Matchmakers.Hash()); err == nil {
		c.afterSync(stop.Pledge, Answer{Round: m.Round, Groups: stop.Groups}, from)
	}
}
