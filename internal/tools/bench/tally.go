package bench

import (
	"slices"
	"time"
)

// A second's waits are saved in buckets this many times as wide as a histogram's, so they are rounded up by at most 3%.
const coarseBuckets = 4

// A Tally is all that a share measured, in a form that can be added to the other shares'.
// Its size follows the length of the run, and hardly the rate, since it is collected from many machines.
type Tally struct {
	Hospital int           `json:"hospital"`
	Duration time.Duration `json:"duration"`
	Offered  []uint32      `json:"offered"` // in each windowStep
	Acked    []uint32      `json:"acked"`
	Waits    []counts      `json:"waits"` // for each second, and coarse
	AllWaits counts        `json:"all_waits"`

	Delivery      counts    `json:"delivery"`
	DeliveryMaxMS []float64 `json:"delivery_max_ms"` // for each second

	Fresh   counts      `json:"fresh"`
	Checks  *checkTally `json:"checks,omitempty"`
	Account *Account    `json:"account,omitempty"` // if the load is scoped
	Failure string      `json:"failure,omitempty"`
}

// counts is the stretch of a histogram that is not empty. Each count is of Width buckets, and the first begins at bucket First.
type counts struct {
	First   int           `json:"first"`
	Width   int           `json:"width"`
	Times   []uint64      `json:"times"`
	Longest time.Duration `json:"longest"`
}

func countsOf(h *histogram, width int) counts {
	first := max(0, slices.IndexFunc(h.buckets, func(times uint64) bool { return times > 0 }))
	c := counts{First: first - first%width, Width: width, Longest: h.longest.Truncate(time.Millisecond) + time.Millisecond}
	for bucket, times := range h.buckets {
		if times > 0 {
			*grown(&c.Times, (bucket-c.First)/width) += times
		}
	}
	return c
}

// addTo rounds every wait up to the top of its buckets.
func (c counts) addTo(h *histogram) {
	for i, times := range c.Times {
		if times > 0 {
			h.add(min(ceilingOf(c.First+(i+1)*c.Width-1), c.Longest), times)
		}
	}
}

func (l *Load) tally(r *Result) *Tally {
	t := &Tally{Hospital: l.config.Share.Hospital, Duration: l.duration(), Fresh: countsOf(&l.freshWaits, 1)}
	for i, tick := range l.meter.ticks {
		step := i / int(windowStep/tickLength)
		*grown(&t.Offered, step) += tick.offered
		*grown(&t.Acked, step) += tick.acked
	}
	if r.Unacked > 0 { // the last silence lasted until the deadline
		grown(&t.Offered, int(l.deadline()/windowStep))
		grown(&t.Acked, int(l.deadline()/windowStep))
	}
	var all, delivery histogram
	for n := range r.Series {
		_, waits := l.meter.second(n, l.deadline())
		t.Waits = append(t.Waits, countsOf(waits, coarseBuckets))
		all.merge(waits)
		delivered := grown(&l.markWaits, n)
		t.DeliveryMaxMS = append(t.DeliveryMaxMS, float64(delivered.longest.Milliseconds()))
		delivery.merge(delivered)
	}
	t.AllWaits, t.Delivery = countsOf(&all, 1), countsOf(&delivery, 1)
	if l.pharmacy != nil {
		t.Checks = l.pharmacy.tally()
	}
	if l.config.Scoped {
		t.Account = l.accounts[0]
		t.Account.Short = t.Account.Through < l.checker.acked.get() || r.Unacked > 0
		t.Account.fold(unfoldedPositions)
	}
	if r.failure != nil {
		t.Failure = r.failure.Error()
	}
	return t
}

// addTo adds the share's appends to a meter. The waits count the appends that were never acknowledged too.
func (t *Tally) addTo(m *meter) {
	for step := range t.Offered {
		tick := grown(&m.ticks, step*int(windowStep/tickLength))
		tick.offered += t.Offered[step]
		tick.served += t.Offered[step]
		tick.acked += t.Acked[step]
	}
	for n, waits := range t.Waits {
		waits.addTo(grown(&m.waits, n))
	}
}

// gaps returns, for each second, the longest gap that began in it. A gap is a run of steps in which
// some append was waiting from before, and none was acknowledged. Those of the drain count in the last second.
func (t *Tally) gaps() []float64 {
	longest := make([]float64, max(1, (t.Duration+time.Second-1)/time.Second))
	var waiting int64
	var began int
	for step := range t.Offered {
		if t.Acked[step] > 0 || waiting == 0 {
			began = step + 1
		} else {
			second := min(int(time.Duration(began)*windowStep/time.Second), len(longest)-1)
			longest[second] = max(longest[second], Milliseconds(time.Duration(step+1-began)*windowStep))
		}
		waiting += int64(t.Offered[step]) - int64(t.Acked[step])
	}
	return longest
}
