// Package packstore keeps the bodies of packs on a node's disk. A body is written once,
// when it arrives, which is usually before a block lists its pack.
//
// The store claims a body (Has, Whole) only while the body is synced and not known to be
// damaged. It lets go of a body only when told to drop heights above the block that listed
// the pack or, if it never saw that block, above the pack's last height.
//
// Memory does not grow with the number of packs. Each segment has an index file, and a
// pack's last height says which few segments can hold the pack. docs/design/storage.md gives the formats.
//
//	write.go            the path of a Put, and its two journals
//	index.go, read.go   finding and reading bodies
//	catalog.go          what is saved so that a start is quick, and the start
//	retain.go           which blocks are whole here, and dropping segments
//	scrub.go            finding damage
package packstore

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/priority"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Dir is the store's folder within a node's data folder.
const Dir = "packs"

// ErrMissing reports a body that is not on this disk.
var ErrMissing = errors.New("the pack's body is not on this disk")

// Options says how to open a store.
type Options = disk.Options

// A Store is safe for concurrent use.
type Store struct {
	folder  disk.Folder
	pool    *disk.Pool
	logger  *slog.Logger
	bulk    *priority.Bulk
	writers [disk.Journals]*writer

	readOnly  bool
	syncGap   time.Duration
	afterSync atomic.Pointer[func()]

	// mu is never held across I/O, so that Put and Listed never block.
	mu       sync.Mutex
	segments []*segment
	buckets  map[bucket][]*segment
	indexed  []*segment              // those whose index is in memory
	current  [disk.Journals]*segment // being written
	numbers  [disk.Journals]uint64   // of the newest segment that has held a pack
	pending  map[ledger.Hash]*put
	recent   recent
	listings listings
	top      ledger.Height // the highest block that Listed has been given
	whole    disk.Ranges
	damaged  disk.Ranges
	losses   uint64 // counts the cuts in whole
	changed  bool   // since the catalog was saved

	filing   sync.Mutex // orders saving, dropping, checking and scrubbing
	scrubbed scrubCursor

	backlog [disk.Journals]atomic.Int64
	failure *disk.Failure
	closing chan struct{}
	tasks   sync.WaitGroup
	close   func() error
}

// Open opens the packs in a data folder, which the caller has locked by opening its block
// store. Damage does not stop it, but a segment that it must scan and cannot read does.
// A folder that it refuses with disk.ErrForeign is left untouched.
func Open(dataDir string, o Options) (*Store, error) {
	o = o.WithDefaults()
	f := disk.Folder{FS: o.FS, Dir: filepath.Join(dataDir, Dir), Log: o.Log}
	s := &Store{
		folder: f, pool: disk.NewPool(f, o.SegmentBytes), logger: o.Logger, bulk: o.Bulk, readOnly: o.ReadOnly,
		buckets: map[bucket][]*segment{}, pending: map[ledger.Hash]*put{},
		failure: disk.NewFailure(f.Dir), closing: make(chan struct{}),
	}
	s.syncGap = syncEvery
	if o.ShortTimers {
		s.syncGap = shortSyncEvery
	}
	s.close = sync.OnceValue(s.shutDown)
	err := s.load()
	if err == nil && !s.readOnly {
		err = s.pool.MakeBlanks(o.BlankBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("pack folder %s: %w", f.Dir, err)
	}
	if s.readOnly {
		return s, nil
	}
	for j := range disk.Journals {
		s.writers[j] = &writer{store: s, id: j, trigger: disk.NewTrigger()}
	}
	for _, w := range s.writers {
		s.tasks.Go(w.run)
	}
	s.tasks.Go(s.keepFiling)
	s.tasks.Go(func() { _ = s.failure.Note(s.pool.PrepareSpares(s.closing)) })
	return s, nil
}

// Failed yields the first write or sync that failed. From then on nothing more is
// reported as synced, and the store must be closed and opened again.
func (s *Store) Failed() <-chan error { return s.failure.Failed() }

// withFiles runs a change of files. If it fails, so does the store.
func (s *Store) withFiles(change func() error) error {
	s.filing.Lock()
	defer s.filing.Unlock()
	if err := s.failure.Err(); err != nil {
		return err
	}
	return s.failure.Note(change())
}

// Close syncs what has been put, and files it so that the next start scans nothing.
func (s *Store) Close() error { return s.close() }

func (s *Store) shutDown() (err error) {
	close(s.closing)
	s.tasks.Wait()
	s.filing.Lock()
	defer s.filing.Unlock()
	s.mu.Lock()
	s.current = [disk.Journals]*segment{}
	s.mu.Unlock()
	sound := s.failure.Err() == nil
	s.failure.Close()
	if sound && !s.readOnly {
		return s.file()
	}
	return nil
}
