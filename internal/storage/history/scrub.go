package history

import (
	"context"
	"time"

	"example.com/kestrel/ledger"
)

const (
	scrubStepBytes      = 1 << 20
	scrubBytesPerSecond = 4 << 20          // while the log grows
	scrubIdleFactor     = 3                // while it does not, a step rests this many times as long as it worked
	replicaScrubRest    = 15 * time.Second // but an idle replica should cost next to nothing
	minScrubPause       = 3 * time.Second
	maxScrubPause       = time.Hour
	scrubPauseFactor    = 10 // the pause after a pass is this many times as long as the pass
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
	case idle && s.config.Status().Relayed:
		return replicaScrubRest
	case next == 0:
		return min(max(scrubPauseFactor*time.Since(s.began), minScrubPause), maxScrubPause)
	case idle:
		return scrubIdleFactor * time.Since(began)
	default:
		return time.Duration(bytes) * time.Second / scrubBytesPerSecond
	}
}
