package bench

import (
	"math"
	"strings"
	"testing"
	"time"
)

const (
	ms    = time.Millisecond
	never = time.Duration(-1)
)

// Each history has an append due every millisecond for 10 s, and a drain that ends at 20 s.
func TestFiguresOfKnownHistories(t *testing.T) {
	within := func(t, from, to time.Duration) bool { return from*ms <= t && t < to*ms }
	for name, c := range map[string]struct {
		ackAt func(due time.Duration) time.Duration
		want  Figures
	}{
		"steady": {
			func(due time.Duration) time.Duration { return due + 5*ms },
			Figures{AckedPerS: 999.5, P50MS: 5, P99MS: 5, MaxMS: 5, WorstSecondP99MS: 5, WorstWindowRatio: 1, LongestGapMS: 5},
		},
		"a constant delay is no dip": {
			func(due time.Duration) time.Duration { return due + 400*ms },
			Figures{AckedPerS: 960, P50MS: 400, P99MS: 400, MaxMS: 400, WorstSecondP99MS: 400, WorstWindowRatio: 1, LongestGapMS: 400},
		},
		"a stall of 300 ms, then a rush": {
			func(due time.Duration) time.Duration {
				if within(due, 4200, 4500) {
					return 4502 * ms
				}
				return due + 2*ms
			},
			// The stalled waits are 3 to 302 ms: the 101st longest is 202, and the 11th 292.
			Figures{AckedPerS: 999.8, P50MS: 2, P99MS: 202, MaxMS: 302, WorstSecondP99MS: 292, WorstWindowRatio: 0.7, LongestGapMS: 301},
		},
		"one slow append is no gap": {
			func(due time.Duration) time.Duration {
				if due == 3000*ms {
					return 6000 * ms
				}
				return due + ms
			},
			Figures{AckedPerS: 999.9, P50MS: 1, P99MS: 1, MaxMS: 3000, WorstSecondP99MS: 1, WorstWindowRatio: 0.999, LongestGapMS: 2},
		},
		"lost appends wait until the deadline": {
			func(due time.Duration) time.Duration {
				if within(due, 2000, 2200) {
					return never
				}
				return due + ms
			},
			Figures{
				Unacked: 200, AckedPerS: 979.9, P50MS: 1, P99MS: 17_900, MaxMS: 18_000,
				WorstSecondP99MS: 17_990, WorstWindowRatio: 0.8, LongestGapMS: 10_000,
			},
		},
		"the cluster dies for good": {
			func(due time.Duration) time.Duration {
				if due >= 8000*ms {
					return never
				}
				return due + ms
			},
			Figures{Unacked: 2000, AckedPerS: 800, P50MS: 1, P99MS: 11_900, MaxMS: 12_000, WorstSecondP99MS: 11_990, LongestGapMS: 12_000},
		},
		"nothing is acknowledged": {
			func(time.Duration) time.Duration { return never },
			Figures{Unacked: 10_000, P50MS: 15_000, P99MS: 19_900, MaxMS: 20_000, WorstSecondP99MS: 19_990, LongestGapMS: 20_000},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var m meter
			for due := 9999 * ms; due >= 0; due -= ms { // backwards, because order must not matter
				if m.offer(due); c.ackAt(due) != never {
					m.ack(due, c.ackAt(due))
				}
			}
			got, series := m.figures(10*time.Second, 20*time.Second)
			want := c.want
			want.Offered, want.OfferedPerS, want.Acked = 10_000, 1000, 10_000-want.Unacked
			for got, want := range map[*float64]float64{&got.P50MS: want.P50MS, &got.P99MS: want.P99MS, &got.WorstSecondP99MS: want.WorstSecondP99MS} {
				if want <= *got && *got <= want*1.01 { // percentiles are rounded up
					*got = want
				}
			}
			if got != want || len(series) != 10 {
				t.Errorf("in %d seconds\n got %+v\nwant %+v", len(series), got, want)
			}
		})
	}
}

func TestIdleTimeIsNoGap(t *testing.T) {
	var m meter
	for _, a := range [][2]time.Duration{{100 * ms, 103 * ms}, {2500 * ms, 2507*ms + 250*time.Microsecond}} {
		m.offer(a[0])
		m.ack(a[0], a[1])
	}
	got, series := m.figures(3*time.Second, 13*time.Second)
	if got.LongestGapMS != 7.25 {
		t.Errorf("the longest gap is %v ms, want 7.25", got.LongestGapMS)
	}
	if series[1] != (Second{Second: 1}) || series[2] != (Second{2, 1, 1, 7.25, 7.25, 7.25, 0, 0}) {
		t.Errorf("series: %+v", series)
	}
}

func TestBucketsRoundUpByUnderOnePercent(t *testing.T) {
	for wait := time.Microsecond; wait < time.Hour; wait += max(wait/300, time.Microsecond) {
		if ceiling := ceilingOf(bucketOf(wait)); ceiling < wait || ceiling > wait+wait/100+time.Microsecond {
			t.Fatalf("%v is counted as %v", wait, ceiling)
		}
	}
	if n := bucketOf(math.MaxInt64 / 2); n > 1<<13 {
		t.Errorf("a histogram may need %d buckets", n)
	}
}

func TestARowSaysThatItsWaitsAreNotOver(t *testing.T) {
	var m meter
	m.offer(0)
	m.offer(time.Millisecond)
	m.ack(0, 10*time.Millisecond)
	if s, _ := m.second(0, 1500*time.Millisecond); !strings.HasSuffix(s.String(), "1499.0 or more: 1 still waiting") {
		t.Errorf("in a stall, the row is %q", s)
	}
	m.ack(time.Millisecond, 14001*time.Millisecond)
	if s, _ := m.second(0, 15*time.Second); !strings.HasSuffix(s.String(), "14000.0") {
		t.Errorf("after the stall, the row is %q", s)
	}
}
