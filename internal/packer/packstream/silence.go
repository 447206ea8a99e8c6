package packstream

import (
	"time"

	"example.com/kestrel/internal/pace"
)

// A silence is how long a packer waits for an acceptor's next word. A starved acceptor speaks seldom,
// and hanging up on it costs it a handshake and every pack again. So the limit follows the silences that it has ended.
type silence struct {
	pace.Timeout
	longest time.Duration // since the limit was last eased
	easedAt time.Time
}

// newSilence takes how long the stream took to open.
func newSilence(opening time.Duration) silence {
	s := silence{Timeout: pace.NewTimeout(silentAfter, 8*silentAfter), easedAt: time.Now()}
	s.Allow(opening)
	return s
}

// ended notes the end of a wait that began at the given time.
func (s *silence) ended(began time.Time) {
	now := time.Now()
	s.longest = max(s.longest, now.Sub(began)*3/4) // so that heartbeats on time leave the limit at three of them
	s.Allow(s.longest)
	if now.Sub(s.easedAt) > s.Limit() {
		s.Succeeded(s.longest)
		s.longest, s.easedAt = 0, now
	}
}
