// Package chartstore keeps receipts of chosen entries, so that a node can give those entries with no outline, body or archive.
//
// The store does not say which entries a key has. The index does, and a reader names each block and position.
// So an entry that the store lacks costs a read elsewhere, and never makes a history look shorter.
// Records are in the order of the log, so writing them needs no merging, and the oldest go a whole file at a time:
//
//	key:   height (8 bytes), position (8), kind (1)
//	kind 0, at position 0:              the block's header
//	kind 1, at position 0:              a commit that begins with the block
//	kind 2, at a pack's first position: the pack's placement
//	kind 3, at an entry's position:     the entry's offset from that, its index in the pack, its path, and the entry
//	kind 4, at the highest position:    the coverage, as of when this was the highest block; only the last record of the store counts
//
// A coverage at one fixed key would be in every flush. Each file would then overlap the one before, and be written again.
// Blocks with no chosen entry have their headers here too. Those link the rest to the log once nodes have dropped their evidence.
package chartstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/store/derived"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Folder is where in a data folder the store is. It may be deleted while the node is off, unless that is a light node.
const Folder = "keys-charts"

const (
	// Top is above every height.
	Top = ledger.Height(math.MaxInt64)

	memTableBytes   = 4 << 20
	unflushedTables = 4
	cacheBytes      = unflushedTables*memTableBytes + 16<<20 // Pebble counts memtables against its cache
	blockBytes      = 4 << 10
	fileBytes       = 16 << 20
	maxOpenFiles    = 256
	closeTimeout    = 2 * time.Second // for the last flush
)

// A Coverage says which chain the store is of, and how far it has been filled. It is written together with the records.
type Coverage struct {
	Log   ledger.Hash
	Tip   ledger.Header // every block in the store is this one, or an ancestor of it
	Floor ledger.Height // no lower block is kept, but in a store that a feed fills: there it is the base of the run
	Shed  disk.Range    // blocks that have gone for want of room, and are worth reading again from anywhere
	Whole disk.Ranges   // the blocks that need no more filling; no answer rests on this

	// Complete has the blocks that have every owed entry, and can be read as pages. Each range ends with a commit. See feed.go.
	Complete disk.Ranges
}

func (v *Coverage) Code(c *ledger.Codec) {
	v.Log.Code(c)
	v.Tip.Code(c)
	ledger.Uint64(c, &v.Floor)
	ledger.Uint64(c, &v.Shed.Low)
	ledger.Uint64(c, &v.Shed.High)
	v.Whole.Code(c)
	v.Complete.Code(c)
}

// lose notes that the store no longer has some blocks.
func (v *Coverage) lose(blocks disk.Range) {
	v.Whole, v.Complete = v.Whole.Without(blocks), v.Complete.Without(blocks)
}

// A Block is a committed header, and the receipts of some of its entries, in order. Each receipt's commit begins with that header.
type Block struct {
	Header   ledger.Header
	Receipts []ledger.Receipt
}

// A Store is safe for concurrent use, until it is closed.
type Store struct {
	db        *derived.DB
	writing   sync.Mutex
	top       ledger.Height // of the saved coverage; no record is higher. Guarded by writing.
	coverage  atomic.Pointer[Coverage]
	unflushed atomic.Int64 // bytes put since the last call of Flush
	readOnly  bool
	asideFS   vfs.FS // nil unless cuts are set aside
	asideDir  string
}

// Open makes the store if there is none. A new store's coverage is zero.
func Open(fs vfs.FS, dir string) (*Store, error) { return openStore(fs, dir, false) }

func openStore(fs vfs.FS, dir string, readOnly bool) (*Store, error) {
	options := &pebble.Options{
		ReadOnly:  readOnly,
		CacheSize: cacheBytes, MemTableSize: memTableBytes, MemTableStopWritesThreshold: unflushedTables, MaxOpenFiles: maxOpenFiles,
		L0CompactionThreshold: 1, L0StopWritesThreshold: 24, // a file that leaves level 0 alone is moved, not written again
	}
	options.TargetFileSizes[0] = fileBytes
	options.Experimental.MultiLevelCompactionHeuristic = pebble.NoMultiLevel{}
	options.Levels[0].BlockSize = blockBytes
	db, err := derived.Open(fs, dir, options)
	if err != nil {
		return nil, err
	}
	s, c := &Store{db: db, readOnly: readOnly}, new(Coverage)
	if !s.read(func(r *reader) (err error) {
		s.top, err = r.lastCoverage(c)
		return err
	}) {
		_ = db.Close()
		return nil, s.cause(nil)
	}
	lowest := Top
	if first := s.First(); first != nil {
		lowest = first.Height
	}
	c.lose(disk.Range{High: max(lowest, 1) - 1}) // files may have gone before the coverage that says so was flushed
	s.coverage.Store(c)
	return s, nil
}

// Failed ends, with its cause, at the first error or damage. The store should then be closed and deleted.
func (s *Store) Failed() context.Context { return s.db.Failed }

// Close saves what it can.
func (s *Store) Close() {
	if s.readOnly {
		_ = s.db.Close() // nothing can be lost
		return
	}
	select {
	case <-s.Flush():
	case <-s.db.Failed.Done():
	case <-time.After(closeTimeout):
	}
	_ = s.db.Close() // whatever is wrong, the next open finds it
}

// Flush starts to make every write so far durable. The channel is closed once they are, and is nil if the store has failed.
func (s *Store) Flush() <-chan struct{} {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.save(s.Coverage(), s.db.NewBatch()) != nil {
		return nil
	}
	small := s.unflushed.Load() < memTableBytes
	flushed, err := s.db.AsyncFlush()
	if s.check(err) == nil && small { // the next file then overlaps this one, so a quiet store's files are joined
		_ = s.save(s.Coverage(), s.db.NewBatch()) // a failure ends the store
	}
	s.unflushed.Store(0)
	return flushed
}

// check ends the store at an error, and returns whatever has ended it.
func (s *Store) check(err error) error {
	if err != nil {
		s.db.Fail(err)
	}
	return context.Cause(s.db.Failed)
}

// Coverage is cheap. The result must not be changed.
func (s *Store) Coverage() *Coverage { return s.coverage.Load() }

// Bytes returns how much of the disk the store takes.
func (s *Store) Bytes() int64 { return int64(s.db.Metrics().DiskSpaceUsage()) } //nolint:gosec // the size of files

// Backlog returns at most how many bytes are on their way to the disk. It is cheap.
func (s *Store) Backlog() int64 { return min(s.unflushed.Load(), unflushedTables*memTableBytes) }

// edit returns a copy of the coverage, to be changed and saved. The caller holds the lock for writing.
func (s *Store) edit() *Coverage {
	c := *s.Coverage()
	c.Whole, c.Complete = slices.Clone(c.Whole), slices.Clone(c.Complete)
	return &c
}

// save commits and closes a batch, with the coverage that goes with it. The caller holds the lock for writing.
func (s *Store) save(c *Coverage, batch *pebble.Batch) error {
	defer batch.Close()
	if err := s.check(batch.Set(keyOf(s.top, math.MaxUint64, coverageRecord), ledger.Marshal(c), nil)); err != nil {
		return err
	}
	s.unflushed.Add(int64(batch.Len()))
	err := batch.Commit(pebble.NoSync)
	if err == nil {
		s.coverage.Store(c)
	}
	return s.check(err)
}

// Put adds blocks that the tip descends from, and notes that some heights are whole. An entry may be put twice.
func (s *Store) Put(blocks []Block, whole disk.Range) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	c, w := s.edit(), recordWriter{batch: s.db.NewBatch()}
	for i := range blocks {
		if height := blocks[i].Header.Height; height >= c.Floor {
			w.addBlock(&blocks[i])
			s.top = max(s.top, height)
		}
	}
	c.Whole = c.Whole.With(whole).Without(disk.Range{High: max(c.Floor, 1) - 1})
	_ = s.check(w.err) // save then refuses
	return s.save(c, w.batch)
}

// Attach names a new tip, which must descend from every block up to the kept height. The blocks above that height are dropped.
func (s *Store) Attach(log ledger.Hash, tip *ledger.Header, kept ledger.Height) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	c := s.edit()
	cuts := kept < c.Tip.Height
	c.Log, c.Tip = log, *tip
	if !cuts { // the saved tip still descends from every block, and the next batch saves this one
		s.coverage.Store(c)
		return s.check(nil)
	}
	c.Floor = min(c.Floor, tip.Height+1)
	c.Whole = c.Whole.Without(disk.Range{Low: kept + 1, High: Top})
	if broken, found := c.Complete.Around(kept + 1); found { // what is left of it may end in no commit
		c.Complete = c.Complete.Without(broken)
	}
	c.Complete = c.Complete.Without(disk.Range{Low: kept + 1, High: Top})
	c.Shed.High = min(c.Shed.High, kept)
	s.top = min(s.top, kept)
	batch := s.db.NewBatch()
	_ = s.check(batch.DeleteRange(keyOf(kept+1, 0, headerRecord), keyOf(Top, 0, headerRecord), nil)) // save then refuses
	return s.save(c, batch)
}

// DropBelow raises the floor, and frees the files below it.
func (s *Store) DropBelow(floor ledger.Height) error {
	if floor <= s.Coverage().Floor {
		return nil
	}
	return s.free(floor, func(c *Coverage) {
		c.Floor, c.Complete = max(c.Floor, floor), c.Complete.Without(disk.Range{High: floor})
	})
}

// Shed frees the files below a height. It leaves the floor, so those blocks may be put again.
func (s *Store) Shed(below ledger.Height) error {
	first := s.First()
	if first == nil || first.Height >= below {
		return s.cause(nil)
	}
	return s.free(below, func(c *Coverage) {
		if c.Shed.High == 0 || first.Height < c.Shed.Low {
			c.Shed.Low = first.Height
		}
		c.Shed.High = max(c.Shed.High, below-1)
	})
}

// free removes the blocks below a height, and saves a change to the coverage.
func (s *Store) free(below ledger.Height, change func(*Coverage)) error {
	defer s.Flush() // no file goes until what was written before it is on the disk
	s.writing.Lock()
	defer s.writing.Unlock()
	c := s.edit()
	change(c)
	c.lose(disk.Range{High: below - 1})
	s.top = max(s.top, below)
	if err := s.save(c, s.db.NewBatch()); err != nil {
		return err
	}
	return s.check(s.db.Excise(context.Background(), pebble.KeyRange{Start: keyOf(0, 0, headerRecord), End: keyOf(below, 0, headerRecord)}))
}

// FloorToFree returns the lowest floor that would free so many bytes, or else the height above the tip.
func (s *Store) FloorToFree(bytes int64) ledger.Height {
	c := s.Coverage()
	return search(0, c.Tip.Height+1, func(h ledger.Height) bool {
		below, err := s.db.EstimateDiskUsage(keyOf(0, 0, headerRecord), keyOf(h, 0, headerRecord))
		return s.check(err) != nil || int64(below) >= bytes //nolint:gosec // the size of files
	})
}

// Last returns the height of the highest block whose header passes a test, or 0. The blocks that pass must be the lowest.
func (s *Store) Last(passes func(*ledger.Header) (bool, error)) (last ledger.Height, err error) {
	c := s.Coverage()
	fails := func(h ledger.Height) bool {
		header := s.headerFrom(h)
		if header == nil || err != nil {
			return true
		}
		var passed bool
		if passed, err = passes(header); passed {
			last = max(last, header.Height)
		}
		return !passed
	}
	search(0, c.Tip.Height+1, fails)
	return last, s.cause(err)
}

func (s *Store) cause(err error) error { return cmp.Or(context.Cause(s.db.Failed), err) }

// search returns the lowest height from low that passes a test, or high if none below it does.
func search(low, high ledger.Height, passes func(ledger.Height) bool) ledger.Height {
	for low < high {
		if middle := low + (high-low)/2; passes(middle) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// A recordKind is the last byte of a key.
type recordKind byte

const (
	headerRecord recordKind = iota
	commitRecord
	placementRecord
	entryRecord
	coverageRecord
)

const keyBytes = 17

func keyOf(height ledger.Height, position ledger.Position, kind recordKind) []byte {
	key := binary.BigEndian.AppendUint64(make([]byte, 0, keyBytes), uint64(height))
	return append(binary.BigEndian.AppendUint64(key, uint64(position)), byte(kind))
}
