package history

import (
	"context"
	"time"

	"example.com/kestrel/ledger"
)

const (
	checkInterval  = 500 * time.Millisecond
	retainInterval = 100 * time.Millisecond
	replicaRest    = time.Second

	// These chores take longer on a larger disk, and then rest this many times as long as they worked.
	restFactor = 20
)

// check notices files that have vanished or shrunk.
func (h *History) check(context.Context) time.Duration {
	began := time.Now()
	err := h.store.Check()
	h.checked.Store(err == nil)
	h.report(diskCheck, err)
	return h.unhurried(max(checkInterval, restFactor*time.Since(began)))
}

// retain drops the entries that are both beyond this node's retention and below
// KeepFrom. Only the log can raise that, so no two nodes count on each other's copy.
func (h *History) retain(context.Context) time.Duration {
	began := time.Now()
	var since time.Time
	if h.config.RetainAge > 0 {
		since = began.Add(-h.config.RetainAge)
	}
	retainFrom := h.store.RetainFrom(h.config.RetainBytes, since)
	rest := max(retainInterval, restFactor*time.Since(began))
	if h.config.Discard {
		h.discardable.Store(uint64(retainFrom))
	}
	if below := min(retainFrom, h.keepFrom()); below > 1 {
		_ = h.store.Drop(below) // the store reports its own failure
	}
	return h.unhurried(rest)
}

const (
	scrubStepBytes      = 1 << 20
	scrubBytesPerSecond = 4 << 20         // while the log grows
	scrubIdleFactor     = 3               // while it does not, a step's rest over its work
	replicaScrubRest    = 4 * time.Second // but an idle replica should cost next to nothing
	minScrubPause       = 3 * time.Second
	maxScrubPause       = time.Hour
	scrubPauseFactor    = 10 // the pause after a pass over the time that it took
)

// A scrub reads all that the disk holds, newest first, over and over. What it
// finds damaged becomes a hole, which backfill repairs.
type scrub struct {
	*History
	next  ledger.Height // 0 between passes
	top   ledger.Height
	began time.Time
}

func (s *scrub) step(context.Context) time.Duration {
	began, top := time.Now(), s.store.Inventory().Top.Height
	if s.next == 0 {
		s.next, s.began = top, began
	}
	next, bytes, err := s.store.Scrub(s.next, scrubStepBytes)
	s.report(diskScrub, err)
	idle := top == s.top
	s.next, s.top = next, top
	switch {
	case err != nil:
		return minScrubPause
	case next == 0:
		return min(max(scrubPauseFactor*time.Since(s.began), minScrubPause), maxScrubPause)
	case idle && s.config.Status().Relayed:
		return replicaScrubRest
	case idle:
		return scrubIdleFactor * time.Since(began)
	default:
		return time.Duration(bytes) * time.Second / scrubBytesPerSecond
	}
}
