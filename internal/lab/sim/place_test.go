package sim

import (
	"testing"
	"time"
)

// placed begins a story in which every acceptor says that it is 20 ms from a majority, but for one follower.
func placed(t *testing.T, reach time.Duration) (s story, leader, follower *Machine) {
	s = tell(t, Options{Acceptors: 7})
	s.append()
	for _, m := range s.machines {
		m.reach = 20 * time.Millisecond
	}
	follower = s.followers()[0]
	follower.reach = reach
	return s, s.Leader(), follower
}

func TestAnElectedLeaderHandsOverToAMuchNearerAcceptorOnce(t *testing.T) {
	s, first, nearer := placed(t, 6*time.Millisecond)
	s.Run(5 * time.Second)
	if s.Leader() != nearer {
		t.Fatalf("%s leads, and %s is nearer", s.Leader().Name, nearer.Name)
	}
	first.reach = time.Millisecond
	s.Run(10 * time.Second)
	s.append()
	if s.Leader() != nearer {
		t.Error("a claim to be nearer still took the lead back")
	}
}

func TestALeaderStaysIfAnotherIsOnlyALittleNearer(t *testing.T) {
	s, first, _ := placed(t, 15*time.Millisecond)
	s.Run(10 * time.Second)
	if s.Leader() != first {
		t.Errorf("%s took the lead", s.Leader().Name)
	}
}
