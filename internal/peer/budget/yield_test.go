package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestYieldingWorkGetsWhatIsLeftOfALinkAndNoLessThanItsShare(t *testing.T) {
	const link, step = 100 << 20, 256 << 10
	for live, want := range map[float64]float64{0: linkShare, 0.25: linkShare - 0.25, 1: linkShare / 2} {
		synctest.Test(t, func(t *testing.T) {
			in := &NewLink(link, link).In
			wait, passed := in.Yielding(0.5), 0
			for began, last := time.Now(), time.Now(); time.Since(began) < 10*time.Second; passed += step {
				if err := wait(t.Context(), step); err != nil {
					t.Fatal(err)
				}
				in.Count(int(live * link * time.Since(last).Seconds()))
				last = time.Now()
			}
			if got := float64(passed) / (10 * link); got < want-0.05 || got > want+0.05 {
				t.Errorf("beside a log that takes %v of the link it gets %.2f, want %.2f", live, got, want)
			}
		})
	}
}
