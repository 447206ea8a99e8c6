package sim

import (
	"errors"
	"testing"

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

// Only the leader has seen the two wrong clocks, and has not restarted since. So the others see just what they would if it were corrupt,
// and had made the time up. Nor can they go on without its block, since one of them has restarted.
func TestLimitClocksThatOnlyTheLeaderSawWrongAndARestartStopTheLog(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	s.Isolate(s.followers()[1])
	restarted := s.dateABlockByWrongClocks()
	s.Heal()

	var broken error
	if !s.Append(timeout) {
		broken = errors.New("no append is taken, with every node up and every clock right")
	}
	knownbug.ExpectLimit(t, broken, "no append is taken")

	s.await("a vouch ends it", func() bool {
		s.Vouch(restarted)
		return s.writers[0].acked == s.writers[0].sent
	})
}
