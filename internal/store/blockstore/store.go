// Package blockstore keeps a node's durable state in its data folder.
//
// There is no separate write-ahead log. Each of the core's writes is one record in a
// journal of segment files, written once and never moved. A vote waits only for that.
// A background task then files what the journal holds into tables addressed by height,
// and saves a catalog, so that a start replays only the last moments.
// docs/design/storage.md gives the formats.
//
//	write.go, journal.go              the path of a write
//	catalog.go, file.go, table.go     what the records add up to, and filing that
//	snapshot.go                       the replicated state, as chunks
//	open.go, replay.go                starting, and judging what a crash or rot has left
//	read.go, recent.go, evidence.go   reading blocks and evidence
//	unread.go                         what the disk would not read, which is never taken for damage
//	salvage.go                        reading around damage, in a folder that may be the last
//	era.go                            handing over the pending blocks that a recovery gives up
//	linked.go                         which blocks below holes are known to be of the log
//	spacing.go                        how far apart certificates may be
//	fill.go, retain.go, scrub.go      adding old blocks, dropping them, and finding damage
//	dropevidence.go                   dropping the headers that the archive has sealed
package blockstore

import (
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The names in a data folder.
const (
	catalogFile  = "catalog"
	snapshotFile = "snapshot"
	chunksDir    = "chunks"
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

// Options says how to open a store.
type Options = disk.Options

// A Store is an open data folder. It is safe for concurrent use.
type Store struct {
	folder       disk.Folder
	index        table[place, *place]
	proposals    table[ledger.Proposal, *ledger.Proposal]
	charterStore *charterstore.Store
	logger       *slog.Logger
	pool         *disk.Pool
	lock         io.Closer
	readOnly     bool

	// mu is never held across I/O, so that Write never blocks.
	mu sync.Mutex
	contents
	changed  bool // since the catalog was saved
	queue    group
	recent   recent
	snapshot *state.Snapshot // the newest whose checkpoint is durable
	upcoming []state.Chunk   // likely to be in the next
	start    ledger.Height   // where the next start would begin, by what is on disk

	unreadHeld, unreadProven Ranges // see unread.go

	beforeEra func(era uint64, pending []*ledger.Block) error // see era.go

	rescan   func() (unfiled, error) // see salvage.go
	salvaged atomic.Bool

	backlog   atomic.Int64
	unhurried atomic.Bool
	trigger   disk.Trigger
	offered   await.Signal // there are chunks or a snapshot to save

	// filing orders all that changes files outside the live journal and the snapshot.
	filing      sync.Mutex
	saved       *catalog
	fill        journal
	unscrubbed  []ledger.Link // the charters that this pass has yet to read
	unreadPages map[page]bool // those whose certificates have been fetched again because they could not be read

	snapshotting  sync.Mutex
	savedSnapshot *state.Snapshot
	chunkFiles    map[string]bool // those that are known to be sound and synced

	failure *disk.Failure
	closing chan struct{}
	tasks   sync.WaitGroup
	close   func() error

	lostPending []ledger.Proposal // fixed once it is open
}

func newStore(dir string, o Options) *Store {
	o = o.WithDefaults()
	f := disk.Folder{FS: o.FS, Dir: dir, Log: o.Log}
	s := &Store{
		folder:      f,
		index:       table[place, *place]{f, indexDir, "places"},
		proposals:   table[ledger.Proposal, *ledger.Proposal]{f, evidenceDir, "proposals"},
		logger:      o.Logger,
		readOnly:    o.ReadOnly,
		pool:        disk.NewPool(f, o.SegmentBytes),
		contents:    contents{unfiled: newUnfiled()},
		trigger:     disk.NewTrigger(),
		offered:     await.NewSignal(),
		unreadPages: map[page]bool{},
		chunkFiles:  map[string]bool{},
		failure:     disk.NewFailure(dir),
		closing:     make(chan struct{}),
	}
	s.rescan = sync.OnceValues(s.scanJournals)
	s.close = sync.OnceValue(s.shutDown)
	return s
}

// Failed yields the first write or sync that failed. From then on nothing is
// reported as synced, and the store must be closed and opened again.
func (s *Store) Failed() <-chan error { return s.failure.Failed() }

// Close syncs what has been written, and unlocks the folder.
func (s *Store) Close() error { return s.close() }

func (s *Store) shutDown() error {
	close(s.closing)
	s.tasks.Wait()
	s.filing.Lock()
	defer s.filing.Unlock()
	var err error
	if s.failure.Err() == nil && !s.readOnly {
		err = errors.Join(s.file(), s.saveSnapshot())
	}
	s.fill.Close()
	s.failure.Close()
	return errors.Join(err, s.lock.Close())
}
