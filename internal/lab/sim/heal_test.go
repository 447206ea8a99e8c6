package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestADeadMemberIsReplacedThoughTheLeaderWouldNotAgreeToIt(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	leader := s.Leader()
	s.ReplaceAfter = 2 * time.Second // for each machine that starts from here on
	for _, m := range s.followers() {
		s.restart(m)
		s.Run(time.Second)
		s.awaitHealth()
	}
	s.readySpare()
	dead := s.followers()[0]
	dead.Destroy()
	s.await("released", func() bool { return s.Released(dead) })
	if s.Leader() != leader {
		t.Error("the lead moved, so the story shows nothing")
	}
}

func TestADeadMemberIsReplacedByASpareThatTheWitnessesReach(t *testing.T) {
	for cutOff := range 2 {
		t.Run(fmt.Sprint("spare ", cutOff, " is out of reach"), func(t *testing.T) {
			s := tell(t, Options{Acceptors: 3, ReplaceAfter: 2 * time.Second})
			spares := []*Machine{s.readySpare(), s.readySpare()}
			witness, dead := s.followers()[0], s.followers()[1]
			s.Cut(witness, spares[cutOff])
			s.Cut(spares[cutOff], witness)
			dead.Destroy()
			s.await("released", func() bool { return s.Released(dead) })
			if !slices.Contains(s.Members(), spares[1-cutOff]) {
				t.Errorf("the spare that all reach has no seat\n%s", s.describe())
			}
		})
	}
}
