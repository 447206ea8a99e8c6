package paxos

import (
	"math"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// pass lets time go by, in which each of the given nodes keeps saying that a round with that number is booked.
func (v *victim) pass(d time.Duration, number uint64, from ...int) {
	v.t.Helper()
	for end := v.now + d; v.now < end; v.Tick(v.wall.Add(choreEvery)) {
		for _, i := range from {
			seat := v.log.Seat(i)
			m := &Heartbeat{NodeInfo: state.NodeInfo{Enrolment: v.log.Nodes[i].Enrolment}, Incarnation: seat.Incarnation, Highest: ledger.Round{Number: number}}
			if err := v.Step(seat.Node, m); err != nil {
				v.t.Fatal(err)
			}
		}
		v.Effects()
	}
}

func TestOneNodesWordRaisesTheRoundNumberOnlySlowly(t *testing.T) {
	v := newVictim(t, ledgertest.New(1, 3, 0))
	v.pass(time.Second, math.MaxUint64, 0)
	beats := uint64(time.Second / heartbeatEvery)
	if got := v.rounds.highest.Number; got < beats/2*maxRoundJump || got > (beats+2)*maxRoundJump {
		t.Errorf("after a second it believes in round %d", got)
	}
}

func TestWithoutAMajorityTheRoundNumberStandsStill(t *testing.T) {
	v := newVictim(t, ledgertest.New(1, 5, 0))
	if v.pass(time.Second, math.MaxUint64, 0); v.rounds.highest.Number > 1+maxRoundJump {
		t.Errorf("it believes in round %d", v.rounds.highest.Number)
	}
}

func TestTwoNodesWordBringsANodeUpToDateAtOnce(t *testing.T) {
	v := newVictim(t, ledgertest.New(1, 5, 0))
	if v.pass(3*heartbeatEvery, 1<<30, 0, 2); v.rounds.highest.Number != 1<<30 {
		t.Errorf("it believes in round %d", v.rounds.highest.Number)
	}
	if v.pass(3*heartbeatEvery, math.MaxUint64, 0, 2); v.rounds.highest.Number > 5*maxRoundLeap {
		t.Errorf("two liars have taken it to round %d", v.rounds.highest.Number)
	}
}

func TestANodeNeverDoubtsItsOwnDisk(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v, round := newVictim(t, l), ledger.Round{Number: 1 << 50, Leader: l.Seat(0)}
	if _, err := v.acceptor.signer.Promise(l.Seat(1), round); err != nil {
		t.Fatal(err)
	}
	v.mustHear(&Certify{}) // collects the write
	if v.start(9); !round.Less(v.rounds.nextRound()) {
		t.Errorf("it would campaign for round %v", v.rounds.nextRound())
	}
}

// book has a node ask for the next round, and reports whether it is booked.
func (v *victim) book(candidate int) bool {
	v.t.Helper()
	l := v.log
	m := &Book{Round: ledger.Round{Number: v.rounds.highest.Number + 1, Leader: l.Seat(candidate)}, Acceptors: l.Charter().Acceptors}
	for _, seat := range m.Acceptors[:m.Acceptors.Majority()] {
		m.Ready = append(m.Ready, l.Sign(seat, ledger.Statement{Kind: ledger.KindReady, Round: m.Round}))
	}
	if err := v.Step(m.Round.Leader.Node, m); err != nil {
		v.t.Fatal(err)
	}
	return v.matchmaker.signer.LastBooking().Round == m.Round
}

// Each booking stays in every list until a round is certified, and a list must fit in a charter.
func TestOneCandidateBooksFewRoundsInAYearAndCrowdsOutNoOther(t *testing.T) {
	v := newVictim(t, ledgertest.New(1, 3, 0))
	for ; v.now < 365*24*time.Hour; v.now += max(bookingEvery, v.now/64) {
		for v.matchmaker.updateBudget(); v.book(0); {
		}
	}
	if n := len(v.matchmaker.signer.Bookings()); n < 100 || n > 400 {
		t.Errorf("it has %d bookings", n)
	}
	if !v.book(2) {
		t.Error("another candidate is refused")
	}
}

func TestALargeCharterCountsAsManyBookings(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v, charter := newVictim(t, l), l.ByYield(l.Seat(0), l.Group(0, 1, 2))
	for i := range charter.Matches.Statements {
		s := &charter.Matches.Statements[i]
		for n := range bookingBurst * bookingBytes / 100 {
			s.Listed = append(s.Listed, ledger.Booking{Round: l.Head().Round, Acceptors: ledger.Hash{255, 255, 255, byte(n >> 8), byte(n)}})
		}
		*s = l.Sign(s.By, *s)
	}
	l.Open(charter)
	if v.mustHear(committed(l, 2)); v.book(0) {
		t.Error("its leader books another round at once")
	}
}

func TestAPaddedListIsLeftOutOfAnHonestCharter(t *testing.T) {
	l, b := ledgertest.New(1, 3, 0), &campaign{}
	for i, seat := range l.Group(0, 1, 2) {
		listed := make([]ledger.Booking, i/2*(ledger.MaxLoneBookings+1))
		b.answers = append(b.answers, &Answer{Statement: ledger.Statement{Kind: ledger.KindMatch, By: seat, Listed: listed}})
	}
	if q, _ := b.gather(ledger.KindMatch, l.Group(0, 1, 2)); len(q.Statements) != 2 || q.Overlong() >= 0 {
		t.Errorf("the quorum has %d lists", len(q.Statements))
	}
}

func TestALongTermIsNoOutage(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v := newVictim(t, l)
	v.view.led = v.chain.Charter()
	v.now += 7 * 24 * time.Hour
	v.view.hearCandidate(ledger.Round{Number: v.rounds.highest.Number + 1, Leader: l.Seat(2)})
	if spared := v.view.backoffUntil - v.now; spared != firstBackoff {
		t.Errorf("a leader of a week leaves the next candidate alone for %v", spared)
	}
}
