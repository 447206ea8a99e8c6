package await

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsTimeOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, c := range []struct {
			sleep, takes time.Duration
			alive        bool
		}{{0, 0, true}, {time.Second, time.Second, true}, {time.Hour, 59 * time.Second, false}, {0, 0, false}} {
			began := time.Now()
			alive := Sleep(ctx, c.sleep)
			if took := time.Since(began); alive != c.alive || took != c.takes {
				t.Errorf("a sleep of %v gave %v after %v, want %v after %v", c.sleep, alive, took, c.alive, c.takes)
			}
		}
	})
}

func TestRaisesAreKeptAndCountAsOne(t *testing.T) {
	s := NewSignal()
	s.Raise()
	s.Raise()
	if len(s) != 1 {
		t.Errorf("two raises would wake %d times", len(s))
	}
}
