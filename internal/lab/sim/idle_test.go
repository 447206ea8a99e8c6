package sim

import (
	"testing"
	"time"
)

func TestIdleAcceptorsRestBetweenHeartbeatsAndStillFailOverPromptly(t *testing.T) {
	t.Parallel()
	const seeds = 8
	var total time.Duration
	for seed := range uint64(seeds) {
		s := story{New(Options{Seed: seed + 1, Acceptors: 7}), t}
		s.awaitHealth()
		s.append()
		s.Run(4*time.Second + time.Duration(seed)*7*time.Millisecond)
		longest := map[string]time.Duration{}
		for range 200 {
			s.Run(time.Millisecond)
			for _, m := range s.Members() {
				longest[m.Name] = max(longest[m.Name], m.core.Deadline())
			}
		}
		for name, rest := range longest {
			if rest < 30*time.Millisecond {
				t.Errorf("seed %d: %s never rests for more than %v", seed+1, name, rest)
			}
		}

		old, cutAt := s.Leader(), s.Now()
		s.Isolate(old)
		if !s.Await(time.Second, func() bool { return s.Leader() != nil && s.Leader() != old }) {
			t.Fatalf("seed %d: no new leader in a second", seed+1)
		}
		if err := s.Err(); err != nil {
			t.Fatal(err)
		}
		total += s.Now() - cutAt
	}
	if mean := total / seeds; mean > 260*time.Millisecond {
		t.Errorf("a failover takes %v on average", mean)
	}
}
