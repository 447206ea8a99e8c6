package index

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/derived"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

const (
	// Rows are grouped by stretches of positions, of some 5 GB each. Retention drops a whole stretch, and
	// compaction never rewrites an old one. A lookup seeks in each.
	// The log commits to each as one [stretch.Stretch], or as several if a key is very busy.
	stretchBits = stretch.Bits

	// The buffer is saved at every flush, or once it has this many rows, which is a little over flushEvery of the peak.
	runRows = 1_250_000
	// It is also saved once one bucket has this many, since a lookup walks them all.
	chainRows = 8192
	// rowBytes is a little more than a row takes in a batch, as a rule.
	rowBytes = 21

	memTableBytes   = 4 << 20                  // a larger run goes straight to a file
	unflushedBytes  = 64 << 20                 // writes wait beyond this, which is over two runs
	cacheBytes      = 4*memTableBytes + 16<<20 // Pebble counts memtables against its cache
	blockBytes      = 32 << 10                 // a bucket has 80 KB in a full stretch
	indexBlockBytes = 4 << 10
	maxOpenFiles    = 256
	closeTimeout    = 2 * time.Second // for the last flush

	noEnd = ledger.Position(math.MaxUint64)
)

// coverageKey sorts before every row.
var coverageKey = []byte{0}

// A coverage says which entries a table has: every one that has a key, from From up to End.
type coverage struct {
	Log       ledger.Hash
	Era       uint64
	From, End ledger.Position
	Height    ledger.Height // of the block that ends at End
	Tip       ledger.Hash   // of that block
	Shelved   extent        // whole stretches within that range, whose rows are in the stores and not in the table
}

// An extent is the positions from one up to, but not, another. An empty one is zero.
type extent struct{ From, End ledger.Position }

func (e extent) isEmpty() bool { return e.From >= e.End }

func (e extent) within(from, end ledger.Position) extent {
	e = extent{max(e.From, from), min(e.End, end)}
	if e.isEmpty() {
		return extent{}
	}
	return e
}

func (v *coverage) Code(c *ledger.Codec) {
	v.Log.Code(c)
	ledger.Uint64(c, &v.Era)
	ledger.Uint64(c, &v.From)
	ledger.Uint64(c, &v.End)
	ledger.Uint64(c, &v.Height)
	v.Tip.Code(c)
	if !v.Shelved.isEmpty() || c.Decoding() && c.Left() > 0 { // never before protocol version 9, so an earlier release can read it
		ledger.Uint64(c, &v.Shelved.From)
		ledger.Uint64(c, &v.Shelved.End)
	}
}

// A table is the index's Pebble database, and a buffer of its latest rows. It has no write-ahead log: the Kestrel log is one.
// A power loss takes it back to its last flush, which ends between two writes.
type table struct {
	db          *pebble.DB
	fs          vfs.FS
	fileOptions sstable.WriterOptions // for files that the database is to take in
	failed      context.Context       // ends, with its cause, at the first error
	fail        context.CancelCauseFunc

	writing sync.Mutex // held for any change, so its holder may read what follows without mu
	saved   coverage   // of the database alone

	mu       sync.RWMutex // never held while the disk is used
	coverage coverage     // of the database and the buffer together
	buffer   buffer
	buffered ledger.Position // the database answers below this position, and the buffer from it on
}

func openTable(fs vfs.FS, dir string) (*table, error) {
	options := &pebble.Options{
		CacheSize: cacheBytes, MemTableSize: memTableBytes, MemTableStopWritesThreshold: unflushedBytes / memTableBytes, MaxOpenFiles: maxOpenFiles,
		L0CompactionThreshold: 8, L0StopWritesThreshold: 24, LBaseMaxBytes: 128 << 20,
	}
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].BlockSize = blockBytes // the other levels inherit both sizes
	options.Levels[0].IndexBlockSize = indexBlockBytes
	db, err := derived.Open(fs, dir, options)
	if err != nil {
		return nil, err
	}
	t := &table{db: db.DB, fs: fs, failed: db.Failed, fail: db.Fail}
	if err := t.load(); err != nil || t.failed.Err() != nil {
		_ = t.db.Close()
		return nil, cmp.Or(context.Cause(t.failed), err)
	}
	options.EnsureDefaults()
	t.fileOptions = options.MakeWriterOptions(0, t.db.TableFormat())
	return t, nil
}

// load reads the coverage. That of a new table is zero.
func (t *table) load() error {
	value, closer, err := t.db.Get(coverageKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	err = ledger.Unmarshal(value, &t.saved)
	t.coverage = t.saved
	t.buffered = t.saved.End
	return err
}

// claimPrefix begins the keys with which release 55d34d04 noted the copies that it had yet to check. They sort after every stretch.
const claimPrefix = 0xff

func (t *table) checkNoClaims() error {
	claims, err := t.db.NewIter(&pebble.IterOptions{LowerBound: []byte{claimPrefix}})
	if err != nil {
		return err
	} else if claims.First() {
		err = errors.New("an earlier release copied part of it, and had not checked that")
	}
	return cmp.Or(err, claims.Close())
}

// close saves what it can.
func (t *table) close() {
	if flushed, err := t.flush(); err == nil {
		select {
		case <-flushed:
		case <-t.failed.Done():
		case <-time.After(closeTimeout):
		}
	}
	_ = t.db.Close() // whatever is wrong, the next open finds it
}

// flush starts to make every write so far durable. The channel is closed once they are.
func (t *table) flush() (<-chan struct{}, error) {
	t.writing.Lock()
	defer t.writing.Unlock()
	if t.coverage != t.saved {
		if err := t.save(additions{}, t.coverage); err != nil {
			return nil, err
		}
	}
	if t.failed.Err() != nil {
		return nil, context.Cause(t.failed)
	}
	return t.db.AsyncFlush()
}

// write adds rows or digests, and replaces one coverage with another, all at once. It drops the stretches that From has left, or that are newly shelved.
// The rows are in order of position, and are all below the old coverage or all above it. No row may be written twice.
func (t *table) write(rows []row, old, c coverage, records ...digestRecord) error {
	t.writing.Lock()
	defer t.writing.Unlock()
	if t.failed.Err() != nil {
		return context.Cause(t.failed)
	}
	if c.From < old.From || len(records) > 0 {
		return t.save(additions{rows: rows, records: records}, c)
	}
	t.mu.Lock()
	t.buffer.add(rows)
	t.coverage = c // before any stretch is dropped
	t.mu.Unlock()
	if c.From != t.saved.From || c.Shelved != t.saved.Shelved || t.buffer.full() {
		return t.save(additions{}, c)
	}
	return nil
}

// save moves the buffer into the database, in one batch with some earlier rows, or digests, and the coverage.
func (t *table) save(more additions, c coverage) error {
	if t.failed.Err() != nil { // a write might now wait for ever for a flush
		return context.Cause(t.failed)
	}
	batch := t.db.NewBatchWithSize(rowBytes * (len(more.rows) + len(t.buffer.rows)))
	defer batch.Close()
	w := recordWriter{batch: batch, err: batch.Set(coverageKey, ledger.Marshal(&c), nil)}
	w.addRun(more.rows)
	w.addRun(t.buffer.rows)
	err := cmp.Or(w.err, addDigests(batch, more.records))
	if stretchOf(c.From) > stretchOf(t.saved.From) {
		err = cmp.Or(err, batch.DeleteRange(appendStretch(nil, 0), appendStretch(nil, stretchOf(c.From)), nil))
	}
	if shelved := c.Shelved.within(t.saved.Shelved.End, noEnd); !shelved.isEmpty() {
		err = cmp.Or(err, shelved.deleteIn(batch))
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		t.fail(err)
		return err
	}
	t.saved = c
	t.mu.Lock()
	defer t.mu.Unlock()
	t.coverage = c
	t.buffered = c.End
	t.buffer.reset()
	return nil
}

func (e extent) deleteIn(w pebble.Writer) error {
	return w.DeleteRange(appendStretch(nil, stretchOf(e.From)), appendStretch(nil, stretchOf(e.End)), pebble.NoSync)
}

// addShelved saves rows of a shelved stretch that is being made again. No lookup reads them.
func (t *table) addShelved(rows []row) error {
	t.writing.Lock()
	defer t.writing.Unlock()
	return t.save(additions{rows: rows}, t.coverage)
}

// dropShelved removes whatever addShelved has saved.
func (t *table) dropShelved() error {
	t.writing.Lock()
	defer t.writing.Unlock()
	if t.failed.Err() == nil && !t.saved.Shelved.isEmpty() {
		if err := t.saved.Shelved.deleteIn(t.db); err != nil {
			t.fail(err)
		}
	}
	return context.Cause(t.failed)
}

// find returns the key's first entries in a range, as far as the table covers it and it is not shelved, and the coverage, from one snapshot.
func (t *table) find(key pack.KeyHash, from, until ledger.Position, limit int) (hits []Hit, c coverage, err error) {
	t.mu.RLock()
	c = t.coverage
	from = max(from, c.From)
	latest := t.buffer.find(key, from, until, limit)
	until = min(until, t.buffered)
	records, err := t.db.NewIter(nil)
	t.mu.RUnlock()
	if err != nil {
		return nil, c, err
	}
	defer func() { err = cmp.Or(err, records.Close(), context.Cause(t.failed)) }()
	for ; from < until && len(hits) < limit; from = startOf(stretchOf(from) + 1) {
		if c.Shelved.From <= from && from < c.Shelved.End {
			from = c.Shelved.End - 1
			continue
		}
		before := len(hits)
		for _, l := range []layout{byBucket, byKey} {
			found, err := l.find(records, key, from, until, limit-before)
			if err != nil {
				return nil, c, err
			}
			hits = append(hits, found...)
		}
		slices.SortFunc(hits[before:], func(a, b Hit) int { return cmp.Compare(a.Position, b.Position) })
	}
	hits = append(hits, latest...)
	return hits[:min(len(hits), limit)], c, nil
}
