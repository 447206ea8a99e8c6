package bench

import (
	"fmt"
	"time"
)

// CheckTotals are the counts of a pharmacy's checks. Those of several shares add up.
type CheckTotals struct {
	Offered    uint64 `json:"offered"`
	Unanswered uint64 `json:"unanswered"`
	Conflicts  uint64 `json:"conflicts"` // appends that lost, after which the check was made again
	Retries    uint64 `json:"retries"`   // lookups that met a passing error
	Entries    uint64 `json:"entries"`   // that the checks' first lookups gave
	// Balance is 0, over all the shares, if the entries' indexes are those of the visits. See [weigh].
	Balance uint64 `json:"balance,omitempty"`
}

func (t *CheckTotals) add(other CheckTotals) {
	t.Offered += other.Offered
	t.Unanswered += other.Unanswered
	t.Conflicts += other.Conflicts
	t.Retries += other.Retries
	t.Entries += other.Entries
	t.Balance += other.Balance
}

// Waits sums up some waits.
type Waits struct {
	Count uint64  `json:"count"`
	P50MS float64 `json:"p50_ms"`
	P99MS float64 `json:"p99_ms"`
	MaxMS float64 `json:"max_ms"`
}

func waitsOf(h *histogram) Waits {
	return Waits{h.count, Milliseconds(h.percentile(50)), Milliseconds(h.percentile(99)), Milliseconds(h.longest)}
}

// Checks is what the pharmacies felt. A check's wait runs from when it was due until its append's receipt, and a lookup's until the first answer.
type Checks struct {
	CheckTotals
	Waits
	WorstSecondP99MS float64   `json:"worst_second_p99_ms"`
	P99SeriesMS      []float64 `json:"p99_series_ms"`

	NewLookups       Waits `json:"lookups_of_new"`
	ReturningLookups Waits `json:"lookups_of_returning"`
	StrangerLookups  Waits `json:"lookups_of_strangers"`

	seconds []histogram
}

// During returns the waits of the checks that were due from one second up to another.
func (c *Checks) During(from, to int) Waits {
	var waits histogram
	for n := from; n < min(to, len(c.seconds)); n++ {
		waits.merge(&c.seconds[n])
	}
	return waitsOf(&waits)
}

func (c *Checks) String() string {
	return fmt.Sprintf("  checks         %s, %s unanswered, %s conflicts; median %.1f ms, p99 %.1f ms, worst second's p99 %.1f ms\n"+
		"  their lookups  p99 %.1f ms for new patients, %.1f for returning ones, %.1f for strangers; %.1f entries on average\n",
		Count(c.Offered), Count(c.Unanswered), Count(c.Conflicts), c.P50MS, c.P99MS, c.WorstSecondP99MS,
		c.NewLookups.P99MS, c.ReturningLookups.P99MS, c.StrangerLookups.P99MS,
		float64(c.Entries)/float64(max(1, c.NewLookups.Count+c.ReturningLookups.Count+c.StrangerLookups.Count)))
}

// A checkTally is one load's checks, in a form that can be added to others'.
type checkTally struct {
	CheckTotals
	Waits   []counts           `json:"waits"` // for each second, and coarse
	Lookups [visitKinds]counts `json:"lookups"`
}

// tally may be called once every check has ended. A check with no receipt has waited until the deadline.
func (p *pharmacy) tally() *checkTally {
	t := &checkTally{CheckTotals: p.totals}
	for n := 0; time.Duration(n)*time.Second < p.load.duration(); n++ {
		second, waits := p.meter.second(n, p.load.deadline())
		t.Offered += second.Offered
		t.Unanswered += second.Waiting
		t.Waits = append(t.Waits, countsOf(waits, coarseBuckets))
	}
	for kind := range p.lookups {
		t.Lookups[kind] = countsOf(&p.lookups[kind], 1)
	}
	return t
}

func addChecks(tallies ...*checkTally) *Checks {
	c := new(Checks)
	var lookups [visitKinds]histogram
	for _, t := range tallies {
		c.add(t.CheckTotals)
		for n, waits := range t.Waits {
			waits.addTo(grown(&c.seconds, n))
		}
		for kind := range lookups {
			t.Lookups[kind].addTo(&lookups[kind])
		}
	}
	for n := range c.seconds {
		c.P99SeriesMS = append(c.P99SeriesMS, waitsOf(&c.seconds[n]).P99MS)
		c.WorstSecondP99MS = max(c.WorstSecondP99MS, c.P99SeriesMS[n])
	}
	c.Waits = c.During(0, len(c.seconds))
	c.NewLookups, c.ReturningLookups, c.StrangerLookups = waitsOf(&lookups[newPatient]), waitsOf(&lookups[returning]), waitsOf(&lookups[stranger])
	return c
}

// judge needs every share's checks. With any unanswered the run has failed already, and the balance says nothing.
func (c *Checks) judge(v *Verdict) {
	if c.Unanswered == 0 && c.Balance != 0 {
		v.Wrong++
		v.Findings = append(v.Findings, "two checks of one patient were both acknowledged after the same entries: a lookup left one out, or a condition did not hold")
	}
}
