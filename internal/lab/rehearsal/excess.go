package rehearsal

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// A slot meets the target with a window of at least targetWindow, and a worst second under targetSecondMS.
const (
	targetWindow   = 0.90
	targetSecondMS = 250
)

// resamples is how many redraws of the slots an interval is taken from.
const resamples = 2000

// A Comparison sets some real slots beside some shams. It has an excess only if there are both.
type Comparison struct {
	Real Kind `json:"real"`
	Sham Kind `json:"sham"`

	WorstSecondMS *Excess `json:"excess_worst_second_ms,omitempty"`
	WindowPoints  *Excess `json:"excess_window_points,omitempty"` // of the dip, in hundredths
	ChecksP99MS   *Excess `json:"excess_checks_p99_ms,omitempty"`
}

// A Kind sums up the real slots, or the shams.
type Kind struct {
	Slots int `json:"slots"`
	Met   int `json:"met"` // the target; a replacement that failed has not

	MedianWorstSecondP99MS float64 `json:"median_worst_second_p99_ms"`
	MedianWorstWindowRatio float64 `json:"median_worst_window_ratio"`
	MedianChecksP99MS      float64 `json:"median_checks_p99_ms,omitempty"`

	seconds, dips, checks []float64
}

// An Excess is how much worse the real slots were than the shams. The median resists a noisy slot, and the mean shows a rare stall.
type Excess struct {
	Median float64    `json:"median"`
	Within [2]float64 `json:"median_95"` // a bootstrap interval, which means little with under ten slots of each kind
	Mean   float64    `json:"mean"`
}

func compare(outcomes []Outcome) (c Comparison) {
	for _, o := range outcomes {
		kind := &c.Sham
		if o.Real {
			kind = &c.Real
		}
		kind.add(o)
	}
	if c.Real.Slots > 0 && c.Sham.Slots > 0 {
		c.WorstSecondMS, c.WindowPoints = excess(c.Real.seconds, c.Sham.seconds), excess(c.Real.dips, c.Sham.dips)
	}
	if len(c.Real.checks) > 0 && len(c.Sham.checks) > 0 {
		c.ChecksP99MS = excess(c.Real.checks, c.Sham.checks)
	}
	return c
}

func (k *Kind) add(o Outcome) {
	k.Slots++
	if o.WorstWindowRatio >= targetWindow && o.WorstSecondP99MS < targetSecondMS && !o.failed() {
		k.Met++
	}
	k.seconds, k.dips = append(k.seconds, o.WorstSecondP99MS), append(k.dips, 100*(1-o.WorstWindowRatio))
	k.MedianWorstSecondP99MS, k.MedianWorstWindowRatio = thousandths(median(k.seconds)), thousandths(1-median(k.dips)/100)
	if o.Checks != nil {
		k.checks = append(k.checks, o.Checks.P99MS)
		k.MedianChecksP99MS = thousandths(median(k.checks))
	}
}

func excess(replaced, shams []float64) *Excess {
	random := rand.New(rand.NewPCG(1, 1)) // so that the same results give the same report
	redrawn := func(from []float64) float64 {
		drawn := make([]float64, len(from))
		for i := range drawn {
			drawn[i] = from[random.IntN(len(from))]
		}
		return median(drawn)
	}
	differences := make([]float64, resamples)
	for i := range differences {
		differences[i] = thousandths(redrawn(replaced) - redrawn(shams))
	}
	slices.Sort(differences)
	const outside = resamples / 40 // at each end
	return &Excess{
		Median: thousandths(median(replaced) - median(shams)), Mean: thousandths(mean(replaced) - mean(shams)),
		Within: [2]float64{differences[outside], differences[resamples-1-outside]},
	}
}

func median(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func mean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

func (c Comparison) String() string {
	text := fmt.Sprintf("%d of %d replacements met the target, and %d of %d shams", c.Real.Met, c.Real.Slots, c.Sham.Met, c.Sham.Slots)
	if c.WorstSecondMS != nil {
		text += fmt.Sprintf("; the excess is %v ms in the worst second, and %v points in the window", c.WorstSecondMS, c.WindowPoints)
	}
	if c.ChecksP99MS != nil {
		text += fmt.Sprintf("; in the checks' p99 it is %v ms", c.ChecksP99MS)
	}
	return text
}

func (e *Excess) String() string {
	return fmt.Sprintf("%.1f (%.1f to %.1f; mean %.1f)", e.Median, e.Within[0], e.Within[1], e.Mean)
}
