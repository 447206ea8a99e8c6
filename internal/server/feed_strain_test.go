package server

import (
	"testing"
	"time"
)

func TestASourceShedsOnlyAFeedThatItIsItselfTooSlowFor(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		making, lag, loses time.Duration // of each page; one is ready every 100 ms
		sheds              bool
	}{
		"the source is slow":            {95 * ms, 2 * time.Second, 50 * ms, true},
		"the light node's link is thin": {5 * ms, 2 * time.Second, 50 * ms, false},
		"the source is busy, but gains": {95 * ms, 5 * time.Second, -50 * ms, false},
		"it is nearly up to date":       {95 * ms, 0, ms, false},
		"it is hours behind":            {95 * ms, time.Hour, 50 * ms, false},
	} {
		var s strain
		now, shed := time.Unix(1, 0), false
		for page := range time.Duration(30) {
			shed = shed || s.sheds(now.Add(page*100*ms), c.making, c.lag+page*c.loses)
		}
		if shed != c.sheds {
			t.Errorf("%s: shed is %v", name, shed)
		}
	}
}
