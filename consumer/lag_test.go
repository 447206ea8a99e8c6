package consumer

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
)

func TestTheLagGrowsThoughThisClockIsBehindTheLogs(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.order("ann")
		w.entries[0].Time = time.Now().Add(time.Hour)
		w.refuse = func(*client.Entry) error { return ErrRefused }
		var seconds atomic.Uint64
		config := pharmacy
		config.OnLag = func(lag Lag) { seconds.Store(lag.Seconds) }
		w.start(config)
		time.Sleep(time.Minute)
		if got := seconds.Load(); got < 55 || got > 61 {
			t.Errorf("after a minute the lag is %d s", got)
		}
	})
}
