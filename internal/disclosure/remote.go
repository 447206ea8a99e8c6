package disclosure

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
)

// An Archive is as [archive.Archive].
type Archive interface {
	PutRecords(ctx context.Context, kind archive.Kind, batches [][]byte) error
	ListRecords(ctx context.Context, kind archive.Kind, after archive.Name, limit int) ([]archive.Name, error)
	GetRecords(ctx context.Context, kind archive.Kind, n archive.Name) ([][]byte, error)
}

// An ArchiveStore is one of the log's stores, as it is at one moment.
type ArchiveStore struct {
	Name    string
	Archive Archive // nil if this node has no address for it
	// Found says that this node is a keeper, and that the place has the store's marker.
	Found bool
	// Safe says that it counts as a copy: it is found, may be relied on, and is not being dropped.
	Safe bool
	// Stocked says that it was given what the other stores had when it joined them.
	Stocked bool
}

// A remote is a store, with what this node remembers of its records.
type remote struct {
	ArchiveStore
	*remembered
}

// remembered belongs to the goroutine that archives, but for failure and for what the catalogs lock.
type remembered struct {
	recent, old catalog
	catalogued  bool   // the catalogs have been refreshed, and nothing has failed since
	waiting     []tail // the files that the last round found it to lack

	inRound error // the first failure of this round
	soundAt time.Time
	failure atomic.Pointer[error] // if the rounds have long failed
}

// remotes has what is remembered of each store that the log has listed, by name.
type remotes struct {
	mu     sync.Mutex
	byName map[string]*remembered
}

// remotes returns the log's stores as they are now.
func (r *Recorder) remotes() (all []remote) {
	if r.config.Archives == nil {
		return nil
	}
	stores := r.config.Archives()
	r.archived.mu.Lock()
	defer r.archived.mu.Unlock()
	if r.archived.byName == nil {
		r.archived.byName = map[string]*remembered{}
	}
	for _, s := range stores {
		if r.archived.byName[s.Name] == nil {
			r.archived.byName[s.Name] = &remembered{
				recent: catalog{store: s.Name, kind: archive.Records}, old: catalog{store: s.Name, kind: archive.OldRecords}, soundAt: time.Now(),
			}
		}
		all = append(all, remote{s, r.archived.byName[s.Name]})
	}
	return all
}

// note takes the outcome of a step of the round. After a failure the round leaves the store alone.
func (m *remembered) note(err error) {
	if err != nil && m.inRound == nil {
		m.inRound, m.catalogued = err, false
	}
}

func (m *remembered) endRound() {
	if err := m.inRound; err == nil {
		m.soundAt = time.Now()
		m.failure.Store(nil)
	} else if time.Since(m.soundAt) > 2*archive.MaxLag {
		m.failure.Store(&err)
	}
	m.inRound = nil
}
