package index

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/priority"
	"example.com/kestrel/ledger"
)

const (
	followEvery  = 200 * time.Millisecond // unless a lookup waits
	flushEvery   = 10 * time.Second       // bounds what a power loss undoes
	abandonAfter = time.Minute            // for a table that does not close

	leisureBlocks = 64 // about half a second of the peak

	spanBytes = 2 << 20 // of outlines, read at once
)

// askedFile marks an index that has been used, so that it is kept after a restart too.
const askedFile = "-asked"

var errOtherLog = errors.New("it is of another log or era, or too far behind")

// Run keeps the index, whenever it is wanted or has been asked, until ctx ends.
// It does not wait for ever for a table that is stuck, since the node can do without.
func (x *Index) Run(ctx context.Context) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		var tables sync.WaitGroup
		if x.digests != nil {
			tables.Go(func() { x.digests.run(ctx) })
			tables.Go(func() { x.watchForMessages(ctx) })
		}
		x.run(ctx)
		tables.Wait()
	}()
	<-ctx.Done()
	select {
	case <-ended:
	case <-time.After(abandonAfter):
		x.config.Logger.Error("the index does not close, and is left behind; lookups here may fail until the node is restarted")
	}
}

func (x *Index) run(ctx context.Context) {
	fs := x.config.fs
	dir := x.config.Dir
	_ = fs.RemoveAll(dir + stagingSuffix) // it only takes room
	if _, err := fs.Stat(dir + askedFile); err == nil {
		x.asked.Store(true)
	}
	for ctx.Err() == nil {
		if head, _ := x.config.Head(); head.Height == 0 || !x.needed() {
			x.rest(ctx, followEvery)
			continue
		}
		err := x.keep(ctx)
		if err == nil || ctx.Err() != nil {
			continue
		}
		x.problem.Store(&err)
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			x.config.Logger.Warn("building the index again", "why", err)
			_ = fs.RemoveAll(dir) // if it fails, so does the next open
		}
		await.Sleep(ctx, pace.SlowestRetry)
	}
}

func (x *Index) needed() bool {
	if x.keys != nil {
		return x.asked.Load() && x.keys.needed()
	}
	return x.asked.Load() || x.config.Wanted()
}

// additions are what some blocks add to a table.
type additions struct {
	rows    []row
	records []digestRecord
}

// A reader reads one or more blocks from a height, and appends what its table keeps of them.
type reader func(ctx context.Context, from ledger.Height, into *additions) ([]*ledger.Block, error)

// rest ends early for a lookup.
func (x *Index) rest(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(await.Aligned(d)):
	case <-x.hurry:
	case <-ctx.Done():
	}
}

// A feeder extends one open table, upward as blocks are committed and downward to the retention's start.
type feeder struct {
	*Index
	table *table

	writing  sync.Mutex
	coverage coverage
	gone     ledger.Position // the blocks before this position have been discarded
}

// keep opens the table and feeds it, until it fails or is no longer needed.
func (x *Index) keep(ctx context.Context) error {
	t, err := openTable(x.config.fs, x.config.Dir)
	if err != nil {
		return err
	}
	defer t.close()
	f := &feeder{Index: x, table: t}
	if err := f.begin(); err != nil {
		return err
	}
	x.use(t)
	defer x.use(nil)
	defer x.publish(coverage{}, 0)
	x.publish(f.coverage, f.lowest(f.coverage))

	ctx, cancel := context.WithCancel(ctx)
	defer context.AfterFunc(t.failed, cancel)()
	x.overdue.Store(false)
	defer time.AfterFunc(buildPatience, func() { x.overdue.Store(true) }).Stop()
	var backfill sync.WaitGroup
	backfill.Go(func() { f.backfill(ctx) })
	backfill.Go(func() { f.tendShelf(ctx) })
	f.follow(ctx)
	cancel()
	backfill.Wait()
	return context.Cause(t.failed)
}

func (x *Index) use(t *table) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.table = t
}

// begin reads the coverage. A new table starts at the head, since the latest entries are wanted most.
func (f *feeder) begin() (err error) {
	_, f.coverage, err = f.table.find(pack.KeyHash{}, 0, 0, 0)
	switch {
	case err != nil:
		return err
	case f.coverage.From == f.coverage.End:
		head, _ := f.config.Head()
		f.coverage = coverage{Log: f.config.LogID, Era: head.Round.Generation.Era(), From: head.End(), End: head.End(), Height: head.Height, Tip: head.Hash()}
		return f.table.write(nil, f.coverage, f.coverage)
	case f.coverage.Log != f.config.LogID:
		return errOtherLog
	}
	return f.table.checkNoClaims()
}

// lowest returns the first position that should be covered.
func (f *feeder) lowest(c coverage) ledger.Position { return max(f.gone, f.forgottenBelow(c)) }

// forgottenBelow returns the position below which retention lets rows go, though no store has them.
// A node that does not forget keeps every row that the log commits to, and one retention of the rows before those.
func (x *Index) forgottenBelow(c coverage) ledger.Position {
	if retain := ledger.Position(x.config.Retain); x.forgets() && retain > 0 {
		return c.End - min(c.End, retain)
	}
	from, _, begun := x.config.Commitment().Covered()
	if begun {
		return x.retainedFrom(min(from, c.End))
	} else if !c.Shelved.isEmpty() { // the node's state has yet to catch up with its index
		return c.From
	}
	return x.retainedFrom(c.End)
}

// forgets is true of the digests, which only spare reading.
func (x *Index) forgets() bool { return x.keys != nil || x.config.Forgets != nil && x.config.Forgets() }

// retainedFrom returns the start of the first whole stretch that retention wants, of a log that ends at a position.
func (x *Index) retainedFrom(end ledger.Position) ledger.Position {
	if retain := ledger.Position(x.config.Retain); retain > 0 && end > retain {
		return startOf(stretchOf(end - retain))
	}
	return 0
}

// write makes some additions, and the change to the coverage that they justify.
func (f *feeder) write(more additions, change func(*coverage)) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	c := f.coverage
	change(&c)
	// From stays exactly where the rows begin, so that a longer retention adds none of them twice.
	c.From = max(c.From, startOf(stretchOf(f.forgottenBelow(c))))
	c.Shelved = c.Shelved.within(c.From, c.End)
	rows := slices.DeleteFunc(more.rows, func(r row) bool { return r.Position < c.From })
	if err := f.table.write(rows, f.coverage, c, more.records...); err != nil {
		return err
	}
	f.coverage = c
	f.publish(c, f.lowest(c))
	return nil
}

func (f *feeder) follow(ctx context.Context) {
	var flushed coverage
	marked, flushedAt := false, time.Now()
	priority.Live.Loop(f.atLeisure, func() bool {
		if ctx.Err() != nil || !f.needed() {
			return false
		}
		if !marked && f.asked.Load() {
			file, err := f.config.fs.Create(f.config.Dir+askedFile, vfs.WriteCategoryUnspecified)
			marked = err == nil && file.Close() == nil
		}
		c := f.progress.Load().coverage
		if time.Since(flushedAt) > flushEvery && c != flushed {
			flushed = c
			flushedAt = time.Now()
			_, _ = f.table.flush() // a failure ends the table
		}
		switch head, moved := f.config.Head(); {
		case head.Round.Generation.Era() > c.Era: // a recovery may have given the same positions to other entries
			f.table.fail(errOtherLog)
			return false
		case head.Height == c.Height && head.Hash() != c.Tip:
			f.table.fail(errOtherLog)
			return false
		case head.Height <= c.Height:
			select {
			case <-moved:
			case <-time.After(flushEvery):
			case <-ctx.Done():
			}
		case f.note(ctx, f.extend(ctx, c)) && f.progress.Load().Height >= head.Height:
			f.rest(ctx, followEvery)
		}
		return true
	})
}

// atLeisure reports whether the index may wait for a processor: no lookup waits for it, and the next would find it close behind.
func (f *feeder) atLeisure() bool {
	if !f.config.Bulk.Lowered() || f.waiting.Load() > 0 {
		return false
	}
	head, _ := f.config.Head()
	return head.Height < f.progress.Load().Height+leisureBlocks
}

// note records how a step went, and waits after a failure.
func (f *feeder) note(ctx context.Context, err error) (ok bool) {
	f.problem.Store(&err)
	if err != nil {
		await.Sleep(ctx, pace.SlowestRetry)
	}
	return err == nil
}

// extend adds the blocks that follow the coverage.
func (f *feeder) extend(ctx context.Context, c coverage) error {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	var more additions
	blocks, err := f.read(ctx, c.Height+1, &more)
	if _, gone := errors.AsType[*history.GoneError](err); gone || err == nil && blocks[0].Parent != c.Tip {
		f.table.fail(errOtherLog)
		return errOtherLog
	} else if err != nil {
		return err
	}
	last := blocks[len(blocks)-1]
	return f.write(more, func(c *coverage) {
		c.End = last.End()
		c.Height = last.Height
		c.Tip = last.Hash()
	})
}
