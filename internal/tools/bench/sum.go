package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A Sum is the results of all the shares of a load.
type Sum struct {
	Result
	Windows   []float64 `json:"windows"`    // the worst that begins in each second
	Delivered uint64    `json:"deliveries"` // how many were timed

	Hospitals []Hospital `json:"hospitals"` // the busiest first
}

// A Hospital is what one share's writers felt. The sum would hide a small hospital that had stopped.
type Hospital struct {
	Name             string    `json:"name"`
	Unacked          uint64    `json:"unacked"`
	P50MS            float64   `json:"p50_ms"`
	WorstSecondP99MS float64   `json:"worst_second_p99_ms"`
	LongestGapMS     float64   `json:"longest_gap_ms"`
	LongestGapAtS    int       `json:"longest_gap_at_s"`
	P99SeriesMS      []float64 `json:"p99_series_ms"`
	GapSeriesMS      []float64 `json:"gap_series_ms"` // the longest that began in each second, to 10 ms
}

func hospitalOf(r *Result) Hospital {
	h := Hospital{
		Name: HospitalName(r.Tally.Hospital), Unacked: r.Unacked, P50MS: r.P50MS, WorstSecondP99MS: r.WorstSecondP99MS,
		LongestGapMS: r.LongestGapMS, GapSeriesMS: r.Tally.gaps(),
	}
	h.LongestGapAtS = slices.Index(h.GapSeriesMS, slices.Max(h.GapSeriesMS))
	for _, second := range r.Tally.Waits {
		var waits histogram
		second.addTo(&waits)
		h.P99SeriesMS = append(h.P99SeriesMS, float64(waits.percentile(99).Milliseconds()))
	}
	return h
}

// Add adds up the results that there are of so many shares.
// Windows move in steps of 10 ms, as always, but so does their shift by the median wait.
func Add(shares []*Result, planned int) *Sum {
	var sum Sum
	var m meter
	var all, fresh, allDelivery histogram
	var delivery []float64
	var duration time.Duration
	var accounts []*Account
	var checks []*checkTally
	for _, r := range shares {
		t := r.Tally
		duration = max(duration, t.Duration)
		sum.Offered += r.Offered
		sum.Acked += r.Acked
		sum.Unacked += r.Unacked
		sum.FreshReads += r.FreshReads
		sum.Wrong += r.Wrong
		sum.Unchecked += r.Unchecked
		sum.StaleReads += r.StaleReads
		sum.OfferedPerS += r.OfferedPerS
		sum.AckedPerS += r.AckedPerS
		sum.Findings = append(sum.Findings, r.Findings...)
		sum.Hospitals = append(sum.Hospitals, hospitalOf(r))
		t.addTo(&m)
		t.AllWaits.addTo(&all)
		t.Delivery.addTo(&allDelivery)
		for n, longest := range t.DeliveryMaxMS {
			*grown(&delivery, n) = max(*grown(&delivery, n), longest)
		}
		t.Fresh.addTo(&fresh)
		if t.Checks != nil {
			checks = append(checks, t.Checks)
		}
		if t.Account != nil {
			accounts = append(accounts, t.Account)
		}
		if t.Failure != "" {
			sum.failure = errors.Join(sum.failure, errors.New(t.Failure))
		}
	}
	slices.SortFunc(sum.Hospitals, func(a, b Hospital) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	if len(checks) > 0 {
		sum.Checks = addChecks(checks...)
		if len(checks) == planned && sum.failure == nil { // no share has stopped early
			sum.Checks.judge(&sum.Verdict)
		}
	}
	if len(accounts) == planned {
		judgeAccounts(accounts, &sum.Verdict)
	} else if len(accounts) > 0 { // a missing hospital's entries would all seem to have been given wrongly
		why := fmt.Sprintf("cannot judge the scoped deliveries: there are accounts from %d of %d hospitals", len(accounts), planned)
		sum.Findings = append(sum.Findings, why)
		sum.failure = errors.Join(sum.failure, errors.New(why))
	}
	for n := range m.waits {
		s, _ := m.second(n, 0)
		s.DeliveryMaxMS = *grown(&delivery, n)
		sum.Series = append(sum.Series, s)
		sum.WorstSecondP99MS = max(sum.WorstSecondP99MS, s.P99MS)
	}
	sum.P50MS, sum.P99MS, sum.MaxMS = Milliseconds(all.percentile(50)), Milliseconds(all.percentile(99)), Milliseconds(all.longest)
	sum.DeliveryP50MS, sum.DeliveryP99MS = Milliseconds(allDelivery.percentile(50)), Milliseconds(allDelivery.percentile(99))
	sum.DeliveryMaxMS, sum.Delivered, sum.FreshP99MS = Milliseconds(allDelivery.longest), allDelivery.count, Milliseconds(fresh.percentile(99))

	offered, acked := m.totals()
	median := all.percentile(50).Round(windowStep)
	sum.WorstWindowRatio = worstWindow(offered, acked, duration, median)
	sum.LongestGapMS = Milliseconds(longestSilence(offered, acked))
	for from := time.Duration(0); from+window <= duration && int(from/tickLength) < len(offered); from += time.Second {
		at := int(from / tickLength)
		sum.Windows = append(sum.Windows, worstWindow(offered[at:], acked[at:], min(2*window-windowStep, duration-from), median))
	}
	return &sum
}

// longestSilence returns the longest run of steps in which some append was waiting from before, and none was acknowledged.
func longestSilence(offered, acked runningTotal) (longest time.Duration) {
	var silence time.Duration
	for at := time.Duration(0); int(at/tickLength) < len(acked); at += windowStep {
		silence += windowStep
		if acked.before(at+windowStep) > acked.before(at) || offered.before(at) == acked.before(at) {
			silence = 0
		}
		longest = max(longest, silence)
	}
	return longest
}
