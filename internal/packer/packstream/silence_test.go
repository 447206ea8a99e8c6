package packstream

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/api"
)

func TestAnAcceptorThatSpeaksLateIsGivenLongerUntilItIsPromptAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSilence(time.Millisecond)
		hearAfter := func(gap time.Duration) {
			defer s.ended(time.Now())
			time.Sleep(gap)
		}
		hearAfter(2 * api.Heartbeat)
		for range 100 {
			hearAfter(time.Millisecond)
		}
		if s.Limit() != 2*silentAfter {
			t.Errorf("after a late heartbeat and a burst, the limit is %v", s.Limit())
		}
		for range 20 {
			hearAfter(api.Heartbeat)
		}
		if s.Limit() != silentAfter {
			t.Errorf("after heartbeats on time, the limit is %v", s.Limit())
		}
	})
}
