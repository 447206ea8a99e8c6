package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// loseThreeDisks restarts four of seven, the leader with its disk and the others without, and returns that leader.
func (s story) loseThreeDisks() *Machine {
	sound, lost := s.Leader(), s.followers()[:3]
	s.Run(time.Second)
	sound.PowerOff()
	for _, m := range lost {
		m.Restore(0)
	}
	s.restart(append(lost, sound)...)
	return sound
}

// vouchUntil plays the client, which looks at the cluster five times a second.
func (s story) vouchUntil(sound *Machine, what string, done func() bool) {
	s.t.Helper()
	for end := s.Now() + 6*timeout; !done(); s.Run(200 * time.Millisecond) {
		if s.Now() > end {
			s.t.Fatalf("never came true: %s\n%s", what, s.describe())
		}
		s.Vouch(sound)
	}
}

// reseated reports whether any node sees the machine in new seats, which is what ends the client's vouch.
func (s story) reseated(m *Machine) bool {
	for _, witness := range s.Members() {
		if status := witness.Status(); status != nil && status.Peers[m.Key()].Seat == m.Status().Seat && status.Current(m.Key()) {
			return true
		}
	}
	return false
}

// The client once stopped vouching when the log went on. The old matchmakers' stops need a vouch
// too, in a later round, and without it the four never got their seats.
func TestAVouchThatEndsWhenTheLogGoesOnMustBeRepeated(t *testing.T) {
	s := tell(t, Options{Acceptors: 7})
	round, sound := s.charter.Round, s.loseThreeDisks()
	s.vouchUntil(sound, "the log goes on", func() bool { return s.charter.Round != round })
	if s.append(); s.Await(timeout, s.Healthy) || s.reseated(sound) {
		t.Fatal("the matchmakers were renewed on three firm stops")
	}
	if problems := strings.Join(s.Leader().Status().Problems, "\n"); !strings.Contains(problems, "vouch") {
		t.Errorf("the leader does not say what it waits for:\n%s", problems)
	}
	s.vouchUntil(sound, "new seats", func() bool { return s.reseated(sound) })
	s.awaitHealth()
}

func TestNoVouchIsNeededOnceItsNodeIsSeenInNewSeats(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/5; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := tell(t, Options{Seed: seed, Acceptors: 7})
			sound := s.loseThreeDisks()
			s.weather = weather{delay: s.upTo(60 * time.Millisecond), syncTime: s.upTo(200 * time.Millisecond), straggling: 0.01}
			s.vouchUntil(sound, "new seats", func() bool {
				if s.chance(0.3) { // as on a machine that is short of processors
					s.Members()[s.rng.IntN(7)].Pause(s.upTo(time.Second))
				}
				return s.reseated(sound)
			})
			s.weather = fair
			s.awaitHealth()
			s.append()
		})
	}
}
