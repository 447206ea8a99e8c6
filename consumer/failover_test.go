package consumer

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestAnInstanceInACrashLoopHoldsUpNoShardForLong(t *testing.T) {
	for pause := 100 * time.Millisecond; pause < time.Second; pause += 200 * time.Millisecond {
		story(t, func(t *testing.T, w *world) {
			config := Config{Name: pharmacy.Name}
			w.start(config)
			for range 30 {
				crashing := &machine{world: w}
				time.AfterFunc(200*time.Millisecond, func() { crashing.fail(true, true) })
				w.startOn(crashing, config)
				w.load(pause)
			}
			if w.settled(); w.slowest > 5*time.Second {
				t.Errorf("with a start every %v, an order waited %v", time.Second+pause, w.slowest)
			}
		})
	}
}

func TestTheLagGrowsWhileTheLogIsOutOfReach(t *testing.T) {
	for _, fromTheStart := range []bool{false, true} {
		story(t, func(t *testing.T, w *world) {
			var seconds atomic.Uint64
			config := pharmacy
			config.OnLag = func(lag Lag) { seconds.Store(lag.Seconds) }
			m := w.startOn(&machine{world: w, cutOff: fromTheStart}, config)
			m.fail(true, false)
			time.Sleep(time.Minute)
			cutOff := seconds.Load()
			m.fail(false, false)
			if w.settled(); cutOff < 59 || seconds.Load() > 0 {
				t.Errorf("the lag was %d s after a minute's cut, and %d s afterwards", cutOff, seconds.Load())
			}
		})
	}
}
