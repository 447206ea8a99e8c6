package upload

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// The tests run on a simulated clock, so waiting costs nothing.
const timeout = 2 * time.Minute

// A cluster has no consensus. The test grows the log, and a stand-in for the leader settles the blocks that a majority of the
// acceptors find attested. It raises KeepFrom past those that enough stores have.
type cluster struct {
	*testing.T
	log       *ledgertest.Log
	acceptors int
	stores    []*store
	copies    int
	prepare   func(*Uploader) // may change each before it runs
	lead      func()          // starts the stand-in for the leader, once the test has set the cluster up
	nodes     []*node

	mu         sync.Mutex
	membership *state.Membership
	keepFrom   ledger.Height
	readTime   func(node int) time.Duration // of one span, if it takes any
	dropped    ledger.Height                // no node has the blocks below
	frozen     bool                         // nothing is settled
	// end, if it is set, gives the acceptors a certificate for every block, and may change it.
	end func(node int, end *ledger.Certificate)
	// route may change a notice on its way, or lose it by returning false.
	route func(from, to int, n *notice) bool
}

// A store is a folder. The cluster's lock guards what changes.
type store struct {
	name, dir string
	marker    ledger.Hash
	away      bool // no node finds its marker
	settled   ranges.Ranges

	archivers *custody.Archivers
	dealtFrom *state.Membership
}

type node struct {
	*Uploads
	stop func()
}

// simulate runs a test on acceptors and then replicas, each of its own hospital. No node is started.
// It runs with one store, and with two.
func simulate(t *testing.T, acceptors, replicas int, test func(c *cluster)) {
	t.Parallel()
	t.Run("one store", func(t *testing.T) { simulateWith(t, 1, acceptors, replicas, test) })
	t.Run("two stores", func(t *testing.T) { simulateWith(t, 2, acceptors, replicas, test) })
}

func simulateWith(t *testing.T, stores, acceptors, replicas int, test func(c *cluster)) {
	t.Parallel()
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, dir, stores, acceptors, replicas)
		time.Sleep(time.Until(time.UnixMilli(int64(c.log.Head().Time))))
		ctx, cancel := context.WithCancel(t.Context())
		var leader sync.WaitGroup
		c.lead = sync.OnceFunc(func() {
			leader.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
					c.settle()
				}
			})
		})
		defer leader.Wait()
		defer cancel()
		test(c)
	})
}

func newCluster(t *testing.T, dir string, stores, acceptors, replicas int) *cluster {
	c := &cluster{T: t, log: ledgertest.New(1, acceptors, replicas), acceptors: acceptors, copies: stores, keepFrom: 1, nodes: make([]*node, acceptors+replicas)}
	c.membership = new(*c.log.State.Membership)
	c.membership.Members = slices.Clone(c.membership.Members)
	for i := acceptors; i < len(c.nodes); i++ {
		c.member(i).Replica = true
		c.member(i).HasArchive = true
	}
	for i, name := range []string{state.MainStore, "second"}[:stores] {
		s := &store{name: name, dir: filepath.Join(dir, name), marker: ledger.Hash{byte(i + 1)}}
		c.must(c.open(s).Mark(t.Context(), s.marker))
		c.stores = append(c.stores, s)
		c.membership.Stores = append(c.membership.Stores, state.Store{Name: name, Marker: s.marker})
	}
	return c
}

func (c *cluster) key(i int) ledger.Key { return c.log.Seat(i).Node }

func (c *cluster) member(i int) *state.Member { return c.membership.Member(c.key(i)) }

func (c *cluster) must(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *cluster) await(what string, done func() bool) time.Duration {
	c.Helper()
	began := time.Now()
	for ; !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > timeout {
			c.Fatalf("gave up waiting until %s", what)
		}
	}
	return time.Since(began)
}

func (c *cluster) open(s *store) *archive.Archive {
	a, err := archive.Open("file://"+s.dir, c.log.ID)
	c.must(err)
	return a
}

func (c *cluster) uploads(i int) *Uploads {
	stores := map[string]*archive.Archive{}
	for _, s := range c.stores {
		stores[s.name] = c.open(s)
	}
	return New(Config{
		Stores: stores, Lineage: c.log.Lineage, Key: c.log.Nodes[i].Private, Logger: slog.New(slog.DiscardHandler), Chain: chain{c, i},
		View: c.view, Changed: func() {}, Send: func(to ledger.Key, frame []byte) { go c.deliver(i, to, frame) },
	})
}

func (c *cluster) view(name string) View {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.stores[slices.IndexFunc(c.stores, func(s *store) bool { return s.name == name })]
	if s.dealtFrom != c.membership {
		s.archivers, s.dealtFrom = custody.NewArchivers(c.membership, c.key(0), name), c.membership
	}
	view := View{Archivers: s.archivers, Committed: c.log.Head().Header, KeepFrom: c.keepFrom, Settled: s.settled}
	if !s.away {
		view.Marker = s.marker
	}
	return view
}

// start runs the given nodes, or all of them.
func (c *cluster) start(indices ...int) {
	c.lead()
	for i := range c.nodes {
		if len(indices) > 0 && !slices.Contains(indices, i) {
			continue
		}
		uploads := c.uploads(i)
		for _, u := range uploads.stores {
			if c.prepare != nil {
				c.prepare(u)
			}
		}
		ctx, cancel := context.WithCancel(c.Context())
		var running sync.WaitGroup
		running.Go(func() { uploads.Run(ctx) })
		n := &node{uploads, func() { c.locked(func() { c.nodes[i] = nil }); cancel(); running.Wait() }}
		c.locked(func() { c.nodes[i] = n })
		c.Cleanup(n.stop)
	}
}

func (n *node) main() *Uploader { return n.stores[state.MainStore] }

func (c *cluster) deliver(from int, to ledger.Key, frame []byte) {
	var receiver *node
	c.locked(func() {
		i, n := slices.IndexFunc(c.log.Nodes, func(m *ledgertest.Member) bool { return m.Seat.Node == to }), new(notice)
		if ledger.Unmarshal(frame, n) == nil && (c.route == nil || c.route(from, i, n)) {
			receiver, frame = c.nodes[i], ledger.Marshal(n)
		}
	})
	if receiver != nil {
		_ = receiver.Receive(c.key(from), frame) // some tests send what must be refused
	}
}

func (c *cluster) settle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.frozen {
		return
	}
	var ends []ledger.Height
	for _, s := range c.stores {
		for h := ledger.Height(1); h <= c.log.Head().Height; h++ {
			witnesses := 0
			for _, n := range c.nodes[:c.acceptors] {
				if n != nil && n.Progress(s.name).Attested.Has(h) {
					witnesses++
				}
			}
			if witnesses > c.acceptors/2 {
				s.settled = s.settled.With(ranges.Range{Low: h, High: h})
			}
		}
		end := c.keepFrom
		if run, ok := s.settled.Around(end); ok {
			end = run.High + 1
		}
		ends = append(ends, end)
	}
	slices.Sort(ends)
	c.keepFrom = ends[len(ends)-c.copies]
}

var errMissing = errors.New("missing")

// chain is one node's.
type chain struct {
	*cluster
	node int
}

func (c chain) Proposal(h ledger.Height) (*ledger.Proposal, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h == 0 || h > c.log.Head().Height {
		return nil, errMissing
	}
	return &c.log.Block(h).Proposal, nil
}

func (c chain) Outline(h ledger.Height) (*ledger.Block, error) {
	span, err := c.read(h)
	if err != nil {
		return nil, err
	}
	return span.Blocks[0].Outline(), nil
}

func (c chain) Certificate(h ledger.Height) *ledger.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.end == nil {
		return nil
	}
	end := c.log.Span(h, h).Certificate
	c.end(c.node, &end)
	return &end
}

func (chain) Ancestor(context.Context, ledger.Height) (*ledger.Header, error) { return nil, errMissing }

func (c chain) ReadFromNodes(_ context.Context, from ledger.Height, _ int) (*ledger.Span, error) {
	if c.readTime != nil {
		time.Sleep(c.readTime(c.node))
	}
	return c.read(from)
}

// read finds only even blocks and the last one certified, so most segments run on into the next.
func (c *cluster) read(from ledger.Height) (*ledger.Span, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if from < c.dropped || from > c.log.Head().Height {
		return nil, errMissing
	}
	return c.log.Span(from, min(from+from%2, c.log.Head().Height)), nil
}

// grow adds segments of three blocks. Each is a round of its own, and the last stays open.
func (c *cluster) grow(segments int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for range segments {
		c.log.Open(c.log.ByYield(c.log.Seat(0), c.log.Charter().Acceptors))
		for range 2 {
			c.log.Append(fmt.Sprintf("<order %d>", c.log.Head().Height+1))
		}
	}
}

func (c *cluster) keptFrom() (h ledger.Height) {
	c.locked(func() { h = c.keepFrom })
	return h
}

func (c *cluster) top() (h ledger.Height) {
	c.locked(func() { h = c.log.Head().Height })
	return h
}

// awaitArchived waits for every store to be settled up to the log's end, and requires that each alone then has the log.
func (c *cluster) awaitArchived() (took time.Duration) {
	c.Helper()
	for _, s := range c.stores {
		took += c.awaitStore(s, 1)
	}
	return took
}

// awaitStore is awaitArchived for one store, and the blocks from a height.
func (c *cluster) awaitStore(s *store, from ledger.Height) time.Duration {
	c.Helper()
	took := c.await(s.name+" is settled", func() bool { return len(c.view(s.name).Settled.Holes(ranges.Range{Low: from, High: c.top()})) == 0 })
	reader := archive.NewReader(c.open(s), c.log.Lineage.Branch())
	reader.NeedsEvidence = true
	for h := from; h <= c.top(); h++ {
		if _, err := reader.Read(c.Context(), h, 1); err != nil {
			c.Fatalf("block %d is settled, and %s does not have it: %v", h, s.name, err)
		}
	}
	return took
}

// bodies returns the paths of a store's objects of bodies.
func (c *cluster) bodies(s *store) []string {
	paths, err := filepath.Glob(filepath.Join(s.dir, "*", string(archive.Bodies), "*/*/*/[0-9]*"))
	c.must(err)
	return paths
}

// mostUploads returns how many the store with the most has had.
func (c *cluster) mostUploads() (most int) {
	for _, s := range c.stores {
		most = max(most, len(c.bodies(s)))
	}
	return most
}

// signedBy returns an attestation with the given nodes' signatures.
func (c *cluster) signedBy(attestation ledger.Attestation, by ...int) signed {
	s := signed{Attestation: attestation}
	for _, i := range by {
		s.Signatures = append(s.Signatures, signature{c.key(i), attestation.Sign(c.log.ID, c.log.Nodes[i].Private)})
	}
	return s
}

// liar is the first replica in a cluster of three acceptors.
const liar = 3

// tell sends every node a notice of a store in the liar's name. It says that it is ready.
func (c *cluster) tell(s *store, claims ...signed) {
	n := &notice{Store: s.name, Ready: true, Claims: claims}
	for i := range c.nodes {
		c.deliver(liar, c.key(i), ledger.Marshal(n))
	}
}
