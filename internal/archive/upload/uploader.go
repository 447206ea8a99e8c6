package upload

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/ledger"
)

const (
	busyTick = 20 * time.Millisecond  // while there is work: short beside one upload
	idleTick = 100 * time.Millisecond // while there is none: short beside the time that a segment stays open
	// bystanderTick is how often a node that takes no part looks for a change of its role.
	bystanderTick = 500 * time.Millisecond
	// retryAfter is the rest before a failed task is tried again.
	retryAfter = time.Second
	// stopGrace is how long a node that is told to stop waits for the segments that it has begun to store.
	stopGrace = 3 * time.Second
)

// An Uploader is one node's part in uploading to one store.
type Uploader struct {
	*shared
	name   string
	store  *archive.Archive
	reader *archive.Reader

	wake     await.Signal
	tasks    sync.WaitGroup
	atEase   atomic.Bool
	progress atomic.Pointer[Progress]

	stopping func() bool   // run's context has ended
	grace    time.Duration // stopGrace, except in tests

	mu        sync.Mutex
	archivers *custody.Archivers // nil while this node takes no part
	workers   []ledger.Key       // those of them who are given turns
	start     start
	cut       cutter
	claims
	work
}

func newUploader(s *shared, name string, store *archive.Archive) *Uploader {
	u := &Uploader{shared: s, name: name, store: store, wake: await.NewSignal(), stopping: func() bool { return false }, grace: stopGrace}
	u.reader = archive.NewReader(store, s.config.Lineage.Branch())
	u.reader.Accept = u.checkBranch
	u.reader.NeedsEvidence = true
	u.progress.Store(new(Progress))
	u.forget()
	return u
}

func (u *Uploader) run(ctx context.Context) {
	u.stopping = func() bool { return ctx.Err() != nil }
	for ctx.Err() == nil {
		select {
		case <-time.After(u.tick(ctx, u.config.View(u.name), time.Now())):
		case <-u.wake:
		case <-ctx.Done():
		}
	}
	u.tasks.Wait()
}

// Wake has every store's uploader take a new view at once.
func (all *Uploads) Wake() {
	for _, u := range all.stores {
		u.wake.Raise()
	}
}

// tick decides all that there is to decide about the segments that the store lacks, and returns the rest until the next. It does no slow I/O.
func (u *Uploader) tick(ctx context.Context, view View, now time.Time) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	if view.Archivers == nil || !view.Archivers.Has(u.self) {
		u.standAside()
		return bystanderTick
	}
	if u.archivers != view.Archivers {
		u.archivers, u.workers = view.Archivers, view.Archivers.Order(0)
		for _, c := range u.table {
			u.recount(c, now)
		}
	}
	if view.Marker != u.marker {
		u.forget()
		u.marker = view.Marker
		u.busySince = now
	}
	from := u.start.advance(view, now)
	u.cut.advance(from, view.Committed.Height, u.sizes.of, now)
	if !u.busy {
		u.busySince = now
	}
	u.busy = u.cut.waiting()

	progress := &Progress{Marker: u.marker, Lag: u.cut.lag(&view.Committed, now)}
	u.reviewEase(progress.Lag, now)
	attested := u.review(&view.Committed, from)
	covered := attested.Union(view.Settled)
	if u.marker != (ledger.Hash{}) {
		u.assign(ctx, from, covered, now)
	}
	// A node that still fails would have failed again by now, unless it is given no work.
	if !u.busy || u.uploads+u.checks == 0 && now.Sub(u.backoffUntil) > forgiveAfter {
		u.failure = nil
	}
	progress.Attested, progress.Failure = attested.Minus(view.Settled), u.failure
	u.publish(progress)
	if !u.busy {
		return idleTick
	}
	if run, ok := covered.Around(from); ok {
		from = run.High + 1
	}
	u.tell(from, now)
	return busyTick
}

// standAside ends this node's part. The lock is held.
func (u *Uploader) standAside() {
	if u.archivers != nil {
		u.forget()
		u.archivers, u.marker, u.busy, u.failure = nil, ledger.Hash{}, false, nil
		u.start, u.cut = start{}, cutter{}
		u.publish(new(Progress))
	}
}

func (u *Uploader) publish(now *Progress) {
	if before := u.progress.Swap(now); before.Marker != now.Marker || !slices.Equal(before.Attested, now.Attested) {
		u.config.Changed()
	}
}
