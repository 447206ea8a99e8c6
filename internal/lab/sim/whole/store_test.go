package whole

import (
	"context"
	"io"
	"iter"
	"log"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// storeNames has the two stores that a cluster begins with, and one that a story may add.
var storeNames = []string{state.MainStore, "second", "third"}

// A store is a bucket on a machine of its own, whose objects a story can spoil.
type store struct {
	*Machine
	cluster *cluster
	guarded bool // it refuses deletes and overwrites; set before the nodes start

	s3            atomic.Pointer[http.Handler]
	away          atomic.Bool
	spoilsNew     atomic.Bool   // the bodies that it takes are rotten from the start
	closedThrough atomic.Uint64 // it takes no bodies that begin at or below this height

	mu      sync.Mutex
	stored  []string // paths, in order
	rotten  map[string]bool
	refused ranges.Ranges // the blocks whose bodies it has been closed to
}

// addStore starts the next store's server. The log does not yet list it, and no node has its address.
func (c *cluster) addStore() *store {
	s := &store{Machine: c.network.Add(storeNames[len(c.stores)]), cluster: c}
	s.Distance = 5 * time.Millisecond
	s.wipe()
	c.stores = append(c.stores, s)
	listener, err := s.Listen(s.Name + ":" + bucketPort)
	c.must(err)
	server := &http.Server{Handler: s, ErrorLog: log.New(io.Discard, "", 0)}
	context.AfterFunc(c.ctx, func() { server.Close() })
	c.tasks.Go(func() { _ = server.Serve(listener) })
	return s
}

func (s *store) address() string {
	return "s3://kestrel/log?region=lab&endpoint=http://" + s.Name + ":" + bucketPort
}

// giveAddress adds a store to a member's settings.
func (m *member) giveAddress(s *store) {
	if s.Name == state.MainStore {
		m.config.Archive, m.config.Stores = s.address(), map[string]string{}
	} else {
		m.config.Stores[s.Name] = s.address()
	}
}

// wipe leaves an empty bucket.
func (s *store) wipe() {
	backend := s3mem.New()
	s.cluster.must(backend.CreateBucket("kestrel"))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.s3.Store(new(gofakes3.New(backend).Server()))
	s.stored, s.rotten = nil, map[string]bool{}
}

func (s *store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	time.Sleep(s.cluster.bucketDelay)
	switch s3 := *s.s3.Load(); {
	case s.away.Load():
		http.Error(w, "<Error><Code>ServiceUnavailable</Code></Error>", http.StatusServiceUnavailable)
	case s.guarded && r.Method != http.MethodGet && r.Header.Get("If-None-Match") != "*", s.isClosedTo(r):
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	case s.note(r):
		s3.ServeHTTP(zeroed{w}, r)
	default:
		s3.ServeHTTP(w, r)
		s.cluster.rereads.note(r, w.Header())
	}
}

// zeroed answers with zeros in place of an object's bytes.
type zeroed struct{ http.ResponseWriter }

func (z zeroed) Write(p []byte) (int, error) { return z.ResponseWriter.Write(make([]byte, len(p))) }

func isOf(kind archive.Kind, path string) bool { return strings.Contains(path, "/"+string(kind)+"/") }

func (s *store) note(r *http.Request) (rotten bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	path := r.URL.Path
	if r.Method == http.MethodPut {
		s.stored = append(s.stored, path)
		s.rotten[path] = s.spoilsNew.Load() && isOf(archive.Bodies, path)
	}
	return r.Method == http.MethodGet && s.rotten[path]
}

func (s *store) isClosedTo(r *http.Request) bool {
	if r.Method != http.MethodPut || !isOf(archive.Bodies, r.URL.Path) || uint64(s.blocksOf(r.URL.Path).Low) > s.closedThrough.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refused = s.refused.With(s.blocksOf(r.URL.Path))
	return true
}

func (s *store) refusedBlocks() ranges.Ranges {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.refused
}

// objects returns the paths of a kind, oldest first.
func (s *store) objects(kind archive.Kind) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.stored), func(path string) bool { return !isOf(kind, path) })
}

// rot spoils every object that has the bodies of one of some blocks.
func (s *store) rot(blocks ...ranges.Range) {
	paths := s.objects(archive.Bodies)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, path := range paths {
		s.rotten[path] = s.rotten[path] || ranges.Ranges(blocks).Overlaps(s.blocksOf(path))
	}
}

// soundBlocks returns those whose bodies are in an object that has not rotted.
func (s *store) soundBlocks() (blocks ranges.Ranges) {
	paths := s.objects(archive.Bodies)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, path := range paths {
		if !s.rotten[path] {
			blocks = blocks.With(s.blocksOf(path))
		}
	}
	return blocks
}

// blocksOf reads a path, which ends in "/billions/millions/thousands/units-first-...".
func (s *store) blocksOf(path string) (blocks ranges.Range) {
	folders, fields := strings.Split(filepath.Dir(path), "/"), strings.Split(filepath.Base(path), "-")
	high, err := strconv.ParseUint(strings.Join(folders[len(folders)-3:], "")+fields[0], 10, 64)
	s.cluster.must(err)
	low, err := strconv.ParseUint(fields[1], 10, 64)
	s.cluster.must(err)
	return ranges.Range{Low: ledger.Height(low), High: ledger.Height(high)}
}

// segments yields those that have some blocks, from this store alone. A block that it lacks fails the test.
func (s *store) segments(blocks ranges.Range, depth archive.Depth) iter.Seq[*archive.Segment] {
	return func(yield func(*archive.Segment) bool) {
		c := s.cluster
		a, err := archive.OpenThrough(dialer(c.inspector), s.address(), c.genesis.ID())
		c.must(err)
		reader := archive.NewReader(a, ledger.NewLineage(c.genesis))
		for next := blocks.Low; next <= blocks.High; {
			p, err := reader.Find(c.ctx, next, depth)
			if err != nil {
				c.t.Errorf("%s%s: the store %s lacks block %d of %v: %v", broken, custody, s.Name, next, blocks, err)
			}
			if err != nil || !yield(p) {
				return
			}
			next = p.Name.High + 1
		}
	}
}

// judgeHas requires that the store alone gives some blocks whole.
func (s *store) judgeHas(blocks ...ranges.Range) {
	for _, run := range blocks {
		segments := 0
		for range s.segments(run, archive.WithBodies) {
			segments++
		}
		s.cluster.t.Logf("%s has given %v in %d segments", s.Name, run, segments)
	}
}

func (c *cluster) isStore(m *Machine) bool {
	return slices.ContainsFunc(c.stores, func(s *store) bool { return s.Machine == m })
}

func (c *cluster) toStores(f Flow) bool { return c.isStore(f.To) && f.From != c.inspector }

func (c *cluster) fromStores(f Flow) bool { return c.isStore(f.From) && f.To != c.inspector }
