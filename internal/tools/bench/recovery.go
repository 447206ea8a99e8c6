package bench

import (
	"slices"
	"time"
)

// LastLateAck returns when the last append that waited limit or longer was acknowledged, or 0 if
// none waited so long. An append that was never acknowledged waited until the deadline. Call it after Wait.
func (l *Load) LastLateAck(limit time.Duration) time.Duration {
	return l.meter.lastLate(limit, l.deadline())
}

func (m *meter) lastLate(limit, deadline time.Duration) (last time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range m.ticks {
		switch {
		case t.offered > t.served:
			return deadline
		case t.acked > 0 && t.last-t.oldest >= limit:
			last = t.last
		}
	}
	return last
}

// LastLateDelivery returns when the last late append reached a reader, or 0 if none was late. Late
// means slower, by margin or more, than the median of those due before calmUntil. Call it after Wait.
func (l *Load) LastLateDelivery(calmUntil, margin time.Duration) (last time.Duration) {
	var calm histogram
	for due, at := range l.delivery.each {
		if due < calmUntil {
			calm.add(at-due, 1)
		}
	}
	limit := calm.percentile(50) + margin
	for due, at := range l.delivery.each {
		if at-due >= limit {
			last = max(last, at)
		}
	}
	return last
}

// DeliveryLags returns, for the end of each whole second of the load, the age in milliseconds of the oldest append that
// some reader still lacked. An append that was never acknowledged counts as never delivered. Call it after Wait.
func (l *Load) DeliveryLags() []float64 {
	lags := make([]float64, l.duration()/time.Second)
	add := func(due, at time.Duration) {
		for n := int(due / time.Second); n < len(lags) && time.Duration(n+1)*time.Second < at; n++ {
			lags[n] = max(lags[n], Milliseconds(time.Duration(n+1)*time.Second-due))
		}
	}
	for due, at := range l.delivery.each {
		add(due, at)
	}
	if due, found := l.meter.firstUnacked(); found {
		add(due, l.deadline())
	}
	return lags
}

func (m *meter) firstUnacked() (due time.Duration, found bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	i := slices.IndexFunc(m.ticks, func(t tick) bool { return t.offered > t.served })
	return time.Duration(i) * tickLength, i >= 0
}

// Growth returns by how much the median of the last quarter of a series exceeds that of the first.
// A backlog that keeps growing shows in it, and one that a fault half way made and that cleared does not.
func Growth(series []float64) float64 {
	if len(series) == 0 {
		return 0
	}
	quarter := max(1, len(series)/4)
	median := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[quarter/2] }
	return median(series[len(series)-quarter:]) - median(series[:quarter])
}
