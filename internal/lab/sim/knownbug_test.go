package sim

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// A round may have only the certified acceptors or exactly the wanted ones, so the swaps that are outstanding are made all at once or not at all.
func TestKnownBugADeadNewcomerHoldsUpAnotherReplacement(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	first, second := s.followers()[0], s.followers()[1]
	dead := s.readySpare()
	dead.PowerOff()
	s.Insist(ledger.Replacing(first.Name + "=" + dead.Name))
	s.await("the first swap is asked for", func() bool { return s.membership.Member(dead.Key()).HasRole() })

	s.Replace(second)
	var broken error
	if !s.Await(timeout, func() bool { return s.Released(second) }) {
		broken = errors.New("the second replacement, whose newcomer is sound, does not end")
	}
	knownbug.Expect(t, broken, "does not end")

	s.append()
	s.Insist(ledger.Cancelling(first.Name))
	s.await("it ends once the first is cancelled", func() bool { return s.Released(second) })
}

// The leader dates a block by two wrong clocks, and it alone holds that block. The others may not take it, since one leader
// could then fix the log's time in the future. Nor can they go on without it, since one of them has restarted.
func TestKnownBugMostClocksWrongForAMomentAndARestartStopTheLog(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	leader, restarted := s.Leader(), s.followers()[0]
	s.wrongClocks = true
	leader.skew, restarted.skew = year, year
	s.Run(time.Second)
	restarted.PowerOff()
	s.writers[0].gateway = leader
	s.Append(100 * time.Millisecond)
	leader.skew, restarted.skew = 0, 0
	restarted.Start()

	var broken error
	if !s.Append(timeout) {
		broken = errors.New("no append is taken, with every node up and every clock right")
	}
	knownbug.Expect(t, broken, "no append is taken")

	s.await("a vouch ends it", func() bool {
		s.Vouch(restarted)
		return s.writers[0].acked == s.writers[0].sent
	})
}

// Any other acceptor could seat it. But the leader has a quorum and keeps the lead, and only the leader gives seats.
func TestKnownBugALeaderThatCannotReachARestartedAcceptorLeavesItWithoutASeat(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	leader, restarted := s.Leader(), s.followers()[0]
	s.Cut(leader, restarted)
	s.Cut(restarted, leader)
	s.restart(restarted)
	seated := func() bool { return s.charter.Acceptors.Has(restarted.Status().Seat) }
	var broken error
	if !s.Await(timeout, seated) {
		broken = errors.New("the acceptor gets no seat, though three others can reach it")
	}
	knownbug.Expect(t, broken, "gets no seat")

	s.append()
	leader.PowerOff()
	s.await("another leader seats it", seated)
}
