package sim

import (
	"testing"
	"time"
)

func TestARestartedNodeWithABadLinkHoldsUpNoReplacement(t *testing.T) {
	for name, harm := range map[string]func(s story, m *Machine){
		"it cannot hear the leader": func(s story, m *Machine) { s.Cut(s.Leader(), m) },
		"a round trip of 300 ms":    func(s story, m *Machine) { s.Distance(m, 150*time.Millisecond) },
		"a round trip of 700 ms":    func(s story, m *Machine) { s.Distance(m, 350*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, Options{Acceptors: 7})
			restarted, dead := s.followers()[0], s.followers()[1]
			harm(s, restarted)
			s.restart(restarted)
			rounds := s.Counts["round"]
			s.Run(10 * time.Second)
			if n := s.Counts["round"] - rounds; n > 2 {
				t.Errorf("%d rounds were opened for one restart", n)
			}

			dead.PowerOff()
			s.Replace(dead)
			s.await("released", func() bool { return s.Released(dead) })
			s.Heal()
			s.awaitHealth()
		})
	}
}

func TestARestartedNodeThatIsFarAwayGetsItsSeats(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	far := s.followers()[0]
	s.Distance(far, 150*time.Millisecond)
	s.restart(far)
	s.awaitHealth()
}

func TestTheStatusStopsWaitingForANodeThatCannotBeSeated(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	deaf := s.followers()[0]
	s.Cut(s.Leader(), deaf)
	s.restart(deaf)
	s.Run(35 * time.Second)
	if status := s.Leader().Status(); status.Routine || !status.Peers[deaf.Key()].Stuck {
		t.Errorf("it is taken for routine work: %q", status.Problems)
	}
}
