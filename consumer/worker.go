package consumer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// A worker delivers one shard, under one lease.
type worker struct {
	feed  *feed
	lease Lease
	sink  Sink // nil until it is needed, and after it has failed
	wake  await.Signal
	link  client.Link // that the entry in delivery is half of, if any

	working      context.Context    // ends when no more deliveries are to begin
	drain, abort context.CancelFunc // both end working, and abort ends the delivery in progress too

	// Guarded by the feed's lock.
	backlog
	failing bool // its sink has failed, and has taken nothing since
	stopped bool
	sick    bool // it stops so that another instance can try
	// reportedStopped says that it had stopped when its place was last reported, which is therefore final.
	reportedStopped bool
	afterGap        ledger.Position // no discarded entry from here on has been skipped
}

func (f *feed) startWorker(ctx context.Context, lease Lease, place Shard) *worker {
	w := &worker{feed: f, lease: lease, wake: await.NewSignal(), backlog: newBacklog(place)}
	ctx, w.abort = context.WithCancel(context.WithoutCancel(ctx))
	w.working, w.drain = context.WithCancel(ctx)
	w.lease.worker = w
	if w.blind {
		f.running.Go(w.inherit)
	}
	f.running.Go(func() {
		w.run(ctx)
		w.closeSink()
		f.mu.Lock()
		defer f.mu.Unlock()
		w.stopped = true
		f.attention.Raise()
	})
	return w
}

func (w *worker) holds(s Shard) bool {
	return s.Holder == w.inherited.Holder && s.Fence == w.lease.Fence
}

func (w *worker) run(ctx context.Context) {
	backoff := pace.NewBackoff(minBackoff, maxBackoff)
	var failingSince time.Time
	for {
		term, entries := w.awaitWork()
		if term == nil {
			return
		}
		began := time.Now()
		taken, err := w.deliver(ctx, term, entries)
		switch {
		case err == nil:
			w.noteDelivered(entries[:taken])
			backoff.Reset()
			if taken > 0 {
				failingSince = time.Time{}
			}
		case ctx.Err() != nil, errors.Is(err, errStopping):
			return
		case errors.Is(err, errBehindPartner):
			w.feed.mu.Lock()
			w.awaitPartner(entries[0].Key, began, time.Now())
			w.feed.mu.Unlock()
		case errors.Is(err, ErrRefused):
			w.feed.logger.Warn("an entry waits, with its key's later ones, and will be tried again", "id", ID(&entries[0]), "error", err)
			w.feed.mu.Lock()
			w.refused(entries[0].Key, began, time.Now())
			w.feed.mu.Unlock()
			failingSince = time.Time{}
		default:
			w.feed.logger.Warn("a shard waits, and will be tried again", "shard", w.lease.Shard, "id", ID(&entries[0]), "error", err)
			w.feed.mu.Lock()
			w.failing = true
			w.feed.mu.Unlock()
			w.closeSink()
			failingSince = cmp.Or(failingSince, began)
			w.giveUp(w.working, entries[0].Position, time.Since(failingSince))
			await.Sleep(w.working, backoff.Next())
		}
	}
}

// awaitWork returns entries and the lease's context, once it has both. It returns nil when the worker is to stop.
func (w *worker) awaitWork() (term context.Context, _ []client.Entry) {
	for w.working.Err() == nil {
		next := w.next
		if w.feed.inOrder {
			next = w.nextInOrder
		}
		w.feed.mu.Lock()
		entries, retryAt := next(time.Now())
		w.feed.mu.Unlock()
		var retry <-chan time.Time
		var ready <-chan struct{} = w.wake
		switch {
		case len(entries) > 0:
			term, ready = w.feed.lease.current()
			if term != nil && w.working.Err() == nil { // a shard is taken away before the lease is renewed
				return term, entries
			}
			w.feed.attention.Raise()
		case !retryAt.IsZero():
			retry = time.After(time.Until(retryAt))
		}
		select {
		case <-ready:
		case <-retry:
		case <-w.working.Done():
		}
	}
	return nil, nil
}

func (w *worker) deliver(ctx, term context.Context, entries []client.Entry) (int, error) {
	first := &entries[0]
	entries = w.feed.filter.beforeSkipped(entries)
	if len(entries) == 0 {
		w.feed.logger.Warn("an entry is skipped, as asked", "id", ID(first))
		w.feed.noteSkipped(first.Position + 1)
		return 1, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(term, func() { cancel(errLapsed) })()
	entries, err := w.admit(ctx, entries)
	if err != nil {
		return 0, err
	}
	w.leaveGap()
	if w.sink == nil {
		sink, err := w.feed.open(ctx, w.lease)
		if err == nil {
			w.sink, w.lease.First = sink, false
		}
		return 0, err // opening takes time, so the lease is checked again
	}
	taken, err := w.sink.Deliver(ctx, entries)
	if err == nil && (taken < 1 || taken > len(entries)) {
		err = fmt.Errorf("the sink says that it took %d of %d entries", taken, len(entries))
	}
	return taken, err
}

func (w *worker) noteDelivered(entries []client.Entry) {
	f := w.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	f.delivered += uint64(len(entries))
	if len(entries) > 0 && f.workers[w.lease.Shard] == w {
		w.failing = false
		before := w.bytes
		w.delivered(entries)
		f.bytes -= before - w.bytes
		f.room.Raise()
	}
}

func (w *worker) closeSink() {
	if w.sink != nil {
		w.sink.Close()
		w.sink = nil
	}
}
