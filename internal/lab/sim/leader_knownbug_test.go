package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/lab/knownbug"
)

// After each restart the liar says nothing to whoever leads, so it looks stranded. The followers' reports of that are true.
func TestLimitALiarMovesTheLeadEachTimeThatItRestarts(t *testing.T) {
	const restarts = 3
	s := tell(t, Options{Acceptors: 5})
	liar := s.followers()[0]
	moves := 0
	for range restarts {
		leader := s.Leader()
		s.Intercept = func(from, to *Machine, _ paxos.Message) bool { return from != liar || to != leader }
		s.restart(liar)
		s.Await(timeout, func() bool { return s.charter.Acceptors.Has(liar.Status().Seat) })
		s.Intercept = nil
		s.awaitHealth()
		s.append()
		if s.Leader() != leader {
			moves++
		}
	}
	var broken error
	if moves > 0 {
		broken = fmt.Errorf("a sound leader lost the lead at %d of the liar's restarts", moves)
	}
	knownbug.ExpectLimit(t, broken, fmt.Sprint("lost the lead at ", restarts, " of"))
}

// Among three, a leader that hears both followers makes way only if both say that they are quicker. The liar gives no round trip.
func TestLimitALiarThatTheMajorityNeedsKeepsASlowLeader(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	slow, liar := s.Leader(), s.followers()[0]
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		heartbeat, ok := m.(*paxos.Heartbeat)
		if !ok || from != liar || to != slow {
			return true
		}
		lie := *heartbeat
		lie.QuorumTrip = 0
		s.after(s.slow[[2]*Machine{liar, slow}], func() { slow.step(liar, &lie) })
		return false
	}
	s.slowInto(slow, 6*time.Second, s.Run)
	anotherLeads := func() bool { return s.Leader() != nil && s.Leader() != slow }

	var broken error
	if !s.Await(time.Minute, anotherLeads) && s.Leader() == slow {
		broken = errors.New("the leader stays, though it is 6 s from two followers that are near each other")
	}
	knownbug.ExpectLimit(t, broken, "the leader stays")

	s.Intercept = nil
	s.await("another leads once the lie ends", anotherLeads)
}

// The nodes' own messages fill such a link, with no load. This network queues all that it is given, and drops nothing.
func TestLimitVeryThinLinksStopTheLog(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	s.thin(5_000)
	s.Run(20 * time.Second)

	var broken error
	if !s.Append(45 * time.Second) {
		broken = errors.New("one small append is not taken in 45 s, with every node up and connected")
	}
	knownbug.ExpectLimit(t, broken, "is not taken")

	s.Intercept = nil
	s.Heal()
	s.await("it is taken once the links are mended", func() bool { return s.writers[0].acked == s.writers[0].sent })
}
