package bench

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// A Result is the load figures of one run.
type Result struct {
	Figures
	Verdict
	FreshReads      uint64   `json:"fresh_reads"`
	FreshP99MS      float64  `json:"fresh_p99_ms"`
	DeliveryP50MS   float64  `json:"delivery_p50_ms"`
	DeliveryP99MS   float64  `json:"delivery_p99_ms"`
	DeliveryMaxMS   float64  `json:"delivery_max_ms"`
	OthersDelivered uint64   `json:"others_delivered,omitempty"` // to scoped hospitals
	ReaderLagMaxMS  float64  `json:"reader_lag_max_ms"`
	Series          []Second `json:"series"`

	Checks *Checks `json:"checks,omitempty"`
	Tally  *Tally  `json:"tally,omitempty"` // with a Share

	failure error
}

// Err is nil only if every append was acknowledged, read back, and right.
func (r *Result) Err() error {
	var errs []error
	for _, count := range []struct {
		n    uint64
		what string
	}{
		{r.Wrong, "appends are wrong in the log"},
		{r.StaleReads, "fresh reads were stale"},
		{r.Unacked, "appends were never acknowledged"},
		{r.Unchecked, "acknowledged appends could not be checked"},
	} {
		if count.n > 0 {
			errs = append(errs, fmt.Errorf("%s %s", Count(count.n), count.what))
		}
	}
	if r.Checks != nil && r.Checks.Unanswered > 0 {
		errs = append(errs, fmt.Errorf("%s checks were never answered", Count(r.Checks.Unanswered)))
	}
	for _, finding := range r.Findings {
		errs = append(errs, errors.New(finding))
	}
	return errors.Join(append(errs, r.failure)...)
}

// String lays the figures out for people.
func (r *Result) String() string {
	w := new(strings.Builder)
	fmt.Fprintf(w, "\n  appends        %s offered, %s acknowledged (%s a second), %s unacknowledged\n",
		Count(r.Offered), Count(r.Acked), Count(uint64(r.AckedPerS)), Count(r.Unacked))
	if r.Refused > 0 {
		fmt.Fprintf(w, "  conditions     %s of those acknowledged were refusals\n", Count(r.Refused))
	}
	fmt.Fprintf(w, "  waits          median %.1f ms, p99 %.1f ms, longest %.1f ms\n", r.P50MS, r.P99MS, r.MaxMS)
	fmt.Fprintf(w, "  worst second   p99 %.1f ms\n", r.WorstSecondP99MS)
	fmt.Fprintf(w, "  worst window   %.1f%% of what was offered\n", 100*r.WorstWindowRatio)
	fmt.Fprintf(w, "  longest gap    %.1f ms\n", r.LongestGapMS)
	fmt.Fprintf(w, "  fresh reads    %s, p99 %.1f ms, %s stale\n", Count(r.FreshReads), r.FreshP99MS, Count(r.StaleReads))
	fmt.Fprintf(w, "  delivery       median %.1f ms, p99 %.1f ms, longest %.1f ms\n", r.DeliveryP50MS, r.DeliveryP99MS, r.DeliveryMaxMS)
	if r.Checks != nil {
		w.WriteString(r.Checks.String())
	}
	fmt.Fprintf(w, "  read back      %s wrong, %s unchecked", Count(r.Wrong), Count(r.Unchecked))
	return w.String()
}

// SecondsHeading stands above the lines that [Second.String] makes.
const SecondsHeading = "  second   offered     acked   median ms     p99 ms"

func (s Second) String() string {
	row := fmt.Sprintf("  %6d %9s %9s %11.1f %10.1f", s.Second+1, Count(s.Offered), Count(s.Acked), s.P50MS, s.P99MS)
	if s.Waiting > 0 {
		row += fmt.Sprintf(" or more: %s still waiting", Count(s.Waiting))
	}
	return row
}

// Count writes a number with commas between its thousands.
func Count(n uint64) string {
	digits := strconv.FormatUint(n, 10)
	var b strings.Builder
	for i, digit := range digits {
		if i > 0 && (len(digits)-i)%3 == 0 {
			b.WriteByte(',')
		}
		b.WriteRune(digit)
	}
	return b.String()
}
