package consumer

import (
	"sync/atomic"
	"testing"
	"time"
)

// waitBehindADeadHolder returns how long an order waits if the holder dies once it has delivered a burst.
// The standby reads a hundred entries a second.
func waitBehindADeadHolder(t *testing.T, burst int) (waited time.Duration) {
	story(t, func(t *testing.T, w *world) {
		config := Config{Name: pharmacy.Name, Shards: 1}
		holder := w.start(config)
		w.startOn(&machine{world: w, readTakesMore: 10 * time.Millisecond}, config)
		for range burst {
			w.order("ann")
		}
		time.Sleep(5 * time.Second)
		holder.fail(true, true)
		w.do(func() { w.slowest = 0 })
		w.order("bob")
		w.settled()
		waited = w.slowest
	})
	return waited
}

func TestAStandbyThatLagsTakesOverInTime(t *testing.T) {
	for _, burst := range []int{10, farBehind, 2 * farBehind, 2000} {
		if waited := waitBehindADeadHolder(t, burst); waited > 5*time.Second {
			t.Errorf("after a burst of %d, an order waited %v", burst, waited)
		}
	}
}

// Each instance holds a shard, so the slow one cannot skip the burst. It must not wait for its reader before it takes the other shard.
func TestAnInstanceThatLagsOnItsOwnShardTakesOverInTime(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		config := Config{Name: pharmacy.Name, Shards: 2}
		quick := w.start(config)
		var held atomic.Uint64
		config.OnLag = func(lag Lag) { held.Store(lag.Shards) }
		w.startOn(&machine{world: w, readTakesMore: 10 * time.Millisecond}, config)
		time.Sleep(10 * time.Second)
		for range 1500 {
			w.order("ann")
		}
		time.Sleep(2 * time.Second)
		before := held.Load()
		quick.fail(true, true)
		time.Sleep(5 * time.Second)
		if before != 1 || held.Load() != 2 {
			t.Errorf("it held %d shards, and holds %d five seconds after the other's death", before, held.Load())
		}
		w.settled()
	})
}

func TestSlowReadersOfAnIdleLogWriteNothing(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.readTakes = 100 * time.Millisecond
		for range 3 {
			w.start(pharmacy)
		}
		w.order("ann")
		time.Sleep(2 * time.Minute)
		before := w.length()
		if w.settled(); w.length() > before {
			t.Errorf("the log grew by %d entries", w.length()-before)
		}
	})
}
