package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestProbesAreRareOnALargeIdleLog(t *testing.T) {
	for _, c := range []struct {
		members int
		entries uint64 // in a minute
		want    time.Duration
	}{{9, 0, time.Minute}, {1000, 0, 5000 * time.Second}, {1000, 1, 5000 * time.Second}, {1000, 600, 1000 * time.Second}, {1000, 6e6, time.Minute}} {
		if got := probeGap(c.members, c.entries, time.Minute); got != c.want {
			t.Errorf("%d members, with %d entries a minute, each probe every %v, want %v", c.members, c.entries, got, c.want)
		}
	}
}

func TestOnlyAReaderOfTheMetricsBeginsProbesAndNoneCanHurryThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewProbes()
		for i, step := range []struct {
			after        time.Duration
			eager, begin bool
		}{{time.Hour, false, false}, {time.Second, true, true}, {time.Second, true, false}, {time.Minute, false, true}, {time.Second, false, false}} {
			time.Sleep(step.after)
			p.Read(step.eager)
			if begun := len(p.due) > 0; begun != step.begin {
				t.Fatalf("reading %d begins a round: %v", i, begun)
			} else if begun {
				<-p.due
			}
		}
	})
}
