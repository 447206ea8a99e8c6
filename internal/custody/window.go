package custody

import "time"

const (
	// The lots of one store that are under way are at most two for each archiver, within these bounds. The log records 64 a second.
	leastWidest, largestWindow = 16, 64
	// firstWindow is two, so that an archiver that never finishes does not stop the filling.
	firstWindow = 2
	// resizeEvery is long enough for the stores' lag to show what the last size has done.
	resizeEvery = 5 * time.Second
	// A whole lot that is done within quickLot shows that the link has room.
	quickLot = 2 * time.Second
)

// A window is how many lots of one store may be under way. Their workers cannot see each other's transfers, and all go on
// at the same moment. So on a thin link only the leader can keep them from putting the uploads far behind.
// Like TCP's congestion window it begins small, grows while it is full and the stores keep up, and halves when they do not.
type window struct {
	extra     int           // beyond firstWindow
	fullSince time.Duration // and of that size, with no store behind
	halvedAt  time.Duration
}

func (w *window) size() int { return firstWindow + w.extra }

func (w *window) resize(size, widest int) { w.extra = max(0, min(size, widest)-firstWindow) }

// review takes whether the lots have filled the window, and whether some store is behind.
func (w *window) review(now time.Duration, full, behind bool, widest int) {
	switch due := now >= w.fullSince+resizeEvery; {
	case behind && now >= w.halvedAt+resizeEvery:
		w.resize(w.size()/2, widest)
		w.halvedAt = now
	case behind:
	case full && due:
		w.resize(w.size()*3/2, widest)
	case full:
		return
	}
	w.fullSince = now
}
