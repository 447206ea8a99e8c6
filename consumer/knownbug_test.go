package consumer

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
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

func TestKnownBugAStandbyThatLagsTakesOverLate(t *testing.T) {
	if waited := waitBehindADeadHolder(t, 10); waited > 5*time.Second {
		t.Fatalf("with a standby that does not lag, an order waited %v", waited)
	}
	var broken error
	if waited := waitBehindADeadHolder(t, 2000); waited > 5*time.Second {
		broken = fmt.Errorf("an order waited %v", waited)
	}
	knownbug.Expect(t, broken, "an order waited")
}
