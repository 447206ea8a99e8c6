package consumer

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// maxBacklogBytes bounds all of an instance's backlogs. Beyond it the reader waits.
const maxBacklogBytes = 64 << 20

// A feed reads the log once for all of an instance's shards, and runs a worker for each.
// It notes the entries of the other shards too, since only work left undone shows that their holder has died.
type feed struct {
	log        log
	key        string // of the consumer's records
	filter     Filter
	filterHash string
	open       Opener
	inOrder    bool
	logger     *slog.Logger
	lease      leaseClock
	attention  await.Signal // the instance may have a record to read or to write
	room       await.Signal // a backlog has shrunk
	running    sync.WaitGroup
	backfill   *semaphore.Weighted // is held by the worker that reads inherited entries for all

	mu          sync.Mutex
	workers     []*worker // by shard; nil for another instance's
	stopping    bool      // it starts no worker
	handedAt    map[handing]time.Time
	offerings   map[int]offering // by shard
	bytes       int              // of their backlogs
	delivered   uint64
	record      record          // in force
	end         ledger.Position // of the log, when that record was last looked for
	readTo      ledger.Position
	sightings   []sighting
	skippedTo   ledger.Position                 // no entry from here on has been skipped
	links       map[ledger.Position]client.Link // by their first entries, of those that a shard may still need
	waitingKeys map[ledger.Position]string      // of entries that wait at other instances, before a link
	endRead     context.CancelFunc              // makes the reader begin again at readTo

	// The position after the last entry of each kind that has been read.
	afterChosen             []ledger.Position // by shard
	afterOrder, afterRecord ledger.Position   // any entry but a record; one of this consumer's records
}

func newFeed(l log, config *Config, open Opener, end ledger.Position) *feed {
	return &feed{
		log: l, key: recordKey(l.Hospital(), config.Name), filter: config.Filter, filterHash: config.Filter.hash(), open: open, logger: config.Logger,
		lease: leaseClock{renewed: make(chan struct{})}, attention: await.NewSignal(), room: await.NewSignal(), backfill: semaphore.NewWeighted(1),
		workers: make([]*worker, config.Shards), afterChosen: make([]ledger.Position, config.Shards),
		inOrder: config.InOrder, readTo: end, endRead: func() {}, handedAt: map[handing]time.Time{}, offerings: map[int]offering{},
		links: map[ledger.Position]client.Link{}, waitingKeys: map[ledger.Position]string{},
	}
}

// follow reads until the log fails or ctx ends.
func (f *feed) follow(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := f.read(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// read returns nil when it is interrupted.
func (f *feed) read(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f.mu.Lock()
	f.endRead = cancel
	from := f.readTo
	f.mu.Unlock()
	passed := func(at client.Landmark) { f.passOver(ctx, at.Next) }
	for e, err := range f.log.ReadWithProgress(ctx, client.Query{From: from, Follow: true}, passed) {
		if ctx.Err() != nil {
			break
		} else if err != nil {
			return f.outlast(ctx, err)
		}
		chosen := !IsRecord(&e) && f.filter.chooses(&e)
		if chosen {
			e.Payload = bytes.Clone(e.Payload) // or it would keep its whole page in memory
		}
		if chosen && isHalf(e) {
			if _, err := f.linkOf(ctx, &e); err != nil {
				return f.outlast(ctx, err)
			}
		}
		for ctx.Err() == nil && !f.take(ctx, &e, chosen) {
			select {
			case <-f.room:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// outlast returns nil if a new read can go on after an error.
func (f *feed) outlast(ctx context.Context, err error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	gone, isGone := errors.AsType[*client.GoneError](err)
	switch interrupted := ctx.Err() != nil; {
	case interrupted:
		return nil
	case isGone && gone.Next() > f.readTo:
		return f.passGone(gone)
	}
	return err
}

// passOver moves past entries that a scoped key is not given.
func (f *feed) passOver(ctx context.Context, next ledger.Position) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() == nil {
		f.readTo = next
	}
}

// take reports false if there is no room for the entry, or the read that brought it has been interrupted.
func (f *feed) take(ctx context.Context, e *client.Entry, chosen bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() != nil {
		return false
	}
	after := e.Position + 1
	if chosen {
		shard := shardOf(e.Key, len(f.workers))
		if w := f.workers[shard]; w != nil {
			if f.bytes >= maxBacklogBytes && w.bytes > 0 && e.Position >= w.addedTo {
				return false
			}
			f.give(w, e)
		}
		f.afterChosen[shard] = max(f.afterChosen[shard], after)
	}
	f.readTo = after
	switch {
	case !IsRecord(e):
		f.afterOrder = max(f.afterOrder, after)
	case e.Key == f.key && e.Origin == f.log.Hospital():
		f.afterRecord = max(f.afterRecord, after)
		f.attention.Raise()
	}
	return true
}

func (f *feed) give(w *worker, e *client.Entry) {
	before := w.bytes
	w.add(e)
	f.bytes += w.bytes - before
	w.wake.Raise()
}

// hold starts and ends workers, so that they are those that the record gives to the instance.
func (f *feed) hold(ctx context.Context, r *record, id string, asOf ledger.Mark) (gainedAny bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.record = *r
	f.end = asOf.Position
	var gained, lost []int
	for i, s := range r.Shards {
		if w := f.workers[i]; w != nil && !w.holds(s) {
			w.abort()
			f.workers[i] = nil
			f.bytes -= w.bytes
			f.room.Raise()
			lost = append(lost, i)
		}
		if s.Holder == id && f.workers[i] == nil && !f.stopping {
			f.rewind(s.Next)
			f.workers[i] = f.startWorker(ctx, Lease{Shard: i, Shards: len(r.Shards), Fence: s.Fence, Era: asOf.Era, From: r.From, First: s.Fence == 1, clock: &f.lease}, s)
			gained = append(gained, i)
		}
	}
	f.skipDelivered()
	f.forgetLinks()
	if len(gained)+len(lost) > 0 {
		f.logger.Info("shards have changed hands", "gained", gained, "lost", lost)
	}
	return len(gained) > 0
}

func (f *feed) rewind(to ledger.Position) {
	if to >= f.readTo {
		return
	}
	for _, w := range f.workers {
		if w != nil && !w.stranded {
			w.addedTo = max(w.addedTo, f.readTo)
		}
	}
	f.readTo = to
	f.endRead()
}

// drain sees that so many workers are stopping, each after the delivery that it has begun.
func (f *feed) drain(count int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var others []*worker
	for _, w := range f.workers {
		switch {
		case w == nil:
		case w.working.Err() != nil:
			count--
		default:
			others = append(others, w)
		}
	}
	for _, w := range others[:max(0, min(count, len(others)))] {
		w.drain()
	}
}

// stop returns when every worker has, each after the delivery that it has begun.
func (f *feed) stop() {
	f.mu.Lock()
	f.stopping = true
	for _, w := range f.workers {
		if w != nil {
			w.drain()
			defer time.AfterFunc(finishWithin, w.abort).Stop()
		}
	}
	f.mu.Unlock()
	f.running.Wait()
}

// progress compares a feed with a record.
type progress struct {
	released bool // a worker has stopped
	pressing bool // entries are to be delivered or saved as delivered, or a saved place is far behind
	passed   bool // entries other than records have been passed over
	busy     bool // it has a backlog, or may find one
}

// report puts the workers' places in a record, and frees the shards of those that have stopped. The last record is at the given position.
func (f *feed) report(r *record, lastRecord ledger.Position) (p progress) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r.From = max(r.From, f.skippedTo)
	for i, w := range f.workers {
		if w == nil || !w.holds(r.Shards[i]) {
			continue
		}
		saved := r.Shards[i].Next
		r.Shards[i] = w.place(f.readTo)
		p.pressing = p.pressing || w.bytes > 0 || f.afterChosen[i] > saved || f.readTo >= saved+saveEveryEntries
		p.passed = p.passed || f.afterOrder > saved
		p.busy = p.busy || w.bytes > 0 || f.readTo < lastRecord
		w.reportedStopped = w.stopped
		if w.stopped && !f.stopping {
			r.Shards[i].Holder = ""
			p.released = true
			if heir := r.shortestBut(func(id string) bool { return id == w.inherited.Holder }); w.sick && heir != nil {
				r.give(&r.Shards[i], heir)
			}
		}
	}
	return p
}

// A handing is not repeated within shareAfter, since an heir that gives the shard back sooner is stopping too.
type handing struct {
	shard int
	heir  string
}

// handOver has a stopping instance give away the shards that it is done with, so that none waits for another's slow delivery.
func (f *feed) handOver(r *record, id string) (changed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, w := range f.workers {
		if !f.stopping || r.Shards[i].Holder != id || w != nil && !w.reportedStopped {
			continue
		}
		tried := func(other string) bool { return other == id || time.Since(f.handedAt[handing{i, other}]) < shareAfter }
		if heir := r.shortestBut(tried); heir != nil {
			r.give(&r.Shards[i], heir)
			f.handedAt[handing{i, heir.ID}] = time.Now()
			changed = true
		}
	}
	return changed
}

func (f *feed) noteSkipped(before ledger.Position) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.skippedTo = max(f.skippedTo, before)
}

func (f *feed) hasRecordFrom(position ledger.Position) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.afterRecord > position
}
