package history

import (
	"testing"
	"time"
)

func TestAForecastGoesByTheLimitThatComesFirst(t *testing.T) {
	const wholeLog = 1 << 35 // blocks, after eleven years
	for name, c := range map[string]struct {
		before, after [limits]float64 // a second apart
		want          time.Duration
	}{
		"no retention":        {[limits]float64{1000}, [limits]float64{900}, 9 * time.Second},
		"the disk fills":      {[limits]float64{wholeLog, 2100}, [limits]float64{wholeLog - 100, 2000}, 20 * time.Second},
		"the blocks get old":  {[limits]float64{wholeLog, 2100, 80}, [limits]float64{wholeLog - 100, 2000, 60}, 3 * time.Second},
		"the log is short":    {[limits]float64{200, 2100}, [limits]float64{100, 2000}, time.Second},
		"nothing is copied":   {[limits]float64{1000}, [limits]float64{1000}, 0},
		"more comes to light": {[limits]float64{1000, 2100}, [limits]float64{5000, 2000}, 0},
		"next to no progress": {[limits]float64{wholeLog}, [limits]float64{wholeLog - 1}, longestForecast},
	} {
		var f forecast
		began := time.Now()
		f.add(remainder{began, c.before})
		if got := f.add(remainder{began.Add(time.Second), c.after}); got != c.want {
			t.Errorf("%s: %v, and not %v", name, got, c.want)
		}
	}
}
