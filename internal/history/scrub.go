package history

import (
	"cmp"
	"context"
	"time"

	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	scrubStepBytes      = 1 << 20
	scrubBytesPerSecond = 4 << 20          // while the log grows
	scrubIdleFactor     = 3                // while it does not, a step rests this many times as long as it worked
	replicaScrubRest    = 15 * time.Second // but an idle replica should cost next to nothing
	scrubPauseFactor    = 10               // the pause after a pass is this many times as long as the pass
)

// A scrub reads all that one of the two stores holds, newest first, over and over. What it
// finds damaged is no longer claimed, so it is backfilled or fetched again.
type scrub struct {
	*History
	bodies bool          // it reads the pack store
	next   ledger.Height // in the block store
	top    ledger.Height
	began  time.Time // zero between passes
}

func (s *scrub) read(top ledger.Height) (bytes int, done bool, err error) {
	if s.bodies {
		bytes, done, err = s.packs.Scrub(scrubStepBytes)
		s.report(packScrub, err)
		return bytes, done, err
	}
	s.next, bytes, err = s.store.Scrub(cmp.Or(s.next, top), scrubStepBytes)
	s.report(diskScrub, err)
	return bytes, s.next == 0, err
}

func (s *scrub) step(context.Context) time.Duration {
	began := time.Now()
	top := s.store.Inventory().Top.Height
	passBegan := cmp.Or(s.began, began)
	bytes, done, err := s.read(top)
	idle := top == s.top
	s.top = top
	s.began = passBegan
	if done {
		s.began = time.Time{}
	}
	switch {
	case err != nil:
		return disk.LeastScrubPause
	case idle && s.config.Status().Relayed:
		return replicaScrubRest
	case done:
		return min(max(scrubPauseFactor*time.Since(passBegan), disk.LeastScrubPause), disk.LongestScrubPause)
	case idle:
		return scrubIdleFactor * time.Since(began)
	default:
		return pace.TimeFor(float64(bytes), scrubBytesPerSecond)
	}
}
