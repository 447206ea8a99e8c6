package paxos

import (
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// A matchmaker records which acceptors own each round, so that a later round can find
// every earlier one that may have committed something. It follows the log like any
// member. So nobody has to prove to it who is admitted, which generation is next or
// which round is certified: it waits until it has committed that itself.

// onBook records a booking, and answers with those before it.
func (c *Core) onBook(from ledger.Key, m *Book) error {
	c.Wake()
	if from != m.Round.Leader.Node || c.wild(m.Round) {
		return fmt.Errorf("round %v is not the sender's, or is a wild jump", m.Round)
	}
	c.raiseFloor()
	seat, seated := c.speaksFor(c.membership().Matchmakers)
	hardState := &c.hardState
	var last booked
	if n := len(hardState.bookings); n > 0 {
		last = hardState.bookings[n-1]
	}
	switch {
	case m.Round.Generation != c.membership().Generation, m.Round.Generation < hardState.stopped,
		m.Round.Less(last.round), !hardState.floor.Less(m.Round):
		c.sendHeartbeat(from, false) // one of the two is behind, and learns so
		return nil
	case !seated:
		return nil
	case m.Round == last.round: // asked again
		if !slices.Equal(m.Acceptors, last.acceptors) {
			return fmt.Errorf("round %v is booked already, for other acceptors", m.Round)
		}
	default:
		if ok, err := c.mayBook(m); !ok {
			return err
		}
		hardState.bookings = append(hardState.bookings, booked{m.Round, m.Acceptors})
		c.remember()
	}
	c.hearCandidate(m.Round)
	match := ledger.Statement{Kind: ledger.KindMatch, Round: m.Round, Group: m.Acceptors.Hash()}
	c.answerWithList(seat, match, m.Round, from)
	return nil
}

// mayBook reports whether later elections can count on finding the acceptors. Until a
// higher round has a certificate, each election will need a quorum of them, so a
// booking of absent nodes could stall the log for good. They must also be the membership's.
func (c *Core) mayBook(m *Book) (bool, error) {
	if err := m.Acceptors.Check(c.Lineage.Genesis().Policy.LeastAcceptors); err != nil {
		return false, err
	}
	ready, err := readySeats(c.Lineage.ID(), m.Ready, func(round ledger.Round) bool { return round == m.Round })
	if err != nil {
		return false, fmt.Errorf("the booking of round %v: %w", m.Round, err)
	}
	certified := c.chain.charter().Acceptors
	return c.membership().Allows(m.Acceptors, certified, isLearner) && isReady(m.Acceptors, ready, certified), nil
}

// onStop ends a generation whose successor the log has decided on.
func (c *Core) onStop(from ledger.Key, m *Stop) {
	c.Wake()
	certified, membership := c.chain.charter(), c.membership()
	if m.Round.Generation != membership.Generation || certified.Round.Generation+1 != membership.Generation {
		c.sendHeartbeat(from, false)
		return
	}
	seat, seated := c.speaksFor(certified.Matchmakers())
	if !seated {
		return
	}
	c.raiseFloor()
	successor := membership.Matchmakers.Hash()
	if c.hardState.stopped < membership.Generation {
		c.hardState.stopped, c.hardState.successor = membership.Generation, successor
		c.remember()
	}
	// The hardState decides, not the membership. In a forked log a snapshot install can land on a branch with
	// another successor, and to name both would convict this node.
	if c.hardState.stopped != membership.Generation || c.hardState.successor != successor {
		return
	}
	stop := ledger.Statement{Kind: ledger.KindStop, Round: ledger.Round{Generation: certified.Round.Generation}, Group: successor}
	c.answerWithList(seat, stop, m.Round, from)
}

// raiseFloor forgets the bookings below the last certified round, which has settled them.
// This needs no write: if a crash brings back the old floor, it brings back its bookings too.
func (c *Core) raiseFloor() {
	floor := higher(c.hardState.floor, c.chain.committed.Round)
	c.hardState.floor = floor
	c.hardState.bookings = slices.DeleteFunc(c.hardState.bookings, func(b booked) bool { return b.round.Less(floor) })
}

// answerWithList completes a match or a stop with the floor, and with every booking of its
// generation below the round asked for. It pledges that as the answer.
func (c *Core) answerWithList(seat ledger.Seat, s ledger.Statement, asked ledger.Round, to ledger.Key) {
	answer := Answer{Round: asked}
	s.Floor = c.hardState.floor
	for _, b := range c.hardState.bookings {
		if b.round.Generation == s.Round.Generation && b.round.Less(asked) {
			s.Listed = append(s.Listed, ledger.Booking{Round: b.round, Acceptors: b.acceptors.Hash()})
			answer.Groups = append(answer.Groups, b.acceptors)
		}
	}
	answer.Statement = s
	c.pledge(seat, answer, to)
}
