// Package store keeps a node's durable state in its data folder.
//
// There is no separate write-ahead log. Each of the core's writes is one record in a
// journal of segment files, written once and never moved. A vote waits only for that.
// A background task then files what the journal holds into tables addressed by height,
// and saves a catalog, so that a start replays only the last moments.
// docs/storage.md gives the formats.
//
//	write.go, journal.go              the path of a write
//	catalog.go, file.go, table.go     what the records add up to, and filing that
//	open.go, replay.go                starting, and judging what a crash or rot has left
//	read.go, recent.go, evidence.go   reading blocks and evidence
//	fill.go, retain.go, scrub.go      adding old blocks, dropping them, and finding damage
package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/internal/storage/disk/vfs"
	"example.com/kestrel/internal/storage/shelf"
	"example.com/kestrel/ledger"
)

// The names in a data folder.
const (
	catalogFile  = "catalog"
	snapshotFile = "snapshot"
	scratchFile  = "scratch"
	indexDir     = "index"
	evidenceDir  = "evidence"
)

// A Range is consecutive heights, and Ranges a set of heights.
type (
	Range  = disk.Range
	Ranges = disk.Ranges
)

// ErrForeign reports a file of another log, or in a format that this program does not know.
var ErrForeign = disk.ErrForeign

// ErrMissing reports a block that is not committed yet, or not on this disk.
var ErrMissing = errors.New("the block is not on this disk")

var errClosed = errors.New("the store is closed")

// Options says how to open a store. Only Log is required.
type Options struct {
	Log          ledger.Hash
	Logger       *slog.Logger
	SegmentBytes int    // the size past which a journal moves on to a new file
	FS           vfs.FS // nil for the machine's
}

// A Store is an open data folder. It is safe for concurrent use.
type Store struct {
	folder    disk.Folder
	index     table[place, *place]
	proposals table[ledger.Proposal, *ledger.Proposal]
	shelf     *shelf.Shelf
	logger    *slog.Logger
	pool      *disk.Pool
	lock      io.Closer

	// mu is never held across I/O, so that Write never blocks.
	mu sync.Mutex
	contents
	changed  bool // since the catalog was saved
	queue    group
	recent   recent
	snapshot *state.Snapshot // the newest whose checkpoint is durable
	start    ledger.Height   // where the next start would begin, by what is on disk
	failure  error

	backlog       atomic.Int64
	unhurried     atomic.Bool
	reading       chan struct{} // one token for each read of a segment
	queued, hurry chan struct{}
	spare         chan *disk.SegmentFile

	// filing orders all that changes files outside the live journal and the snapshot.
	filing     sync.Mutex
	saved      *catalog
	fill       journal
	fillNumber uint64
	unscrubbed []ledger.Link // the charters that this pass has yet to read

	snapshotting  sync.Mutex
	savedSnapshot *state.Snapshot

	failed  chan error
	closing chan struct{}
	tasks   sync.WaitGroup
	close   func() error
}

func newStore(dir string, o Options) *Store {
	if o.FS == nil {
		o.FS = vfs.OS{}
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	f := disk.Folder{FS: o.FS, Dir: dir, Log: o.Log}
	s := &Store{
		folder:    f,
		index:     table[place, *place]{f, indexDir, "places"},
		proposals: table[ledger.Proposal, *ledger.Proposal]{f, evidenceDir, "proposals"},
		logger:    o.Logger,
		pool:      disk.NewPool(f, o.SegmentBytes),
		contents:  contents{unfiled: newUnfiled()},
		reading:   make(chan struct{}, maxReadsAtOnce),
		queued:    make(chan struct{}, 1),
		hurry:     make(chan struct{}, 1),
		spare:     make(chan *disk.SegmentFile),
		failed:    make(chan error, 1),
		closing:   make(chan struct{}),
	}
	s.close = sync.OnceValue(s.shutDown)
	return s
}

// Failed yields the first write or sync that failed. From then on nothing is
// reported as synced, and the store must be closed and opened again.
func (s *Store) Failed() <-chan error { return s.failed }

// fail stops the store if err is not nil, and returns err.
func (s *Store) fail(err error) error {
	if err == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.failure = fmt.Errorf("the disk under %s has failed or is full; free space or replace it: %w", s.folder.Dir, err)
		s.failed <- s.failure
	}
	return err
}

func (s *Store) err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure
}

// Close syncs what has been written, and unlocks the folder.
func (s *Store) Close() error { return s.close() }

func (s *Store) shutDown() error {
	close(s.closing)
	s.tasks.Wait()
	s.filing.Lock()
	defer s.filing.Unlock()
	var err error
	if s.err() == nil {
		err = errors.Join(s.file(), s.saveSnapshot())
	}
	s.fill.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failure = errClosed
	return errors.Join(err, s.lock.Close())
}
