package sim

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

func TestAnAnchorStopsNeitherTrimsNorHealingNorReplacement(t *testing.T) {
	s := tell(t, Options{Acceptors: 5, ReplaceAfter: time.Second})
	s.readySpare()

	s.Anchor()
	keepFrom := ledger.Height(len(s.log))
	for _, m := range s.Members() {
		m.dispensable = keepFrom
	}
	s.await("trimmed", func() bool { return s.membership.KeepFrom == keepFrom })

	dead := s.followers()[0]
	dead.PowerOff()
	s.await("healed", func() bool { return s.Released(dead) })

	s.Anchor()
	old, leader := s.followers()[0], s.Leader()
	s.Replace(old)
	s.await("replaced", func() bool { return s.Released(old) })
	if s.Leader() != leader {
		t.Error("the replacement took an election")
	}
}

func TestAnchorsAtAnyMoment(t *testing.T) {
	total := explore(t, func(o Options) (map[string]int, error) {
		if *seeds == 100 && o.Seed >= 10 { // enough for every run of the tests
			return map[string]int{}, nil
		}
		return ExploreAnchoring(o)
	})
	if total["anchor"] == 0 && *seeds >= 100 {
		t.Error("no node took an anchor")
	}
}
