package archiver

import (
	"context"
	"maps"
	"sync"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

// A segment comes due at all the replicas at about the same time. So the archiver that reads it back for all
// may be reading it for its own drop too. One download then serves both, and keeps its true date.

// lentFor is how long after its end a download serves the other purpose.
const lentFor = 3 * time.Second

type purpose int

const (
	forAll purpose = iota
	forOwnDrop
)

// A download is one reading of a whole segment.
type download struct {
	purpose purpose
	after   ledger.Height // the log had reached this before it began
	done    chan struct{}

	// These are set before done is closed, under the lock of the downloads.
	endedAt time.Time
	err     error
}

// downloads has those that are under way or have just ended, and that have served only one purpose.
type downloads struct {
	mu     sync.Mutex
	recent map[archive.Name]*download
}

// borrow returns the other purpose's download of a segment, if that began after the log had reached a height. It is lent once.
func (ds *downloads) borrow(n archive.Name, p purpose, since ledger.Height) *download {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	maps.DeleteFunc(ds.recent, func(_ archive.Name, d *download) bool { return !d.endedAt.IsZero() && time.Since(d.endedAt) > lentFor })
	d := ds.recent[n]
	if d == nil || d.purpose == p || d.after < since {
		return nil
	}
	delete(ds.recent, n)
	return d
}

func (ds *downloads) begin(n archive.Name, p purpose, after ledger.Height) *download {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if ds.recent == nil {
		ds.recent = map[archive.Name]*download{}
	}
	ds.recent[n] = &download{purpose: p, after: after, done: make(chan struct{})}
	return ds.recent[n]
}

func (ds *downloads) end(d *download, err error) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	d.endedAt, d.err = time.Now(), err
	close(d.done)
}

func (ds *downloads) forget() {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	clear(ds.recent)
}

// A step is the reading of a few segments side by side, for one purpose.
type step struct {
	purpose purpose
	since   ledger.Height // no earlier download will do

	mu sync.Mutex
	// These are the dates of its oldest download.
	after   ledger.Height
	endedAt time.Time // zero unless it has borrowed one
}

// verifyOrBorrow is verifyWhole, unless the other purpose has a download to lend.
func (k *Keeper) verifyOrBorrow(ctx context.Context, s *step, n archive.Name) error {
	if d := k.downloads.borrow(n, s.purpose, s.since); d != nil {
		select {
		case <-d.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if d.err == nil {
			s.note(d)
			return nil
		}
	}
	d := k.downloads.begin(n, s.purpose, k.config.Status().Committed.Height)
	err := k.verifyWhole(ctx, n)
	k.downloads.end(d, err)
	return err
}

func (s *step) note(borrowed *download) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.after = min(s.after, borrowed.after)
	if s.endedAt.IsZero() || borrowed.endedAt.Before(s.endedAt) {
		s.endedAt = borrowed.endedAt
	}
}
