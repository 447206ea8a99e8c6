package sim

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

// Only the leader has seen the two wrong clocks, and has not restarted since. So the others see just what they would if it were corrupt,
// and had made the time up. Nor can they go on without its block, since one of them has restarted.
func TestKnownBugClocksThatOnlyTheLeaderSawWrongAndARestartStopTheLog(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	s.Isolate(s.followers()[1])
	restarted := s.dateABlockByWrongClocks()
	s.Heal()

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
