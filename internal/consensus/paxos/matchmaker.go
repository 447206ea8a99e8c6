package paxos

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	// A matchmaker takes bookingBurst bookings from one candidate at once, and after that one in each bookingEvery.
	// In a long wait for a round it takes only outageShares in as long again, so that the lists stay short.
	bookingBurst = 32
	bookingEvery = time.Second
	// A liar can make honest candidates use up their bookings. So when it becomes a suspect, each is left at least
	// bookingsToReplace: for an election, for new seats and for the new members, and for some tries that fail.
	bookingsToReplace = 8
	// A certified charter counts against its leader as one more booking for each bookingBytes.
	bookingBytes = 16 << 10
)

// A matchmaker (Matchmaker Paxos, section 3) records which acceptors own each round, so that a later round can find
// every earlier one that may have committed something. It follows the log like any
// member. So nobody has to prove to it who is admitted, which generation is next or
// which round is certified: it waits until it has committed that itself.
type matchmaker struct {
	*env
	signer *safety.Signer
	rounds *rounds
	view   *view

	spent     map[ledger.Key]pace.Bucket // by each candidate; a booking costs bookingEvery
	earned    time.Duration              // the buckets' clock, which runs slow in a long wait
	certified ledger.Round
	waited    time.Duration // for a round after the certified one
	countedAt time.Duration
	overdue   int // the suspicion's count, when it last looked
}

// onBook records a booking, and answers with those before it.
func (mm *matchmaker) onBook(from ledger.Key, m *Book) error {
	mm.view.wake()
	if from != m.Round.Leader.Node {
		return fmt.Errorf("round %v is not the sender's", m.Round)
	}
	mm.signer.RaiseFloor(mm.chain.Committed().Round)
	if m.Round.Generation != mm.membership().Generation || !mm.signer.Bookable(m.Round) || mm.rounds.wild(m.Round) {
		mm.view.sendHeartbeat(from) // one of the two is behind, and learns so
		return nil
	}
	if seat, seated := mm.signer.SeatIn(mm.membership().Matchmakers); !seated || mm.view.withholds(seat, m.Round, from) {
		return nil
	}
	if m.Round != mm.signer.LastBooking().Round {
		if ok, err := mm.mayBook(m); !ok || !mm.spendBooking(from) {
			return err
		}
	}
	match, err := mm.signer.Match(mm.membership().Matchmakers, m.Round, m.Acceptors)
	if err != nil {
		return fmt.Errorf("the booking of round %v: %w", m.Round, err)
	}
	mm.rounds.trustRound(m.Round)
	mm.view.hearCandidate(m.Round)
	mm.afterSync(match.Pledge, Answer{Round: m.Round, Groups: match.Groups}, from)
	return nil
}

// mayBook reports whether later elections can count on finding the acceptors. Until a
// higher round has a certificate, each election will need a quorum of them, so a
// booking of absent nodes could stall the log for good. They must also be the certified
// nodes or the wanted ones, which is what lets a leaver be released (release.go).
func (mm *matchmaker) mayBook(m *Book) (bool, error) {
	if err := m.Acceptors.Check(mm.Lineage.Genesis().Policy.LeastAcceptors); err != nil {
		return false, err
	}
	ready, err := state.ReadySeats(mm.Lineage.ID(), m.Ready, func(round ledger.Round) bool { return round == m.Round })
	if err != nil {
		return false, fmt.Errorf("the booking of round %v: %w", m.Round, err)
	}
	certified := mm.chain.Charter().Acceptors
	return mm.membership().Allows(m.Acceptors.Nodes(), certified, state.IsAcceptor) && state.IsReady(m.Acceptors, ready, certified), nil
}

// onStop ends a generation whose successor the log has decided on.
func (mm *matchmaker) onStop(from ledger.Key, m *Stop) {
	mm.view.wake()
	certified := mm.chain.Charter()
	membership := mm.membership()
	if m.Round.Generation != membership.Generation || certified.Round.Generation+1 != membership.Generation {
		mm.view.sendHeartbeat(from)
		return
	}
	if seat, seated := mm.signer.SeatIn(certified.Matchmakers()); seated && mm.view.withholds(seat, m.Round, from) {
		return
	}
	mm.signer.RaiseFloor(mm.chain.Committed().Round)
	if stop, err := mm.signer.Stop(certified.Matchmakers(), membership.Generation, membership.Matchmakers.Hash()); err == nil {
		mm.afterSync(stop.Pledge, Answer{Round: m.Round, Groups: stop.Groups}, from)
	}
}

// clears reports whether this matchmaker lists no booking of a leaver, and will make none. mayBook takes only
// the certified or the wanted acceptors, so it is enough to have synced the blocks by which the leaver is neither.
func (mm *matchmaker) clears(leaver ledger.Key) bool {
	mm.signer.RaiseFloor(mm.chain.Committed().Round)
	synced := mm.holding.synced() >= max(mm.chain.Charter().Base.Height+1, mm.membership().Member(leaver).Changed)
	return synced && !slices.ContainsFunc(mm.signer.Bookings(), func(b safety.Booking) bool {
		return slices.Contains(b.Acceptors.Nodes(), leaver)
	})
}

// spendBooking reports whether the candidate may book one more round now, and counts that booking.
func (mm *matchmaker) spendBooking(candidate ledger.Key) bool {
	if mm.spent[candidate].Debt(mm.earned) > (bookingBurst-1)*bookingEvery {
		return false
	}
	mm.charge(candidate, 1)
	return true
}

func (mm *matchmaker) charge(candidate ledger.Key, bookings int) {
	bucket := mm.spent[candidate]
	bucket.Charge(mm.earned, time.Duration(bookings)*bookingEvery, 0)
	mm.spent[candidate] = bucket
}

// updateBudget charges for a newly certified charter, and gives back what time has earned. It runs at each chore and each commit.
func (mm *matchmaker) updateBudget() {
	certified := mm.chain.Charter()
	elapsed := mm.now - mm.countedAt
	mm.countedAt = mm.now
	if mm.certified != certified.Round {
		mm.certified = certified.Round
		mm.waited = 0
		mm.charge(certified.Round.Leader.Node, ledger.Size(certified)/bookingBytes)
	}
	if certified.Round.Less(mm.rounds.highest) {
		mm.waited += elapsed
	}
	if mm.view.suspicion.overdue > mm.overdue {
		for node, bucket := range mm.spent {
			bucket.Forgive(mm.earned, (bookingBurst-bookingsToReplace)*bookingEvery)
			mm.spent[node] = bucket
		}
	}
	mm.overdue = mm.view.suspicion.overdue
	speed := float64(bookingEvery) / float64(max(bookingEvery, mm.waited/outageShares))
	mm.earned += time.Duration(speed * float64(elapsed))
	maps.DeleteFunc(mm.spent, func(_ ledger.Key, b pace.Bucket) bool { return b.Debt(mm.earned) == 0 })
}
