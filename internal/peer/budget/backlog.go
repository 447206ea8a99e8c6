package budget

import (
	"sync"
	"time"

	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	// honestFramesPerSecond is several times what a node without a seat sends to one that does not answer.
	honestFramesPerSecond = 100
	// What an honest key sends in less than minSilence fits in its burst.
	minSilence = 2 * time.Second
	// maxBacklogTime bounds how much later a key is named for having been silent before it flooded.
	maxBacklogTime = 30 * time.Second
)

// Backlogs tells a flood from frames that have waited to be read, because this node was paused or the network stalled.
// Such frames come all at once, after a time in which none came. It is safe for concurrent use.
type Backlogs struct {
	perSecond float64 // at which a key's frames are read

	mu   sync.Mutex
	keys map[ledger.Key]backlog // only the root key can add to the keys that there are
}

type backlog struct{ heardAt, readBy time.Time }

// NewBacklogs returns the backlogs of keys whose frames are charged, one each, to the given accounts.
func NewBacklogs(frames *Accounts) *Backlogs {
	return &Backlogs{perSecond: frames.perSecond, keys: map[ledger.Key]backlog{}}
}

// Heard records that a key's frame has been read.
func (b *Backlogs) Heard(key ledger.Key) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	k, known := b.keys[key]
	if silence := now.Sub(k.heardAt); known && silence > minSilence {
		reading := min(pace.TimeFor(silence.Seconds()*honestFramesPerSecond, b.perSecond), maxBacklogTime)
		if readBy := now.Add(reading); readBy.After(k.readBy) {
			k.readBy = readBy
		}
	}
	k.heardAt = now
	b.keys[key] = k
}

// Has reports whether this node may still be reading what a key sent, at an honest pace, while nothing was heard of it.
func (b *Backlogs) Has(key ledger.Key) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Now().Before(b.keys[key].readBy)
}
