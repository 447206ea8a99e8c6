package packer

import (
	"testing"
	"time"
)

func TestASmallPackWaitsAStepForEachOnItsWay(t *testing.T) {
	for short, want := range map[bool]time.Duration{false: 18 * time.Millisecond, true: 6 * time.Millisecond} {
		m := &Packer{config: Config{ShortTimers: short}, flights: []*flight{{}, {}}}
		if gap := m.packGap(); gap != want {
			t.Errorf("with short timers %v, a third pack waits %v", short, gap)
		}
	}
}
