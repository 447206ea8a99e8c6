package paxos

import (
	"testing"
	"time"
)

func TestALeaderIsMissedByHowEvenlyItWasHeard(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		busy                bool
		gap, calmFor, stand time.Duration
	}{
		"idle":                  {gap: 50 * ms, stand: 250 * ms},
		"under load":            {busy: true, gap: 20 * ms, stand: 160 * ms},
		"on a busy machine":     {busy: true, gap: 100 * ms, calmFor: 9 * time.Second, stand: 260 * ms},
		"on a very busy one":    {busy: true, gap: 900 * ms, stand: 360 * ms},
		"on one that was busy":  {busy: true, gap: 900 * ms, calmFor: 21 * time.Second, stand: 160 * ms},
		"after a cut is mended": {busy: true, gap: 5 * time.Second, stand: 160 * ms},
	} {
		var s silences
		if c.busy {
			s.busyUntil = time.Hour
		}
		s.hear(0, false)
		for now := c.gap; now <= c.gap+c.calmFor; now += 10 * ms {
			s.hear(now, true)
		}
		if missed, stand := s.limits(); stand != c.stand || missed >= stand {
			t.Errorf("%s: it is missed after %v, and a candidate stands after %v, want %v", name, missed, stand, c.stand)
		}
	}
}
