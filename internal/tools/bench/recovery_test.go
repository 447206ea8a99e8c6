package bench

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func TestRecoveryEndsWithTheLastLateAnswer(t *testing.T) {
	const limit, deadline = 200 * time.Millisecond, time.Minute
	var m meter
	for _, times := range [][2]time.Duration{{0, 10}, {1000, 1700}, {2000, 2200}, {3000, 3199}} {
		m.offer(times[0] * time.Millisecond)
		m.ack(times[0]*time.Millisecond, times[1]*time.Millisecond)
	}
	if got := m.lastLate(limit, deadline); got != 2200*time.Millisecond {
		t.Errorf("the last late answer came at %v", got)
	}
	m.offer(4 * time.Second)
	if got := m.lastLate(limit, deadline); got != deadline {
		t.Errorf("with an append unanswered, the last late answer came at %v", got)
	}
}

func TestGrowthPassesOverABacklogThatCleared(t *testing.T) {
	if got := Growth([]float64{1, 1, 1, 1, 9, 5, 1, 1}); got != 0 {
		t.Errorf("a backlog that cleared grew by %v", got)
	}
	if got := Growth([]float64{1, 2, 3, 4, 5, 6, 7, 8}); got != 6 {
		t.Errorf("a growing backlog grew by %v", got)
	}
}

// The last seconds of a collapse have no acknowledged appends, and once passed for seconds with no lag.
func TestDeliveryLagGoesOnGrowingWhenNothingIsAcknowledged(t *testing.T) {
	l := &Load{config: Config{Rate: 1, Duration: 4 * time.Second, Drain: time.Second}}
	l.end.Store(int64(l.config.Duration))
	l.delivery = newDelivery(&l.config, 0)
	l.delivery.ack(0, 500*time.Millisecond, false)
	l.delivery.read(0, &client.Entry{}, func() time.Duration { return 1200 * time.Millisecond })
	l.meter.offer(2500 * time.Millisecond)
	if got := l.DeliveryLags(); !slices.Equal(got, []float64{500, 0, 500, 1500}) {
		t.Errorf("the lags are %v", got)
	}
}

func TestAMarkedAppendMustReachEveryWatcher(t *testing.T) {
	names := []string{"whole", "holed"}
	d := newDelivery(&Config{Rate: 1, Duration: time.Second, Watch: names, WatchMarked: true}, 0)
	for _, position := range []ledger.Position{3, 7} {
		d.ack(position, time.Second, true)
		for reader := range names {
			if entry := (client.Entry{Position: position, Entry: ledger.Entry{Key: markKey}}); reader == 0 || position == 7 {
				d.read(reader, &entry, func() time.Duration { return 2 * time.Second })
			}
		}
	}
	if d.omitted(names[:1]) != nil || d.omitted(names) == nil {
		t.Errorf("the whole reader gave %v, and both gave %v", d.omitted(names[:1]), d.omitted(names))
	}
	var r Result
	if d.report(&r, 5*time.Second); r.DeliveryMaxMS != 4000 {
		t.Errorf("what never came waited %v ms", r.DeliveryMaxMS)
	}
}
