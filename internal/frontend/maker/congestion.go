package maker

import "time"

const (
	minWindowBytes   = 128 << 10
	firstWindowBytes = 2 << 20

	// queueTime is how much longer than the quickest an entry may take before it
	// counts as having queued.
	queueTime = 250 * time.Millisecond
	// maxQuickest keeps a thin link's own queue from being taken for the log's pace.
	maxQuickest = 200 * time.Millisecond
)

// A congestionWindow bounds the entries that are on their way, by what the log has lately
// shown that it can take. Without it a thin link would queue for longer than
// any timeout, and then carry nothing but second copies.
type congestionWindow struct {
	bytes, used int
	full        bool // it has held entries back since it last grew
	quickest    time.Duration
	leastAt     time.Time // when it was cut to its least
	soundAt     time.Time // when an entry last came through in time, or nothing was on its way, or the limit was cut
}

func (t *congestionWindow) hasRoom() bool {
	if t.used < t.bytes {
		return true
	}
	t.full = true
	return false
}

func (t *congestionWindow) send(bytes int, now time.Time) {
	if t.used == 0 {
		t.soundAt = now
	}
	t.used += bytes
}

// committed frees room. While entries are held back and none queue, the limit doubles with each round trip.
func (t *congestionWindow) committed(bytes int, took time.Duration, now time.Time) {
	t.used -= bytes
	// An entry that was sent under the least limit shows how slow the log has become, not a queue.
	unqueued := t.bytes == minWindowBytes && now.Add(-took).After(t.leastAt)
	if t.quickest == 0 || took < t.quickest || unqueued {
		t.quickest = min(took, maxQuickest)
	}
	if took > t.timeout() {
		return
	}
	t.soundAt = now
	if t.full {
		t.bytes = min(t.bytes+bytes, maxHeldBytes)
		t.full = t.used > t.bytes/2
	}
}

// review halves the limit for each spell in which nothing came through in time.
func (t *congestionWindow) review(now time.Time) {
	if t.used > 0 && t.bytes > minWindowBytes && now.Sub(t.soundAt) > t.timeout() {
		t.bytes, t.soundAt, t.leastAt = max(t.bytes/2, minWindowBytes), now, now
	}
}

func (t *congestionWindow) timeout() time.Duration { return queueTime + 2*t.quickest }
