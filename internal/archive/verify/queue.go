package verify

import (
	"context"
	"slices"
	"sync"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

// maxDownloads bounds the segments of one store and one class that are in memory, to be read back.
const maxDownloads = 16

// A queue has one store's read-backs. Requests for one segment share a download.
//
// Invariant: a request gets only the outcome of a download that began after the log had reached the request's height.
// So a reading is never older than its date. Nor does a request wait behind a download of a less urgent class.
type queue struct {
	mu        sync.Mutex
	downloads []*download
	slots     [archive.Upload + 1]chan struct{}
}

// A download is one reading of a whole segment.
type download struct {
	name  archive.Name
	class archive.Class
	done  chan struct{}
	sound bool // it is set before done is closed

	// The queue's lock guards these.
	begun bool
	after ledger.Height // the log had reached this before it began
}

// do has a segment read, by read or by another request. height returns that of the log.
func (q *queue) do(ctx context.Context, n archive.Name, since ledger.Height, height func() ledger.Height, read func() error) error {
	d, own := q.join(n, archive.ClassOf(ctx), since)
	if !own {
		select {
		case <-d.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if d.sound {
			return nil
		}
		return q.do(ctx, n, since, height, read) // the other request may merely have been cancelled
	}
	defer q.end(d)
	select {
	case q.slots[d.class] <- struct{}{}:
		defer func() { <-q.slots[d.class] }()
	case <-ctx.Done():
		return ctx.Err()
	}
	q.mu.Lock()
	d.begun, d.after = true, height()
	q.mu.Unlock()
	err := read()
	d.sound = err == nil
	return err
}

// join returns a download that will do for a request, or else a new one that is the caller's own to make.
func (q *queue) join(n archive.Name, class archive.Class, since ledger.Height) (_ *download, own bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, d := range q.downloads {
		if d.name == n && d.class >= class && (!d.begun || d.after >= since) {
			return d, false
		}
	}
	if q.slots[class] == nil {
		q.slots[class] = make(chan struct{}, maxDownloads)
	}
	d := &download{name: n, class: class, done: make(chan struct{})}
	q.downloads = append(q.downloads, d)
	return d, true
}

func (q *queue) end(d *download) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.downloads = slices.DeleteFunc(q.downloads, func(other *download) bool { return other == d })
	close(d.done)
}
