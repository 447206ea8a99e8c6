package sim

import (
	"fmt"
	"testing"
	"time"
)

// Every node runs for up to a second, and is then kept from running for up to two.
func TestStarvedNodesKeepTheirLeader(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := tell(t, Options{Seed: seed, Acceptors: 5})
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
				t.Errorf("%d rounds were opened, with no node down", opened)
			}
		})
	}
}
