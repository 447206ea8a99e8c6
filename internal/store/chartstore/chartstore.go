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
//
// Blocks with no chosen entry have their headers here too. Those link the rest to the log once nodes have dropped their evidence.
package chartstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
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

// Folder is where in a data folder the store is. It may be deleted while the node is off.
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

// coverageKey sorts after every record, so that a file of new records overlaps no file of old ones.
var coverageKey = []byte{0xff}

// A Coverage says which chain the store is of, and how far it has been filled. It is written together with the records.
type Coverage struct {
	Log   ledger.Hash
	Tip   ledger.Header // every block in the store is this one, or an ancestor of it
	Floor ledger.Height // no lower block is kept
	Whole disk.Ranges   // the blocks that need no more filling; no answer rests on this
}

func (v *Coverage) Code(c *ledger.Codec) {
	v.Log.Code(c)
	v.Tip.Code(c)
	ledger.Uint64(c, &v.Floor)
	v.Whole.Code(c)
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
	coverage  atomic.Pointer[Coverage]
	unflushed atomic.Int64 // bytes put since the last call of Flush
}

// Open makes the store if there is none. A new store's coverage is zero.
func Open(fs vfs.FS, dir string) (*Store, error) {
	options := &pebble.Options{
		CacheSize: cacheBytes, MemTableSize: memTableBytes, MemTableStopWritesThreshold: unflushedTables, MaxOpenFiles: maxOpenFiles,
		L0CompactionThreshold: 4, L0StopWritesThreshold: 24,
	}
	options.TargetFileSizes[0] = fileBytes
	options.Levels[0].BlockSize = blockBytes
	db, err := derived.Open(fs, dir, options)
	if err != nil {
		return nil, err
	}
	c := new(Coverage)
	value, closer, err := db.Get(coverageKey)
	if err == nil {
		err = cmp.Or(ledger.Unmarshal(bytes.Clone(value), c), closer.Close())
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		_ = db.Close()
		return nil, err
	}
	s := &Store{db: db}
	s.coverage.Store(c)
	return s, nil
}

// Failed ends, with its cause, at the first error or damage. The store should then be closed and deleted.
func (s *Store) Failed() context.Context { return s.db.Failed }

// Close saves what it can.
func (s *Store) Close() {
	select {
	case <-s.Flush():
	case <-s.db.Failed.Done():
	case <-time.After(closeTimeout):
	}
	_ = s.db.Close() // whatever is wrong, the next open finds it
}

// Flush starts to make every write so far durable. The channel is closed once they are, and is nil if the store has failed.
func (s *Store) Flush() <-chan struct{} {
	if s.db.Failed.Err() != nil {
		return nil
	}
	s.unflushed.Store(0)
	flushed, err := s.db.AsyncFlush()
	_ = s.check(err) // the channel is then nil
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

// write makes one batch, with the change to the coverage that goes with it.
func (s *Store) write(change func(*Coverage, *pebble.Batch) error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.check(nil); err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	c := *s.Coverage()
	c.Whole = slices.Clone(c.Whole)
	err := change(&c, batch)
	c.Whole = c.Whole.Without(disk.Range{Low: 0, High: max(c.Floor, 1) - 1})
	if err = cmp.Or(err, batch.Set(coverageKey, ledger.Marshal(&c), nil)); err == nil {
		s.unflushed.Add(int64(batch.Len()))
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		s.coverage.Store(&c)
	}
	return s.check(err)
}

// Put adds blocks that the tip descends from, and notes that some heights are whole. An entry may be put twice.
func (s *Store) Put(blocks []Block, whole disk.Range) error {
	return s.write(func(c *Coverage, batch *pebble.Batch) error {
		w := recordWriter{batch: batch}
		for i := range blocks {
			if blocks[i].Header.Height >= c.Floor {
				w.addBlock(&blocks[i])
			}
		}
		c.Whole = c.Whole.With(whole)
		return w.err
	})
}

// Attach names a new tip, which must descend from every block up to the kept height. The blocks above that height are dropped.
func (s *Store) Attach(log ledger.Hash, tip *ledger.Header, kept ledger.Height) error {
	return s.write(func(c *Coverage, batch *pebble.Batch) error {
		cuts := kept < c.Tip.Height
		c.Log, c.Tip = log, *tip
		if !cuts {
			return nil
		}
		c.Floor = min(c.Floor, tip.Height+1)
		c.Whole = c.Whole.Without(disk.Range{Low: kept + 1, High: Top})
		return batch.DeleteRange(keyOf(kept+1, 0, headerRecord), coverageKey, nil)
	})
}

// DropBelow raises the floor, and frees the files below it.
func (s *Store) DropBelow(floor ledger.Height) error {
	if floor <= s.Coverage().Floor {
		return nil
	}
	err := s.write(func(c *Coverage, _ *pebble.Batch) error {
		c.Floor = max(c.Floor, floor)
		return nil
	})
	if err != nil {
		return err
	}
	defer s.Flush() // no file goes until what was written before it is on the disk
	return s.check(s.db.Excise(context.Background(), pebble.KeyRange{Start: keyOf(0, 0, headerRecord), End: keyOf(floor, 0, headerRecord)}))
}

// FloorToFree returns the lowest floor that would free so many bytes, or else the height above the tip.
func (s *Store) FloorToFree(bytes int64) ledger.Height {
	c := s.Coverage()
	return search(c.Floor, c.Tip.Height+1, func(h ledger.Height) bool {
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
	search(c.Floor, c.Tip.Height+1, fails)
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
)

const keyBytes = 17

func keyOf(height ledger.Height, position ledger.Position, kind recordKind) []byte {
	key := binary.BigEndian.AppendUint64(make([]byte, 0, keyBytes), uint64(height))
	return append(binary.BigEndian.AppendUint64(key, uint64(position)), byte(kind))
}
