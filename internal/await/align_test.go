package await

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAlignedRestsEndTogetherAndNeverLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 100 {
			time.Sleep(7 * time.Millisecond)
			for _, rest := range []time.Duration{grid, 4 * grid, grid + time.Millisecond} {
				got := Aligned(rest)
				if end := time.Now().Add(got); got <= 0 || got > rest || got <= rest-grid || !end.Truncate(grid).Equal(end) {
					t.Fatalf("a rest of %v became %v, and ends at %v", rest, got, end)
				}
			}
			if got := Aligned(PollEvery); got != PollEvery {
				t.Fatalf("a short rest became %v", got)
			}
		}
	})
}
