package budget

import (
	"sync"
	"time"

	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	// An honest key keeps under one part in steadyShare of its limit. A spare answers up to 20 heartbeats a second for each acceptor.
	steadyShare = 4
	// maxSaved is how long a key may save up that share for.
	maxSaved = 20 * time.Second
	// firstSaved is what a key has saved when it is first heard, for the frames that waited while it connected.
	firstSaved = 3 * time.Second
)

// Bunches tells a flood from frames that a slow network delivers in bunches. No silence need come before those: a lane may
// trickle as it reconnects, and the key's other lanes go on. So it goes by how many frames come over a longer time. It is safe for concurrent use.
type Bunches struct {
	perSecond float64 // at which a key's frames are read
	start     time.Time

	mu   sync.Mutex
	keys map[ledger.Key]pace.Bucket // only the root key can add to the keys that there are
}

// NewBunches returns the bunches of keys whose frames are charged, one each, to the given accounts.
func NewBunches(frames *Accounts) *Bunches {
	return &Bunches{perSecond: frames.perSecond, start: time.Now().Add(-maxSaved), keys: map[ledger.Key]pace.Bucket{}}
}

// Count records a key's frame. It reports whether the key has saved enough for that, and for the debt that it is in.
func (b *Bunches) Count(key ledger.Key, debt time.Duration) (honest bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Since(b.start)
	bucket, known := b.keys[key]
	saved := maxSaved
	if !known {
		saved = firstSaved
	}
	bucket.Charge(now, pace.TimeFor(steadyShare, b.perSecond), saved)
	bucket.Forgive(now, 0)
	b.keys[key] = bucket
	return bucket.PaidAt()+steadyShare*debt < now
}
