package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// awaitedLeaver has a follower wait, as a suspect, for a newcomer that is down.
func (s story) awaitedLeaver() (leaver, newcomer *Machine) {
	newcomer, leaver = s.readySpare(), s.followers()[0]
	newcomer.PowerOff()
	s.Insist(ledger.Replacing(leaver.Name + "=" + newcomer.Name))
	s.Run(6 * time.Second)
	return leaver, newcomer
}

func TestALeaverThatRestartsWhileItsNewcomerIsDownGetsItsSeatsBack(t *testing.T) {
	for _, lost := range []string{"leader", "follower"} {
		t.Run(lost, func(t *testing.T) {
			s := tell(t, Options{Acceptors: 3})
			leaver, newcomer := s.awaitedLeaver()
			s.restart(leaver)
			s.Run(10 * time.Second)
			for _, m := range s.Members() {
				if m != leaver && m != newcomer && (m == s.Leader()) == (lost == "leader") {
					m.PowerOff()
					break
				}
			}
			s.append()
			newcomer.Start()
			s.await("released", func() bool { return s.Released(leaver) })
		})
	}
}

func TestALeaverThatRestartsWithoutEndOpensFewRoundsAndGoesOnTime(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := tell(t, Options{Seed: seed, Acceptors: 3 + 2*int(seed%2)})
			liar, newcomer := s.awaitedLeaver()
			s.liars[liar.Key()] = true
			s.every(time.Duration(150+100*seed)*time.Millisecond, liar.restart)
			rounds := s.Counts["round"]
			s.Run(20 * time.Second)
			if n := s.Counts["round"] - rounds; n > 22 { // one for each group, every 2 s
				t.Errorf("%d rounds were opened in 20 s", n)
			}
			newcomer.Start()
			if !s.Await(2*time.Second, func() bool { return !s.hasSeat(liar) }) {
				t.Fatalf("%s still has a seat\n%s", liar.Name, s.describe())
			}
			s.append()
		})
	}
}
