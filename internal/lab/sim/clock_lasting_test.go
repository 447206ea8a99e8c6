package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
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

// The newcomer goes by the majority, and takes its own clock for the wrong one.
func TestMostClocksAheadHoldUpNoReplacement(t *testing.T) {
	s, released := replaceWithClocksAhead(t, 4)
	s.await("the leaver is released", released)
	s.append()
}

func TestEveryNodeWithAWrongClockCanBeReplacedAtOnce(t *testing.T) {
	for _, skew := range []time.Duration{-twoDays, twoDays} {
		for _, wrong := range []int{3, 5} {
			t.Run(fmt.Sprint(wrong, " by ", skew), func(t *testing.T) {
				s := tell(t, Options{Acceptors: 5})
				old := s.Members()[:wrong]
				for _, m := range old {
					m.skew = skew
				}
				s.Run(time.Second)
				s.append()
				s.Replace(old...)
				for _, m := range old {
					s.await("the leaver is released", func() bool { return s.Released(m) })
				}
				s.append()
				s.awaitHealth()
			})
		}
	}
}
