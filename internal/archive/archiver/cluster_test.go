package archiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

const (
	// The tests run on a simulated clock, so waiting costs nothing.
	timeout   = 3 * time.Minute
	acceptors = 5
)

// A cluster has a true log and no consensus. Node 0 leads, and a stand-in commits those of its findings and trims that a majority would witness.
type cluster struct {
	*testing.T
	dir    string
	stores []string // names
	strict bool     // the nodes have the default settings, and so do not rely on a folder
	query  string   // of each address
	copies int      // in the settings; 0 is the default

	configure func(node int, config *Config) // may be nil

	mu          sync.Mutex
	log         *ledgertest.Log
	nodes       []*node
	snapshot    *state.Snapshot
	certificate *ledger.Certificate // of the head
	top         ledger.Height       // the last block that the test has made
	dropped     ledger.Height       // no node has the blocks below
	adjust      func(node int, status *paxos.Status)
}

type node struct {
	*Archiver
	stop func()
}

// simulate runs a test on acceptors of different hospitals. They have one store at protocol version 8, and two at 9. No node is started.
func simulate(t *testing.T, test func(*cluster), protocols ...ledger.Protocol) {
	t.Parallel()
	for _, protocol := range protocols {
		t.Run(fmt.Sprint("version ", protocol), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				c := &cluster{T: t, dir: dir, stores: []string{state.MainStore}, log: ledgertest.NewAt(protocol, 1, acceptors, 0), nodes: make([]*node, acceptors)}
				if protocol >= ledger.Protocol9 {
					c.stores = append(c.stores, "second")
				}
				time.Sleep(time.Until(time.UnixMilli(int64(c.log.Head().Time))))
				ctx, cancel := context.WithCancel(t.Context())
				var leader sync.WaitGroup
				leader.Go(func() {
					for await.Sleep(ctx, 250*time.Millisecond) {
						c.lead()
					}
				})
				defer leader.Wait()
				defer cancel()
				test(c)
			})
		})
	}
}

var bothVersions = []ledger.Protocol{ledger.Protocol8, ledger.Protocol9}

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

func (c *cluster) await(what string, done func() bool) {
	c.Helper()
	for began := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > timeout {
			c.Fatalf("gave up waiting until %s; the leader says %q", what, c.nodes[0].Problems())
		}
	}
}

func (c *cluster) path(store string) string { return filepath.Join(c.dir, store) }

func (c *cluster) dataDir(node int) string {
	dir := filepath.Join(c.dir, fmt.Sprint("node", node))
	c.must(os.MkdirAll(dir, 0o700))
	return dir
}

func (c *cluster) open(store string) *archive.Archive {
	a, err := archive.Open("file://"+c.path(store)+c.query, c.log.ID)
	c.must(err)
	return a
}

// start runs every node, after it has stopped any that run.
func (c *cluster) start() {
	for _, n := range slices.Clone(c.nodes) {
		if n != nil {
			n.stop()
		}
	}
	for i := range c.nodes {
		stores := map[string]*archive.Archive{}
		for _, name := range c.stores {
			stores[name] = c.open(name)
		}
		config := Config{
			Stores: archive.SetOf(stores, c.membership), Lineage: c.log.Lineage, Key: c.log.Nodes[i].Private, Logger: slog.New(slog.DiscardHandler), Chain: chain{c},
			Deletable: !c.strict, Status: func() *paxos.Status { return c.status(i) }, Send: func(to ledger.Key, frame []byte) { go c.deliver(i, to, frame) },
			Copies: c.copies, Folder: disk.Folder{FS: vfs.OS{}, Dir: c.dataDir(i), Log: c.log.ID},
		}
		if c.configure != nil {
			c.configure(i, &config)
		}
		a := New(config)
		ctx, cancel := context.WithCancel(c.Context())
		var running sync.WaitGroup
		running.Go(func() { a.Run(ctx) })
		n := &node{a, sync.OnceFunc(func() { c.locked(func() { c.nodes[i] = nil }); cancel(); running.Wait() })}
		c.locked(func() { c.nodes[i] = n })
		c.Cleanup(n.stop)
	}
}

func (c *cluster) deliver(from int, to ledger.Key, frame []byte) {
	var receiver *node
	c.locked(func() {
		receiver = c.nodes[slices.IndexFunc(c.log.Nodes, func(m *ledgertest.Member) bool { return m.Seat.Node == to })]
	})
	if receiver != nil {
		if err := receiver.Receive(c.log.Seat(from).Node, frame); err != nil {
			c.Error(err)
		}
	}
}

func (c *cluster) status(i int) *paxos.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	if head := c.log.Head(); c.certificate == nil || c.certificate.Tip.Height != head.Height || c.certificate.Tip.Round != head.Round {
		c.certificate = new(c.log.Certificate(head.Height))
	}
	status := &paxos.Status{
		Signature: c.log.Head().Signature, Certificate: c.certificate,
		Seat: c.log.Seat(i), Leader: c.log.Seat(0), Following: true,
		Committed: c.log.Head().Header, Charter: c.log.Charter(), Membership: c.log.State.Membership, Snapshot: c.snapshot,
	}
	if c.adjust != nil {
		c.adjust(i, status)
	}
	return status
}

func (c *cluster) membership() *state.Membership { return c.status(0).Membership }

func (c *cluster) lead() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nodes[0] == nil {
		return
	}
	majority := func(agrees func(*node) bool) bool {
		return len(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == nil || !agrees(n) })) > acceptors/2
	}
	for _, f := range c.nodes[0].Findings() {
		if c.log.State.Membership.IsNews(f) && majority(func(n *node) bool { return n.Findings().Cover(f) }) {
			c.log.Change(c.log.Witnessed(state.Deed{Kind: state.Attest, Finding: f}))
		}
	}
	own := c.nodes[0].Standing()
	if own.Below > c.log.State.Membership.KeepFrom && majority(func(n *node) bool { s := n.Standing(); return s.Below >= own.Below && s.Marker == own.Marker }) {
		trim := state.Deed{Kind: state.Trim, KeepFrom: own.Below}
		if !c.log.State.Membership.HasArchive() {
			trim.Archive = own.Marker
		}
		if own.Below > c.log.Head().Height { // a trim leaves its witnesses' last block
			c.log.Change()
		}
		c.log.Change(c.log.Witnessed(trim))
	}
}

var errMissing = errors.New("missing")

// chain is every node's.
type chain struct{ *cluster }

func (c chain) span(from, through ledger.Height) (*ledger.Span, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if from < max(c.dropped, 1) || from > c.log.Head().Height {
		return nil, errMissing
	}
	return c.log.Span(from, min(through, c.log.Head().Height)), nil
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
	span, err := c.span(h, h)
	if err != nil {
		return nil, err
	}
	return span.Blocks[0].Outline(), nil
}

func (c chain) ReadFromNodes(_ context.Context, from ledger.Height, _ int) (*ledger.Span, error) {
	return c.span(from, from)
}

func (c chain) HasEntries(h ledger.Height) (some, all bool) {
	b, err := c.Outline(h)
	return err != nil || len(b.Packs) > 0, err == nil
}

func (chain) Certificate(ledger.Height) *ledger.Certificate { return nil }

func (chain) Evidence(ranges.Range) (*blockstore.Evidence, error) { return nil, errMissing }

func (chain) Ancestor(context.Context, ledger.Height) (*ledger.Header, error) { return nil, errMissing }

// grow adds segments of three blocks. Each is a round of its own.
func (c *cluster) grow(segments int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for range segments {
		c.log.Open(c.log.ByYield(c.log.Seat(0), c.log.Charter().Acceptors))
		for range 2 {
			c.log.Append(fmt.Sprintf("<order %d>", c.log.Head().Height+1))
		}
	}
	c.top = c.log.Head().Height
}

// all returns the blocks that the test has made.
func (c *cluster) all() ranges.Ranges { return ranges.Ranges{{Low: 1, High: c.top}} }

// awaitTrimmed waits for KeepFrom to pass the whole log, and requires that each store alone then has it.
func (c *cluster) awaitTrimmed() {
	c.Helper()
	c.await("KeepFrom passes the last block", func() bool { return c.membership().KeepFrom > c.top })
	if !c.whole(c.stores...) {
		c.Fatal("KeepFrom has passed a block that a store does not have")
	}
}

// whole reports whether each of some stores gives all the blocks that the test has made.
func (c *cluster) whole(stores ...string) bool {
	for _, store := range stores {
		reader := archive.NewReader(c.open(store), c.log.Lineage.Branch())
		reader.NeedsEvidence = true
		for h := ledger.Height(1); h <= c.top; h++ {
			if _, err := reader.Read(c.Context(), h, 1); err != nil {
				return false
			}
		}
	}
	return true
}

// objects returns the paths of a kind of object in the main store, in order of height.
func (c *cluster) objects(kind archive.Kind) []string {
	paths, err := filepath.Glob(filepath.Join(c.path(state.MainStore), "*", string(kind), "*/*/*/[0-9]*"))
	c.must(err)
	return paths
}

func (c *cluster) flipBit(path string) {
	data, err := os.ReadFile(path)
	c.must(err)
	data[len(data)-1] ^= 1
	c.must(os.WriteFile(path, data, 0o600))
}

// unmount leaves an empty folder in place of a store, until the function that it returns is called.
func (c *cluster) unmount(store string) (mount func()) {
	path := c.path(store)
	c.must(errors.Join(os.Rename(path, path+".away"), os.Mkdir(path, 0o700)))
	return func() { c.must(errors.Join(os.RemoveAll(path), os.Rename(path+".away", path))) }
}

func (n *node) says(words string) bool {
	return strings.Contains(strings.Join(slices.Concat(n.Problems(), n.Caveats()), "\n"), words)
}

// mayDropAll tells a node that it holds the whole log and would drop it, and reports whether it may.
func (c *cluster) mayDropAll(n *node) bool {
	n.Observe(archive.Inventory{Held: c.all(), Whole: c.all(), Copies: c.all(), Due: c.all()})
	return slices.Equal(n.MayDrop(c.all(), false), c.all())
}
