package pace

import "time"

// timeoutSlack is how many times as long as the last success the next try may take.
const timeoutSlack = 4

// A Timeout is a limit on something that may be slow, or may have failed. A fixed limit would turn
// slowness into a failure that repeats for ever. So it doubles when it expires, and halves on success.
type Timeout struct{ least, most, limit time.Duration }

// NewTimeout returns a timeout that is at its least.
func NewTimeout(least, most time.Duration) Timeout {
	return Timeout{least: least, most: most, limit: least}
}

// Limit returns how long the next try may take.
func (t *Timeout) Limit() time.Duration { return t.limit }

// Expired notes that a try ran out of time.
func (t *Timeout) Expired() { t.set(2 * t.limit) }

// Succeeded notes how long a try took. One that only just succeeded makes the limit grow.
func (t *Timeout) Succeeded(took time.Duration) {
	t.set(t.limit / 2)
	t.Allow(took)
}

// Allow makes room for a try that is expected to take so long.
func (t *Timeout) Allow(took time.Duration) { t.set(max(t.limit, timeoutSlack*took)) }

func (t *Timeout) set(limit time.Duration) { t.limit = min(max(limit, t.least), t.most) }
