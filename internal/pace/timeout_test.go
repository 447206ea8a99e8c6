package pace

import (
	"testing"
	"time"
)

func TestATimeoutGrowsAndShrinksWithinItsBounds(t *testing.T) {
	timeout := NewTimeout(time.Second, 6*time.Second)
	quick := func() { timeout.Succeeded(time.Millisecond) }
	narrow := func() { timeout.Succeeded(900 * time.Millisecond) }
	for i, step := range []struct {
		event  func()
		millis time.Duration
	}{
		{timeout.Expired, 2000}, {timeout.Expired, 4000}, {timeout.Expired, 6000},
		{quick, 3000}, {quick, 1500}, {quick, 1000},
		{narrow, 3600}, {narrow, 3600},
	} {
		step.event()
		if want := step.millis * time.Millisecond; timeout.Limit() != want {
			t.Fatalf("after step %d the limit is %v, want %v", i, timeout.Limit(), want)
		}
	}
}
