package history

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// ghostAt is the height of a block that is certified, and that the log goes on without.
const ghostAt = 21

// haunted runs a test on a log of 100 blocks, and on the branch that ends in the ghost. The ghost has more entries than the true block.
func haunted(t *testing.T, test func(c *historyCluster, ghost *ledgertest.Log)) {
	simulate(t, ghostAt-1, func(c *historyCluster) {
		ghost := c.log.Fork()
		ghost.Append("never", "ordered")
		for h := ledger.Height(ghostAt); h <= 100; h++ {
			c.log.Append(payload(h))
		}
		test(c, ghost)
	})
}

func (n *historyNode) commitAll(log *ledgertest.Log) *historyNode {
	for _, b := range log.Blocks {
		n.write(chain.Write{Block: b.Block}, chain.Write{Commit: log.Span(b.Height, b.Height)})
	}
	return n
}

// wantNoGhost requires that each way of reading gives the true block or fails.
func (n *historyNode) wantNoGhost() {
	c := n.cluster
	c.Helper()
	want, ctx := c.log.Block(ghostAt), c.Context()
	for name, read := range map[string]func() (*ledger.Span, error){
		"Read":          func() (*ledger.Span, error) { return n.Read(ctx, ghostAt, 1) },
		"Outlines":      func() (*ledger.Span, error) { return n.Outlines(ctx, ghostAt, 1) },
		"ReadFromNodes": func() (*ledger.Span, error) { return n.ReadFromNodes(ctx, ghostAt, 1) },
	} {
		span, err := read()
		if _, gone := errors.AsType[*GoneError](err); gone || err == nil && span.Blocks[0].Header != want.Header {
			c.Errorf("%s gives the ghost, or says that the block is gone: %v", name, err)
		}
	}
	if header, err := n.Header(ctx, ghostAt); err == nil && *header != want.Header {
		c.Error("Header gives the ghost")
	}
	if p, err := n.Proposal(ghostAt); err == nil && p.Header != want.Header {
		c.Error("Proposal gives the ghost")
	}
	if p, err := n.store.Proposal(ghostAt); err == nil && p.Header != want.Header && n.Holds(ghostAt, p.Hash()) {
		c.Error("Holds takes the ghost")
	}
	if h, err := n.Locate(ctx, want.End()); err == nil && h != ghostAt+1 {
		c.Errorf("Locate gives block %d", h)
	}
}

func TestAPeersGhostIsNeverReturned(t *testing.T) {
	haunted(t, func(c *historyCluster, ghost *ledgertest.Log) {
		c.start(0, Config{}).commitAll(ghost)
		spare := c.start(3, Config{}).follow(99, 100) // it fills no holes
		spare.wantNoGhost()
		c.start(1, Config{}).follow(1, 100)
		for range 10 { // peers are asked in random order
			time.Sleep(10 * time.Second)
			spare.wantNoGhost()
			spare.wantLog(ghostAt-1, ghostAt+1)
		}
	})
}

func TestAnArchivedGhostHidesNothing(t *testing.T) {
	haunted(t, func(c *historyCluster, ghost *ledgertest.Log) {
		config := c.archived("file://"+c.TempDir(), 100)
		_, err := config.Archive.Store("main").Put(c.Context(), ledger.Hash{1}, c.log.Lineage, archive.Spans{*ghost.Span(ghostAt, ghostAt)})
		c.must(err)
		c.keepFrom.Store(90)
		spare := c.start(3, config).follow(99, 100)
		spare.wantNoGhost()
		spare.wantLog(1, 100)
	})
}

// A node committed the ghost, fell behind, and skipped to the true log with a snapshot.
func TestAGhostOnTheOwnDiskIsLeftBehindWithItsBranch(t *testing.T) {
	haunted(t, func(c *historyCluster, ghost *ledgertest.Log) {
		n := c.start(0, Config{}).commitAll(ghost).follow(99, 100)
		n.wantNoGhost()
		c.start(1, Config{}).follow(1, 100)
		c.await("it says that the log has forked", func() bool { return n.hasProblem("missing here") })
		n.wantNoGhost()
		n.wantLog(1, 100)
	})
}

// Blocks above its own head prove nothing to a node, though a peer or a segment may have no certificate lower down.
func TestASpanEndsAtTheOwnHead(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		config := c.archived("file://"+c.TempDir(), 30)
		c.start(0, Config{}).follow(1, 30)
		for i, config := range []Config{{}, config} {
			c.keepFrom.Store(uint64(1 + 26*i))
			span, err := c.start(3+i, config).follow(27, 27).Read(c.Context(), 26, 1<<20)
			c.must(err)
			c.must(c.log.Lineage.CheckSpan(span))
			if span.Certificate.Tip.Height != 27 {
				c.Errorf("a node that has committed block 27 returns %v", span.Certificate.Tip)
			}
		}
	})
}

// The node had written the true blocks as pending when it was made to commit the ghost. It then skipped to the true log.
func TestUndecidedBlocksCloseNoHoleOverAGhost(t *testing.T) {
	for name, checkpoint := range map[string]ledger.Height{"by a snapshot": ghostAt + 2, "by a backfill": 99} {
		t.Run(name, func(t *testing.T) {
			haunted(t, func(c *historyCluster, ghost *ledgertest.Log) {
				c.start(1, Config{}).follow(ghostAt+2, 100) // what it has joins nothing on the node's disk
				n := c.start(0, Config{}).follow(1, ghostAt-1)
				n.vote(ghostAt, ghostAt+1)
				n.write(chain.Write{Block: ghost.Block(ghostAt).Block}, chain.Write{Commit: ghost.Span(ghostAt, ghostAt)})
				n.follow(checkpoint, 100)
				time.Sleep(timeout)
				n.wantNoGhost()
				n.wantGhostApart(ghost, ghostAt)
			})
		})
	}
}

// A liar sent the ghost at the end of a span so long that the node does not count it as evidence, and then a snapshot.
func TestEvidenceIsNotFilledOverAGhost(t *testing.T) {
	const height = 300
	simulate(t, height-1, func(c *historyCluster) {
		ghost := c.log.Fork()
		ghost.Append("never ordered")
		for h := ledger.Height(height); h <= height+20; h++ {
			c.log.Append(payload(h))
		}
		c.replica.Store(true)
		n := c.start(4, Config{})
		span := ghost.Span(1, height)
		for _, b := range span.Blocks {
			n.write(chain.Write{Block: b})
		}
		n.write(chain.Write{Commit: span})
		n.follow(height+19, height+20)
		c.start(0, Config{}).follow(1, height+20)
		time.Sleep(timeout)
		if span, err := n.Read(c.Context(), height, 1); err == nil && span.Blocks[0].Header != c.log.Block(height).Header {
			c.Errorf("Read gives the ghost, and the node's problems are %q", n.Problems())
		}
		n.wantGhostApart(ghost, height)
	})
}

// wantGhostApart requires that the disk still has the ghost's evidence, and does not take the ghost for an ancestor of its head.
func (n *historyNode) wantGhostApart(ghost *ledgertest.Log, height ledger.Height) {
	n.cluster.Helper()
	if p, err := n.store.Proposal(height); err != nil || p.Header != ghost.Block(height).Header {
		n.cluster.Errorf("the ghost's proposal is gone: %v", err)
	}
	if n.store.Unbroken().Has(height) {
		n.cluster.Error("no hole is left above the ghost, so no one will ever compare it")
	}
}
