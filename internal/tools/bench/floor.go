package bench

import "time"

// LastShortWindow returns the end of the last second in which less than a share of what
// was due, one usual wait earlier, was acknowledged; or 0 if there was none. Call it after Wait.
func (l *Load) LastShortWindow(share float64, usualWait time.Duration) time.Duration {
	return l.meter.lastShortWindow(share, l.duration(), usualWait)
}

func (m *meter) lastShortWindow(share float64, duration, wait time.Duration) (end time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	offered, acked := m.totals()
	for from, to := time.Duration(0), min(window, duration); to <= duration; from, to = from+windowStep, to+windowStep {
		due := offered.before(to) - offered.before(from)
		if float64(acked.before(to+wait)-acked.before(from+wait)) < share*float64(due) {
			end = to + wait
		}
	}
	return end
}
