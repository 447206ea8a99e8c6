package gateway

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

// A window bounds the entries that are on their way, by what the log has lately
// shown that it can take. Without it a thin link would queue for longer than
// any timeout, and then carry nothing but second copies.
type window struct {
	bytes, used int
	full        bool // it has held entries back since it last grew
	quickest    time.Duration
	leastAt     time.Time // when it was cut to its least
	soundAt     time.Time // when an entry last came through in time, or the window was empty or was cut
}

func (w *window) hasRoom() bool {
	if w.used < w.bytes {
		return true
	}
	w.full = true
	return false
}

func (w *window) send(bytes int, now time.Time) {
	if w.used == 0 {
		w.soundAt = now
	}
	w.used += bytes
}

// committed frees room. While entries are held back and none queue, the window doubles with each round trip.
func (w *window) committed(bytes int, took time.Duration, now time.Time) {
	w.used -= bytes
	// An entry that was sent under the least window shows how slow the log has become, not a queue.
	unqueued := w.bytes == minWindowBytes && now.Add(-took).After(w.leastAt)
	if w.quickest == 0 || took < w.quickest || unqueued {
		w.quickest = min(took, maxQuickest)
	}
	if took > w.patience() {
		return
	}
	if w.soundAt = now; w.full {
		w.bytes = min(w.bytes+bytes, maxHeldBytes)
		w.full = w.used > w.bytes/2
	}
}

// review halves the window for each spell in which nothing came through in time.
func (w *window) review(now time.Time) {
	if w.used > 0 && w.bytes > minWindowBytes && now.Sub(w.soundAt) > w.patience() {
		w.bytes, w.soundAt, w.leastAt = max(w.bytes/2, minWindowBytes), now, now
	}
}

func (w *window) patience() time.Duration { return queueTime + 2*w.quickest }
