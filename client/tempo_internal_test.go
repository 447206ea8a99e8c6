package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func callEvery(t *tempo, gap time.Duration, calls int) {
	for range calls {
		time.Sleep(gap)
		t.note(time.Now())
	}
}

func TestOnlyAClientThatIsSeldomCalledHasPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tempo := newTempo(0)
		want := func(when string, quiet bool) {
			t.Helper()
			if p := tempo.patience(); quiet != (p > 0) || quiet && (p < leastPatience || p > 2*leastPatience) {
				t.Errorf("%s, its patience is %v", when, p)
			}
		}
		want("when it is new", false)
		callEvery(tempo, 30*time.Second, 2*busyCalls)
		want("at two calls a minute", true)
		callEvery(tempo, time.Second, busyCalls)
		want("at a call a second", false)
		time.Sleep(busyLasts / 2)
		want("while its last call waits", false)
		callEvery(tempo, 0, 1)
		want("at its first call after a long pause", true)
		release := tempo.hold()
		time.Sleep(time.Hour)
		want("while it reads", false)
		release()
		want("after the read", true)
	})
}

func TestPatienceLeavesMostOfATimeoutForOtherNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 4 * time.Second
		tempo := newTempo(timeout)
		time.Sleep(time.Minute)
		if longest := slowPatiences * tempo.patience(); longest == 0 || longest > timeout/4 {
			t.Errorf("it waits %v for a slow node", longest)
		}
	})
}
