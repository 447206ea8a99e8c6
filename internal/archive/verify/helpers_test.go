package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// Most tests run on a simulated clock, so waiting costs nothing.
const timeout = 2 * time.Minute

const (
	first  = "main"
	second = "second"
)

var (
	markers    = map[string]ledger.Hash{first: {1}, second: {2}}
	errMissing = errors.New("missing")
)

// A world is a log with two stores, which are folders unless a test gives another address. The test plays the log's part.
// Only even blocks and the last one have a certificate on the nodes.
type world struct {
	*testing.T
	log       *ledgertest.Log
	dir       string
	addresses map[string]string
	settings  string        // of every address
	adjust    func(*Config) // may be nil

	mu         sync.Mutex
	membership *state.Membership
	snapshot   *state.Snapshot
	entries    ranges.Ranges // that the nodes can give
	outlines   ranges.Ranges // that they hold
	headers    ranges.Ranges // that they hold, and can link
	found      map[string]*Result
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, log: ledgertest.New(1, 3, 0), dir: t.TempDir(), addresses: map[string]string{}, found: map[string]*Result{first: {}, second: {}}}
	w.membership = new(*w.log.State.Membership)
	w.membership.Archive, w.membership.ArchivedFrom, w.membership.Copies = markers[first], 1, 2
	w.membership.Stores = []state.Store{{Name: first, Marker: markers[first]}, {Name: second, Marker: markers[second]}}
	w.headers = run(1, 1<<40)
	for name, marker := range markers {
		w.addresses[name] = "file://" + filepath.Join(w.dir, name)
		w.must(w.open(name).Mark(t.Context(), marker))
	}
	return w
}

func simulate(t *testing.T, test func(w *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		time.Sleep(time.Until(time.UnixMilli(int64(w.log.Head().Time))))
		test(w)
	})
}

func run(low, high ledger.Height) ranges.Ranges { return ranges.Ranges{{Low: low, High: high}} }

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// record changes the membership, as a block would.
func (w *world) record(change func(*state.Membership)) {
	w.locked(func() {
		w.membership = new(*w.membership)
		w.membership.Stores = slices.Clone(w.membership.Stores)
		change(w.membership)
	})
}

func (w *world) await(what string, done func() bool) {
	w.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Second) {
		if time.Since(began) > timeout {
			w.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (w *world) open(store string) *archive.Archive {
	a, err := archive.OpenThrough(nil, w.addresses[store]+w.settings, w.log.ID)
	w.must(err)
	return a
}

func (w *world) status(node int) *paxos.Status {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &paxos.Status{Seat: w.log.Seat(node), Committed: w.log.Head().Header, Charter: w.log.Charter(), Membership: w.membership, Snapshot: w.snapshot}
}

func (w *world) top() ledger.Height { return w.status(0).Committed.Height }

func (w *world) all() ranges.Range { return ranges.Range{Low: 1, High: w.top()} }

// verifier returns that of an acceptor.
func (w *world) verifier(node int) *Verifier {
	membership := func() *state.Membership { return w.status(node).Membership }
	set := func(of *ranges.Ranges) func() ranges.Ranges {
		return func() (blocks ranges.Ranges) {
			w.locked(func() { blocks = of.Common(run(1, w.log.Head().Height)) })
			return blocks
		}
	}
	block := func(of *ranges.Ranges, h ledger.Height) (b *ledger.Block, err error) {
		if !set(of)().Has(h) {
			return nil, errMissing
		}
		w.locked(func() { b = w.log.Span(h, h).Blocks[0] })
		return b, nil
	}
	config := Config{
		Stores:  archive.SetOf(map[string]*archive.Archive{first: w.open(first), second: w.open(second)}, membership),
		Lineage: w.log.Lineage, Self: w.log.Seat(node).Node, Deletable: true,
		Status:  func() *paxos.Status { return w.status(node) },
		Outline: func(h ledger.Height) (*ledger.Block, error) { return block(&w.outlines, h) },
		Proposal: func(h ledger.Height) (*ledger.Proposal, error) {
			b, err := block(&w.headers, h)
			if err != nil {
				return nil, err
			}
			return &b.Proposal, nil
		},
		Ancestor: func(context.Context, ledger.Height) (*ledger.Header, error) { return nil, errMissing },
		Evidence: w.evidence, Held: set(&w.outlines), Proven: set(&w.headers), Read: w.read,
		HasEntries: func(h ledger.Height) (some, all bool) {
			b, err := block(&w.entries, h)
			return err == nil && len(b.Packs) > 0, err == nil
		},
		Watched: func(store string) (ledger.Hash, ranges.Ranges) {
			s := membership().Store(store)
			return s.Marker, s.Has
		},
		Found: func(store string, _ ledger.Hash, r Result) {
			w.locked(func() {
				all := w.found[store]
				all.Sound, all.Missing = all.Sound.Union(r.Sound), all.Missing.Union(r.Missing)
			})
		},
	}
	if w.adjust != nil {
		w.adjust(&config)
	}
	return New(config)
}

func (w *world) store(name string) *Store { return w.verifier(0).Store(name) }

// start runs some acceptors' chores until the test ends, or stop is called.
func (w *world) start(nodes ...int) (verifiers []*Verifier, stop func()) {
	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	for _, node := range nodes {
		v := w.verifier(node)
		verifiers = append(verifiers, v)
		running.Go(func() { v.Run(ctx) })
	}
	stop = func() { cancel(); running.Wait() }
	w.Cleanup(stop)
	return verifiers, stop
}

func (w *world) findings(store string) (r Result) {
	w.locked(func() { r = *w.found[store] })
	return r
}

func (w *world) read(_ context.Context, from ledger.Height, _ int) (*ledger.Span, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	through := min(from+from%2, w.log.Head().Height)
	tail := through > from && w.membership.Custody.Lost.Has(through) && w.outlines.Has(through)
	if !w.entries.Has(from) || !w.entries.Has(through) && !tail || through < from {
		return nil, errMissing
	}
	span := w.log.Span(from, through)
	if tail {
		span.Blocks = []*ledger.Block{span.Blocks[0], span.Blocks[1].Outline()}
	}
	return span, nil
}

// evidence has the certificates that a node keeps: in a short log, only the last of each round that has ended.
func (w *world) evidence(blocks ranges.Range) (*blockstore.Evidence, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	held, ok := w.headers.Around(blocks.High)
	if !ok {
		return nil, errMissing
	}
	e := new(blockstore.Evidence)
	for h := max(blocks.Low, held.Low); h <= blocks.High; h++ {
		b := w.log.Block(h)
		e.Proposals = append(e.Proposals, b.Proposal)
		if h < w.log.Head().Height && blockstore.KeepsCertificate(b.Tip(), w.log.Block(h+1).Tip()) {
			e.Certificates = append(e.Certificates, w.log.Span(h, h).Certificate)
		}
	}
	return e, nil
}

// grow adds segments of three blocks, each a round of its own. It puts them in the named stores, and the log records that.
func (w *world) grow(segments int, stores ...string) {
	for range segments {
		w.locked(func() {
			if w.log.Head().Height > 1 { // a new log has opened its first round
				w.log.Open(w.log.ByYield(w.log.Seat(0), w.log.Charter().Acceptors))
			}
			for range 2 {
				w.log.Append(fmt.Sprintf("<order %d>", w.log.Head().Height+1))
			}
		})
		w.put(w.top()-2, w.top(), stores...)
	}
}

func (w *world) put(low, high ledger.Height, stores ...string) {
	var span *ledger.Span
	w.locked(func() { span = w.log.Span(low, high) })
	for _, name := range stores {
		_, err := w.open(name).Put(w.Context(), markers[name], w.log.Lineage, archive.Spans{*span})
		w.must(err)
	}
	w.record(func(m *state.Membership) {
		m.KeepFrom = max(m.KeepFrom, high+1)
		for _, name := range stores {
			m.Store(name).Has = m.Store(name).Has.With(ranges.Range{Low: low, High: high})
		}
	})
}

// objects returns the paths of a kind of object, in order of height.
func (w *world) objects(store string, kind archive.Kind) []string {
	paths, err := filepath.Glob(filepath.Join(w.dir, store, "*", string(kind), "*/*/*/[0-9]*"))
	w.must(err)
	return paths
}

// objectAt returns the path of the one object of a kind that begins at a height.
func (w *world) objectAt(store string, kind archive.Kind, low ledger.Height) string {
	w.Helper()
	paths := slices.DeleteFunc(w.objects(store, kind), func(path string) bool { return strings.Split(filepath.Base(path), "-")[1] != fmt.Sprint(low) })
	if len(paths) != 1 {
		w.Fatalf("%d objects of %s begin at %d", len(paths), kind, low)
	}
	return paths[0]
}

func (w *world) remove(path string) { w.must(os.Remove(path)) }

func (w *world) removeAll(store string, kinds ...archive.Kind) {
	for _, kind := range kinds {
		for _, path := range w.objects(store, kind) {
			w.remove(path)
		}
	}
}

var segmentKinds = []archive.Kind{archive.Evidence, archive.Outlines, archive.Bodies}

func (w *world) removeSegment(store string, low ledger.Height) {
	for _, kind := range segmentKinds {
		w.remove(w.objectAt(store, kind, low))
	}
}

func (w *world) flipBit(path string) {
	data, err := os.ReadFile(path)
	w.must(err)
	data[len(data)-1] ^= 1
	w.must(os.WriteFile(path, data, 0o600))
}

// alone returns a reader of one store that knows nothing but genesis.
func (w *world) alone(store string) (*archive.Reader, *ledger.Lineage) {
	lineage := ledger.NewLineage(w.log.Genesis)
	reader := archive.NewReader(w.open(store), lineage)
	reader.NeedsEvidence = true
	return reader, lineage
}

// gives returns the blocks of the log that a store alone gives, to some depth.
func (w *world) gives(store string, depth archive.Depth) (blocks ranges.Ranges) {
	reader, _ := w.alone(store)
	for h := ledger.Height(1); h <= w.top(); h++ {
		if p, err := reader.Find(w.Context(), h, depth); err == nil {
			var own ledger.Header
			if w.locked(func() { own = w.log.Block(p.Name.High).Header }); p.CheckBranch(&own) == nil {
				blocks, h = blocks.With(p.Name.Range), p.Name.High
			}
		}
	}
	return blocks
}

func (w *world) want(what string, got, want ranges.Ranges) {
	if w.Helper(); !slices.Equal(got, want) {
		w.Fatalf("%s: %v, want %v", what, got, want)
	}
}

func (w *world) wantWhole(store string) {
	w.Helper()
	w.want("store "+store+" alone gives", w.gives(store, archive.WithBodies), run(1, w.top()))
}

// fill copies the whole log to a store.
func (w *world) fill(store string, sources ...string) Result {
	w.Helper()
	r, err := w.store(store).Copy(w.Context(), markers[store], w.all(), sources)
	w.must(err)
	return r
}

// readBack reads the whole log from a store.
func (w *world) readBack(store string) (Result, error) {
	return w.store(store).Read(w.Context(), markers[store], w.all())
}

// unmount takes a store's folder away.
func (w *world) unmount(store string) {
	dir := filepath.Join(w.dir, store)
	w.must(os.Rename(dir, dir+".away"))
}
