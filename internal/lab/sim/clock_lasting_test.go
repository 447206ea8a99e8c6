package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
)

// Chaos sets a clock back after a long jump, since it then demands health. In these stories no one does.

func TestClocksThatStayWrongStopNoAppendOrElection(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := tell(t, Options{Seed: seed, Acceptors: []int{3, 7}[seed%2]})
			s.wrongClocks = true
			random := rand.New(rand.NewPCG(seed, 0))
			for range 8 {
				s.Members()[random.IntN(s.Acceptors)].skew += time.Duration(random.Int64N(int64(1000 * time.Hour)))
				s.Run(time.Second)
				s.append()
				s.await("one leads", func() bool { return s.Leader() != nil })
				s.restart(s.Leader())
				s.Run(10 * time.Second)
				s.append()
			}
		})
	}
}

// replaceWithClocksAhead asks to replace the last of seven acceptors, once some have had their clocks two days ahead for a while.
func replaceWithClocksAhead(t *testing.T, wrong int) (s story, released func() bool) {
	s = tell(t, Options{Acceptors: 7})
	founders := s.Members()
	for _, m := range founders[:wrong] {
		m.skew = twoDays
	}
	s.Run(time.Second)
	s.append()
	s.Replace(founders[6])
	return s, func() bool { return s.Released(founders[6]) }
}

func TestAMinorityOfWrongClocksHoldsUpNoReplacement(t *testing.T) {
	s, released := replaceWithClocksAhead(t, 3)
	s.await("the leaver is released", released)
}

// The newcomer goes by the majority, takes its own clock for the wrong one, and says that it is unfit.
func TestKnownBugMostClocksAheadHoldUpAReplacement(t *testing.T) {
	s, released := replaceWithClocksAhead(t, 4)
	var broken error
	if !s.Await(timeout, released) {
		broken = errors.New("the replacement, whose newcomer has the right time, does not end")
	}
	knownbug.Expect(t, broken, "does not end")

	s.append()
	s.wrongClocks = true
	for _, m := range s.machines {
		m.skew = 0
	}
	s.await("it ends once the clocks are set", released)
}
