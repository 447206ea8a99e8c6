package server

import (
	"fmt"
	"time"
)

const (
	// strainWindow is how long a stream is watched before each judgment.
	strainWindow = time.Second
	// A stream is shed only from this lag up to nearLag. Every replica's bodies come a second late at times,
	// and a stream that is further behind is catching up, which no node does faster for a move.
	leastShedLag, nearLag = 2 * time.Second, 10 * time.Second
)

var errSheds = fmt.Errorf("%w: this node cannot make the feed as fast as the log grows: take it from another", errBusy)

// A strain tells when a feed falls behind because of its source. The light node cannot tell that from a thin link of its own, and so waits ever longer to move.
type strain struct {
	began  time.Time
	lag    time.Duration // at began
	making time.Duration // of the time since; the rest went in waits for a root, or for the light node
}

// sheds takes a page: when it was ready, how long it took to make, and how far it is behind the newest root, in the log's time.
func (s *strain) sheds(now time.Time, making, lag time.Duration) bool {
	if s.began.IsZero() {
		*s = strain{began: now, lag: lag}
		return false
	}
	s.making += making
	watched := now.Sub(s.began)
	if watched < strainWindow {
		return false
	}
	sheds := s.making > watched*3/4 && lag > s.lag && leastShedLag < lag && lag < nearLag
	*s = strain{began: now, lag: lag}
	return sheds
}
