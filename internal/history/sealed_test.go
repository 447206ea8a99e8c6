package history

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// record changes what the log says of the archive's custody.
func (c *historyCluster) record(change func(*state.Custody)) {
	custody := c.log.State.Membership.Custody
	if recorded := c.custody.Load(); recorded != nil {
		custody = *recorded
	}
	change(&custody)
	c.custody.Store(&custody)
}

// evidenceOf has a certificate for every fiftieth block, and for the last.
func evidenceOf(log *ledgertest.Log, low, high ledger.Height) *blockstore.Evidence {
	e := new(blockstore.Evidence)
	for h := low; h <= high; h++ {
		e.Proposals = append(e.Proposals, log.Block(h).Proposal)
		if h%50 == 0 || h == high {
			e.Certificates = append(e.Certificates, log.Certificate(h))
		}
	}
	return e
}

// sealed is archived for a log that has left its first sixty blocks to the archive, headers and all.
func (c *historyCluster) sealed(dir string) Config {
	const through = 60
	config := c.archived("file://"+dir, through)
	c.seal(config, through)
	return config
}

func (c *historyCluster) seal(config Config, through ledger.Height) {
	c.log.State.Membership.Archive = ledger.Hash{1}
	_, err := config.Archive.Store("main").PutSealed(c.Context(), ledger.Hash{1}, evidenceOf(c.log, 1, through))
	c.must(err)
	c.keepFrom.Store(uint64(through + 1))
	c.record(func(custody *state.Custody) { custody.EvidenceFrom = through + 1 })
}

func (n *historyNode) wantProven(want ...blockstore.Range) {
	n.cluster.Helper()
	if got := n.store.Inventory().Proven; !slices.Equal(got, want) {
		n.cluster.Fatalf("it has the evidence of %v, want %v", got, want)
	}
}

func TestANewcomerOwesTheHeadersFromEvidenceFromAndNoOthers(t *testing.T) {
	simulate(t, 100, func(c *historyCluster) {
		dir := c.TempDir()
		config := c.sealed(dir)
		c.keepFrom.Store(91)
		c.must(os.RemoveAll(dir))
		n := c.start(0, config).follow(91, 100)
		if time.Sleep(timeout); n.covers(100) {
			c.Fatal("it does without headers that are not sealed")
		}
		c.start(1, config).follow(1, 100)
		n.awaitCovers(100)
		time.Sleep(timeout)
		n.wantProven(blockstore.Range{Low: 61, High: 100})
	})
}

func TestANewcomerOwesTheWholeLineage(t *testing.T) {
	simulate(t, 70, func(c *historyCluster) {
		dir := c.TempDir()
		config := c.sealed(dir)
		c.must(os.RemoveAll(dir))
		anchored := config
		anchored.Lineage = ledger.NewLineage(c.log.Genesis)
		c.must(anchored.Lineage.Add(c.log.Anchor()))
		n := c.start(0, anchored).follow(61, 70)
		if time.Sleep(timeout); n.covers(70) {
			c.Fatal("it does without the first charter")
		}
		c.start(1, config).follow(61, 70)
		n.awaitCovers(70)
	})
}

func TestEvidenceIsCopiedAsFastAsTheLinkAllows(t *testing.T) {
	const height = 2*blockstore.MaxEvidenceBlocks + 100
	simulate(t, 1, func(c *historyCluster) {
		c.growTo(height)
		c.keepFrom.Store(height)
		for i := 1; i < len(c.nodes); i++ {
			c.must(c.start(i, Config{}).store.FillEvidence(evidenceOf(c.log, 1, height)))
		}
		n := c.start(0, Config{}).follow(height, height)
		began := time.Now()
		if n.awaitCovers(height); time.Since(began) > time.Second {
			c.Errorf("%d headers took %v, on a link that carries them in 0.03 s", height, time.Since(began))
		}
	})
}

func (c *historyCluster) growTo(height ledger.Height) {
	for c.log.Head().Height < height {
		c.log.Add(state.Controls{})
	}
}

// The segment of blocks 41 to 50 is lost, and no later header names a block from 32 to 40.
func TestASealedTileLeadsThroughALostSegment(t *testing.T) {
	simulate(t, 126, func(c *historyCluster) {
		config := c.gapped("?lost=41-50", 50)
		forged := evidenceOf(c.log, 1, 119) // it is listed first
		for i := range forged.Proposals {
			forged.Proposals[i].Signature[0] ^= 1
		}
		_, err := config.Archive.Store("main").PutSealed(c.Context(), ledger.Hash{1}, forged)
		c.must(err)
		c.seal(config, 120)
		n := c.start(0, config).follow(121, 126)
		n.awaitCovers(126)
		n.wantLog(1, 40)
		n.wantStart(45, 51)
		for _, height := range []ledger.Height{1, 41, 45, 50, 51} {
			commit, err := n.CommitFrom(c.Context(), height)
			c.must(err)
			if c.must(c.log.Lineage.JudgeCommit(commit)); commit.Proposals[0] != c.log.Block(height).Proposal {
				c.Errorf("the commit of block %d begins with another", height)
			}
		}
	})
}

func TestSealedBlocksAreUnavailableWhileTheArchiveIsAway(t *testing.T) {
	simulate(t, 70, func(c *historyCluster) {
		dir := c.TempDir() + "/archive"
		n := c.start(0, c.sealed(dir)).follow(61, 70)
		c.must(os.Rename(dir, dir+"-away"))
		_, readErr := n.Read(c.Context(), 5, 1)
		_, headerErr := n.Header(c.Context(), 5)
		_, commitErr := n.CommitFrom(c.Context(), 5)
		_, locateErr := n.Locate(c.Context(), 5)
		for _, err := range []error{readErr, headerErr, commitErr, locateErr} {
			if err == nil || errors.As(err, new(*GoneError)) {
				c.Errorf("a reader is told: %v", err)
			}
		}
		c.must(os.Rename(dir+"-away", dir))
		n.wantLog(1, 70)
	})
}

func TestOnlyTheLogDeclaresAGap(t *testing.T) {
	for name, declare := range map[string]func(*state.Custody){
		"lost":    func(custody *state.Custody) { custody.Lost = blockstore.Ranges{{Low: 1, High: 10}} },
		"expired": func(custody *state.Custody) { custody.ExpiredBelow = 11 },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 126, func(c *historyCluster) {
				hasty := c.gapped("?lost=1-30&from=21&expire=1h", 10)
				hasty.Discard = true
				time.Sleep(time.Until(time.UnixMilli(int64(c.log.Block(126).Time))) + 2*time.Hour)
				nodes := []*historyNode{c.start(0, hasty).follow(121, 126), c.start(1, c.gapped("", 10)).follow(121, 126)}
				c.custody.Store(nil)
				if _, err := nodes[0].Read(c.Context(), 5, 1); err == nil || errors.As(err, new(*GoneError)) {
					c.Errorf("by one node's settings alone, a reader is told: %v", err)
				}
				c.record(declare)
				for _, n := range nodes {
					n.wantStart(5, 11)
				}
			})
		})
	}
}

func TestHeadersAreDroppedOnlyOnceSealedInEnoughStoresAndBeyondRetention(t *testing.T) {
	const tile, top = archive.TileBlocks, archive.TileBlocks + 60
	simulate(t, 1, func(c *historyCluster) {
		ghost := c.log.Fork()
		ghost.Append("never ordered")
		c.growTo(tile)
		for h := ledger.Height(tile + 1); h <= top; h++ {
			c.log.Append(payload(h))
		}
		c.log.State.Membership.Archive = ledger.Hash{1}
		c.keepFrom.Store(top)
		config := c.archived("file://"+c.TempDir(), 0)
		archiver := config.Archiver.(*fakeArchiver)
		archiver.below.Store(top)
		start := func(i int, retain int64, runs ...*blockstore.Evidence) *historyNode {
			config.RetainBytes = retain
			n := c.start(i, config)
			for _, e := range runs {
				c.must(n.store.FillEvidence(e))
			}
			return n.follow(tile+1, top)
		}
		keepsAll := start(0, 1<<30, evidenceOf(c.log, 1, tile))
		n := start(1, 1, evidenceOf(c.log, 1, tile))
		skipped := start(3, 1, evidenceOf(c.log, 1, 2), evidenceOf(c.log, 8000, tile))
		forked := start(4, 1, evidenceOf(ghost, 1, 2), evidenceOf(c.log, 8000, tile))
		settle := func(evidenceFrom ledger.Height) {
			c.record(func(custody *state.Custody) { custody.EvidenceFrom = evidenceFrom })
			time.Sleep(5 * time.Second)
		}
		all, rest := blockstore.Range{Low: 1, High: top}, blockstore.Range{Low: tile, High: top}
		settle(tile) // the log lists no stores yet
		n.wantProven(all)
		settle(1)
		c.listStores(top)
		settle(1)
		n.wantProven(all)
		c.listStores(top, blockstore.Range{Low: 7, High: 7})
		settle(tile)
		n.wantProven(all)
		c.listStores(top)
		settle(tile)
		n.wantProven(rest)
		keepsAll.wantProven(all)
		skipped.wantProven(rest)
		forked.wantProven(blockstore.Range{Low: 1, High: 2}, rest) // which no archive has
		if !n.covers(top) || len(n.Problems()) > 0 {
			c.Errorf("it holds %+v, and says %q", n.Holding(), n.Problems())
		}
	})
}

func TestASkipOverSealedBlocksNeedsTheArchiveOnlyOnce(t *testing.T) {
	simulate(t, 70, func(c *historyCluster) {
		dir := c.TempDir() + "/archive"
		config := c.sealed(dir)
		c.must(os.Rename(dir, dir+"-away"))
		n := c.start(0, config).follow(1, 4).follow(61, 70)
		n.wantWithheld(errUnlinked)
		if !n.covers(70) || !n.hasProblem("until the archive shows that block 4") {
			c.Errorf("it holds %+v, and says %q", n.Holding(), n.Problems())
		}
		c.must(os.Rename(dir+"-away", dir))
		c.await("it has linked the block, unasked", func() bool { return len(n.Problems()) == 0 })
		n.stop()
		c.must(os.RemoveAll(dir))
		ctx, cancel := context.WithTimeout(c.Context(), timeout)
		defer cancel()
		c.must(c.start(0, config).AwaitOneBranch(ctx))
	})
}

func TestOnlyANodeWithNoLimitOwesTheBlocksThatTheStoresHave(t *testing.T) {
	simulate(t, 70, func(c *historyCluster) {
		dir := c.TempDir()
		config := c.sealed(dir)
		c.log.Open(c.log.ByYield(c.log.Seat(0), c.log.Charter().Acceptors))
		c.listStores(70)
		c.must(os.RemoveAll(dir))
		unlimited := c.startSeated(0, config).follow(61, 70)
		config.RetainAge = time.Hour
		limited := c.startSeated(1, config).follow(61, 70)
		if time.Sleep(timeout); unlimited.Lacking() != 60 || limited.Lacking() != 0 {
			c.Errorf("with no limit a node lacks %d blocks, and with one %d", unlimited.Lacking(), limited.Lacking())
		}
		if unlimited.LacksLastCopies() || limited.LacksLastCopies() {
			c.Error("a release would wait for blocks that both stores have")
		}
	})
}
