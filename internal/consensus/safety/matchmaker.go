package safety

import (
	"slices"

	"example.com/kestrel/ledger"
)

// A Booking is a round that the node has booked, with its acceptors spelled out.
type Booking struct {
	Round     ledger.Round
	Acceptors ledger.Group
}

// A List is a match or a stop, with the groups that its list of bookings names by hash.
type List struct {
	Pledge
	Groups []ledger.Group
}

// Floor returns the round at or below which the node books nothing.
func (s *Signer) Floor() ledger.Round { return s.hard.floor }

// Bookings returns every booking from the floor up, in order. The caller must not change them.
func (s *Signer) Bookings() []Booking { return s.hard.bookings }

// RaiseFloor forgets the bookings below a certified round, which has settled them (the garbage collection
// of Matchmaker Paxos). It needs no write: a crash that brings back the old floor brings back its bookings too.
func (s *Signer) RaiseFloor(certified ledger.Round) {
	s.hard.floor = ledger.MaxRound(s.hard.floor, certified)
	s.hard.bookings = slices.DeleteFunc(s.hard.bookings, func(b Booking) bool { return b.Round.Less(s.hard.floor) })
}

// LastBooking returns the highest booking, or zero.
func (s *Signer) LastBooking() (last Booking) {
	if n := len(s.hard.bookings); n > 0 {
		last = s.hard.bookings[n-1]
	}
	return last
}

// Bookable reports whether it is not too late to book the round.
func (s *Signer) Bookable(round ledger.Round) bool {
	return round.Generation >= s.hard.stopped && !round.Less(s.LastBooking().Round) && s.hard.floor.Less(round)
}

// Match books a round, and lists the earlier bookings (MatchB in Matchmaker Paxos). It may be repeated.
func (s *Signer) Match(matchmakers ledger.Group, round ledger.Round, acceptors ledger.Group) (List, error) {
	seat, seated := s.SeatIn(matchmakers)
	switch last := s.LastBooking(); {
	case !seated:
		return List{}, ErrNoSeat
	case !s.Bookable(round):
		return List{}, ErrStale
	case last.Round != round:
		s.hard.bookings = append(s.hard.bookings, Booking{round, slices.Clone(acceptors)})
		s.Save()
	case !slices.Equal(last.Acceptors, acceptors):
		return List{}, ErrConflict
	}
	return s.list(seat, ledger.Statement{Kind: ledger.KindMatch, Round: round, Group: acceptors.Hash()}, round), nil
}

// Stop ends the generation before next, names its successor, and lists its bookings (StopB). It may be repeated.
func (s *Signer) Stop(matchmakers ledger.Group, next ledger.Generation, successor ledger.Hash) (List, error) {
	seat, seated := s.SeatIn(matchmakers)
	switch {
	case !seated:
		return List{}, ErrNoSeat
	case next == 0 || next < s.hard.stopped:
		return List{}, ErrStale
	case next > s.hard.stopped:
		s.hard.stopped = next
		s.hard.successor = successor
		s.Save()
	case successor != s.hard.successor: // in a forked log, a snapshot can land on a branch with another successor
		return List{}, ErrConflict
	}
	stop := ledger.Statement{Kind: ledger.KindStop, Round: ledger.Round{Generation: next - 1}, Group: successor}
	return s.list(seat, stop, ledger.Round{Generation: next}), nil
}

// list completes a match or a stop with the floor, and with every booking of its generation below the given round.
func (s *Signer) list(seat ledger.Seat, statement ledger.Statement, below ledger.Round) (l List) {
	statement.Floor = s.hard.floor
	for _, b := range s.hard.bookings {
		if b.Round.Generation == statement.Round.Generation && b.Round.Less(below) {
			statement.Listed = append(statement.Listed, ledger.Booking{Round: b.Round, Acceptors: b.Acceptors.Hash()})
			l.Groups = append(l.Groups, b.Acceptors)
		}
	}
	l.Pledge = s.pledge(seat, statement)
	return l
}
