package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// The tests run on a simulated clock, so waiting costs nothing.
const timeout = time.Minute

const dataDir = "/data"

// A historyCluster is three acceptors and two spares, with no consensus: the test says who has which blocks.
type historyCluster struct {
	*testing.T
	log      *ledgertest.Log
	nodes    []*historyNode
	keepFrom atomic.Uint64
	custody  atomic.Pointer[state.Custody] // if set, what the log has recorded
	stores   atomic.Pointer[[]state.Store]
	replica  atomic.Bool // the last node is one

	mu      sync.Mutex
	running map[ledger.Key]*historyNode
	tamper  map[ledger.Key]func(frame []byte) []byte // nil loses the frame
}

type historyNode struct {
	dismissed atomic.Bool
	*History
	cluster   *historyCluster
	key       ledger.Key
	seat      ledger.Seat // zero unless the test has it restock
	fs        *vfs.Mem
	faultyFS  vfs.FS // if set, the block store has this in place of fs
	committed atomic.Pointer[ledger.Header]
	stop      func()
	filled    atomic.Int64 // packs
}

// simulate runs a test on a log of the given height, with a change of round at block 15.
func simulate(t *testing.T, height int, test func(c *historyCluster)) {
	simulateAt(t, ledger.LatestProtocol, height, test)
}

// simulateEach is simulate at each protocol version that a running log can have.
func simulateEach(t *testing.T, height int, test func(c *historyCluster)) {
	for protocol := ledger.LeastLiveProtocol; protocol <= ledger.LatestProtocol; protocol++ {
		t.Log("at protocol version", protocol)
		simulateAt(t, protocol, height, test)
	}
}

func simulateAt(t *testing.T, protocol ledger.Protocol, height int, test func(c *historyCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &historyCluster{T: t, log: ledgertest.NewAt(protocol, 1, 3, 2), running: map[ledger.Key]*historyNode{}, tamper: map[ledger.Key]func([]byte) []byte{}}
		c.keepFrom.Store(1)
		for h := 2; h <= height; h++ {
			if h == 15 {
				c.log.Open(c.log.ByYield(c.log.Seat(1), c.log.Group(0, 1, 2)))
			} else {
				c.log.Append(payload(ledger.Height(h)))
			}
		}
		for i := range c.log.Nodes {
			c.nodes = append(c.nodes, &historyNode{cluster: c, key: c.log.Seat(i).Node, fs: vfs.NewMem()})
		}
		test(c)
	})
}

// mark begins a block's payload, and can be found on the disk however the rest is compressed.
func mark(h ledger.Height) string { return fmt.Sprintf("<order %d>", h) }

func payload(h ledger.Height) string { return mark(h) + strings.Repeat(".", 3000) }

func (c *historyCluster) must(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

func (c *historyCluster) await(what string, done func() bool) {
	c.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > timeout {
			c.Fatalf("gave up waiting until %s", what)
		}
	}
}

// start runs nodes[i] with the settings in config.
func (c *historyCluster) start(i int, config Config) *historyNode {
	c.Helper()
	n := c.nodes[i]
	disk, _, err := blockstore.Open(dataDir, blockstore.Options{Log: c.log.ID, FS: cmp.Or[vfs.FS](n.faultyFS, n.fs), SegmentBytes: 16 << 10})
	c.must(err)
	config.Packs, err = packstore.Open(dataDir, packstore.Options{Log: c.log.ID, FS: n.fs, SegmentBytes: 16 << 10})
	c.must(err)
	config.Fill = n.fill
	config.Health = new(follow.Health)
	config.Link = cmp.Or(config.Link, budget.NewLink(280<<20, 48<<20))
	n.committed.CompareAndSwap(nil, &ledger.Header{})
	config.Store, config.Lineage, config.Self, config.Status, config.Send = disk, cmp.Or(config.Lineage, c.log.Lineage), n.key, n.status, n.send
	n.History = New(config)
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	running.Go(func() { n.Run(ctx) })
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running[n.key] = n
	n.stop = sync.OnceFunc(func() {
		c.mu.Lock()
		delete(c.running, n.key)
		c.mu.Unlock()
		cancel()
		running.Wait()
		c.must(errors.Join(config.Packs.Close(), disk.Close()))
	})
	c.Cleanup(n.stop)
	return n
}

func (n *historyNode) status() *paxos.Status {
	membership := *n.cluster.log.State.Membership
	membership.KeepFrom = ledger.Height(n.cluster.keepFrom.Load())
	if custody := n.cluster.custody.Load(); custody != nil {
		membership.Custody = *custody
	}
	if stores := n.cluster.stores.Load(); stores != nil {
		membership.Stores, membership.Copies = *stores, state.DefaultCopies
	}
	membership.Members = slices.Clone(membership.Members)
	membership.Members[len(membership.Members)-1].Replica = n.cluster.replica.Load()
	status := &paxos.Status{Following: true, Relayed: membership.Member(n.key).Relayed(), Membership: &membership, Committed: *n.committed.Load(), Dismissed: n.dismissed.Load()}
	if membership.HasArchive() { // restocking asks who is seated
		status.Charter = n.cluster.log.Charter()
		status.Seat = n.seat
	}
	return status
}

func (n *historyNode) send(to ledger.Key, frame []byte) {
	c := n.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	frame = bytes.Clone(frame)
	if tamper := c.tamper[n.key]; tamper != nil {
		frame = tamper(frame)
	}
	if peer := c.running[to]; peer != nil && frame != nil {
		if err := peer.Receive(n.key, frame); err != nil {
			c.Error(err)
		}
	}
}

// fill stands in for fetching: it takes each body from whichever running node has it.
func (n *historyNode) fill(_ context.Context, blocks []*ledger.Block, needed archive.Choice) (filled []*ledger.Block, err error) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	for _, b := range blocks {
		b = &ledger.Block{Proposal: b.Proposal, Packs: slices.Clone(b.Packs), Records: b.Records}
		next := b.First
		for i := range b.Packs {
			l, first := &b.Packs[i], next
			next += ledger.Position(l.Taken())
			if l.Body != nil || !needed(l, first) {
				continue
			}
			for _, peer := range n.cluster.running {
				if body, err := peer.packs.Body(&l.PackHeader); err == nil {
					l.Body = body
				}
			}
			if l.Body == nil {
				return nil, packstore.ErrMissing
			}
			n.filled.Add(1)
		}
		filled = append(filled, b)
	}
	return filled, nil
}

func (n *historyNode) tamperWith(tamper func(frame []byte) []byte) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	n.cluster.tamper[n.key] = tamper
}

func (n *historyNode) write(writes ...chain.Write) {
	synced := make(chan struct{})
	n.store.Write(writes, func() { close(synced) })
	<-synced
	synctest.Wait() // for the next segment, lest the scheduler decide how large this one gets
}

// follow commits blocks two at a time, and keeps a snapshot at the last.
func (n *historyNode) follow(low, high ledger.Height) *historyNode {
	log := n.cluster.log
	for h := low; h <= high; h += 2 {
		span := log.Span(h, min(h+1, high))
		n.vote(h, span.Certificate.Tip.Height)
		n.write(chain.Write{Commit: span})
	}
	n.write(chain.Write{Snapshot: log.State.Snapshot(high)})
	n.committed.Store(&log.Block(high).Header)
	return n
}

// followOutlines is follow for a busy log, whose bodies do not ride in its blocks.
func (n *historyNode) followOutlines(low, high ledger.Height, holdsBodies bool) *historyNode {
	log := n.cluster.log
	for h := low; h <= high; h++ {
		span := log.Span(h, h)
		for i := 0; holdsBodies && i < len(span.Blocks[0].Packs); i++ {
			synced := make(chan struct{})
			n.packs.Put(&span.Blocks[0].Packs[i].Pack, func() { close(synced) })
			<-synced
		}
		outline := span.Blocks[0].Outline()
		span.Blocks[0] = outline
		n.write(chain.Write{Block: outline}, chain.Write{Commit: span})
		n.packs.Listed(outline)
		n.packs.MarkWhole(outline)
	}
	n.write(chain.Write{Snapshot: log.State.Snapshot(high)})
	n.committed.Store(&log.Block(high).Header)
	return n
}

func (n *historyNode) vote(low, high ledger.Height) {
	for _, b := range n.cluster.log.Span(low, high).Blocks {
		n.write(chain.Write{Block: b})
	}
}

func (n *historyNode) covers(h ledger.Height) bool {
	return n.Holding().Covers(n.status().Membership, h)
}

func (n *historyNode) awaitCovers(h ledger.Height) {
	n.cluster.Helper()
	n.cluster.await(fmt.Sprint("the node holds all through block ", h), func() bool { return n.covers(h) })
}

func (n *historyNode) hasProblem(words string) bool {
	return strings.Contains(strings.Join(n.Problems(), "\n"), words)
}

// wantLog requires that the node locates and reads exactly the log's blocks.
func (n *historyNode) wantLog(low, high ledger.Height) {
	c := n.cluster
	c.Helper()
	for h := low; h <= high; h++ {
		want := c.log.Block(h)
		span, err := n.Read(c.Context(), h, 1)
		c.must(err)
		if c.must(c.log.Lineage.CheckSpan(span)); span.Blocks[0].Proposal != want.Proposal || !span.Blocks[0].Whole() {
			c.Fatalf("block %d is not the log's", h)
		}
		if want.Count == 0 {
			continue
		}
		if got, err := n.Locate(c.Context(), want.First); got != h {
			c.Fatalf("located position %d in block %d, want %d: %v", want.First, got, h, err)
		}
	}
}

// rot flips a bit wherever a file in dir holds the given bytes.
func (n *historyNode) rot(dir string, in []byte) {
	c, found := n.cluster, false
	c.Helper()
	sizes, _ := n.fs.List(dataDir + "/" + dir)
	for name, size := range sizes {
		file, _ := n.fs.Open(dataDir+"/"+dir+"/"+name, 0)
		data := make([]byte, size)
		_, _ = file.ReadAt(data, 0)
		if at := bytes.Index(data, in); at >= 0 {
			_, err := file.WriteAt([]byte{data[at] ^ 1}, int64(at))
			found = err == nil
		}
	}
	if !found {
		c.Fatalf("no file in %s holds the bytes", dir)
	}
}
