package paxos

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

// A matchmaker follows the log like any member. So it needs to be shown no
// proof of who is admitted, which generation is next or which round is
// certified: it waits until it has committed that itself.

// onBook records a booking, and answers with those before it.
func (c *Core) onBook(from ledger.Key, m *Book) error {
	c.Wake()
	if from != m.Round.Leader.Node || c.wild(m.Round) {
		return fmt.Errorf("round %v is not the sender's, or is a wild jump", m.Round)
	}
	c.raiseFloor()
	seat, seated := c.speaksFor(c.roster().Matchmakers)
	memory := &c.memory
	var last booked
	if n := len(memory.bookings); n > 0 {
		last = memory.bookings[n-1]
	}
	switch {
	case m.Round.Generation != c.roster().Generation, m.Round.Generation < memory.stopped,
		m.Round.Less(last.round), !memory.floor.Less(m.Round):
		c.sendPulse(from, false)
		return nil
	case !seated:
		return nil
	case m.Round == last.round:
		if !slices.Equal(m.Acceptors, last.acceptors) {
			return fmt.Errorf("round %v is booked already, for other acceptors", m.Round)
		}
	default:
		if sound, err := c.soundDebt(m); !sound {
			return err
		}
		memory.bookings = append(memory.bookings, booked{m.Round, m.Acceptors})
		c.remember()
	}
	c.hearCandidate(m.Round)
	match := ledger.Statement{Kind: ledger.KindMatch, Round: m.Round, Group: m.Acceptors.Hash()}
	c.answerWithList(seat, match, m.Round, from)
	return nil
}

// soundDebt reports whether the booked group is one that later elections can
// count on finding, since each of them will need a quorum of it.
func (c *Core) soundDebt(m *Book) (bool, error) {
	if err := m.Acceptors.Check(c.Lineage.Genesis().Policy.LeastAcceptors); err != nil {
		return false, err
	}
	ready, err := readySeats(c.Lineage.ID(), m.Ready, func(round ledger.Round) bool { return round == m.Round })
	if err != nil {
		return false, fmt.Errorf("the booking of round %v: %w", m.Round, err)
	}
	for _, seat := range m.Acceptors {
		if member := c.roster().Member(seat.Node); member == nil || member.Standing == state.Released {
			return false, nil
		}
	}
	return isReady(m.Acceptors, ready, c.chain.charter().Acceptors), nil
}

// readySeats returns who signed the statements, which must all say that they are ready for a round that fits.
func readySeats(log ledger.Hash, statements []ledger.Statement, fits func(ledger.Round) bool) ([]ledger.Seat, error) {
	var ready []ledger.Seat
	for _, s := range statements {
		if s.Kind != ledger.KindReady || !fits(s.Round) || s.Recalled || len(ready) == ledger.MaxGroupSeats {
			return nil, fmt.Errorf("it holds a stray %v", s.Kind)
		}
		if err := s.Verify(log); err != nil {
			return nil, err
		}
		ready = append(ready, s.By)
	}
	return ready, nil
}

// isReady reports whether a majority of the group is ready, and every other
// seat is carried over from the certified group.
func isReady(group ledger.Group, ready []ledger.Seat, certified ledger.Group) bool {
	count := 0
	for _, seat := range group {
		if slices.Contains(ready, seat) {
			count++
		} else if !certified.Has(seat) {
			return false
		}
	}
	return count >= group.Majority()
}

// onStop ends a generation whose successor the log has decided on.
func (c *Core) onStop(from ledger.Key, m *Stop) {
	c.Wake()
	certified, roster := c.chain.charter(), c.roster()
	if m.Round.Generation != roster.Generation || certified.Round.Generation+1 != roster.Generation {
		c.sendPulse(from, false)
		return
	}
	seat, seated := c.speaksFor(certified.Matchmakers())
	if !seated {
		return
	}
	c.raiseFloor()
	successor := roster.Matchmakers.Hash()
	if c.memory.stopped < roster.Generation {
		c.memory.stopped, c.memory.successor = roster.Generation, successor
		c.remember()
	}
	// The roster is not enough to go by: in a forked log, a skip can land on a branch with another successor.
	if c.memory.stopped != roster.Generation || c.memory.successor != successor {
		return
	}
	stop := ledger.Statement{Kind: ledger.KindStop, Round: ledger.Round{Generation: certified.Round.Generation}, Group: successor}
	c.answerWithList(seat, stop, m.Round, from)
}

// raiseFloor forgets the bookings that a certificate has settled. It needs no
// write of its own: a floor that falls back in a crash brings them back with it.
func (c *Core) raiseFloor() {
	floor := higher(c.memory.floor, c.chain.committed.Round)
	c.memory.floor = floor
	c.memory.bookings = slices.DeleteFunc(c.memory.bookings, func(b booked) bool { return b.round.Less(floor) })
}

// answerWithList signs s with every booking of its generation below the round asked for.
func (c *Core) answerWithList(seat ledger.Seat, s ledger.Statement, asked ledger.Round, to ledger.Key) {
	answer := Answer{Round: asked}
	s.Floor = c.memory.floor
	for _, b := range c.memory.bookings {
		if b.round.Generation == s.Round.Generation && b.round.Less(asked) {
			s.Listed = append(s.Listed, ledger.Booking{Round: b.round, Acceptors: b.acceptors.Hash()})
			answer.Groups = append(answer.Groups, b.acceptors)
		}
	}
	answer.Statement = s
	c.pledge(seat, answer, to)
}
