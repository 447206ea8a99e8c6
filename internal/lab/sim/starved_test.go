package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/slowtest"
)

// starve lets every node run for up to a second, and then keeps it from running for up to two. It fails if that costs an election.
func (s story) starve() error {
	for _, m := range s.Members() {
		var starve func()
		starve = func() {
			pause := s.upTo(2 * time.Second)
			m.Pause(pause)
			s.after(pause+s.upTo(1000*time.Millisecond), starve)
		}
		starve()
	}
	s.Run(10 * time.Second) // the onset may cost an election
	rounds := s.Counts["round"]
	for range 20 {
		s.append()
		s.Run(2 * time.Second)
	}
	if opened := s.Counts["round"] - rounds; opened > 0 {
		return fmt.Errorf("%d rounds were opened, with no node down", opened)
	}
	return nil
}

func TestStarvedNodesKeepTheirLeader(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if err := tell(t, Options{Seed: seed, Acceptors: 5}).starve(); err != nil {
				t.Error(err)
			}
		})
	}
}

// About one history in a hundred has an election.
func TestKnownBugStarvedNodesCanLoseTheirLeader(t *testing.T) {
	slowtest.Mark(t)
	var broken error
	for seed := uint64(0); seed < 2000 && broken == nil; seed++ {
		s := story{New(Options{Seed: seed, Acceptors: 5}), t}
		s.awaitHealth()
		s.append()
		broken = s.starve()
		if err := s.Err(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	knownbug.Expect(t, broken, "with no node down")
}
