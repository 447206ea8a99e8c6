package sim

import (
	"testing"
	"time"
)

func TestTheStatusIsNotHealthyWhileItListsAProblemOfTheArchive(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	m := s.followers()[0]
	m.act(func() { m.core.Complain([]string{"the archive has lost blocks 1 to 9"}, true) })
	wrong := func() bool {
		status := s.Leader().Status()
		return len(status.Peers[m.Key()].Problems) > 0 && status.HealthyThrough > 0
	}
	if s.Await(time.Second, wrong) {
		t.Error("it is healthy beside lost blocks")
	}
	m.act(func() { m.core.Complain(nil, false) })
	s.awaitHealth()
}

func TestASeatThatHearsNothingDoesNotCount(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	deaf := s.followers()[0]
	for _, m := range s.Members() {
		s.Cut(m, deaf)
	}
	s.append()
	s.Run(10 * time.Second)
	if status := s.Leader().Status(); status.Tolerates() != 0 || status.Routine || s.Healthy() {
		t.Errorf("it tolerates %d, and is healthy: %v, with the problems %q", status.Tolerates(), s.Healthy(), status.Problems)
	}
	s.Heal()
	s.await("it counts again", func() bool { return s.Healthy() && s.Leader().Status().Tolerates() == 1 })
}
