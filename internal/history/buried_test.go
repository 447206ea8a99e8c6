package history

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// Every way down from block 512 or above leads through block 511, and the last round begins at block 15.
const holedLog = 530

// holed returns the settings of a node whose archive has lost the segment of blocks 511 to 520, but for some kinds of object.
func (c *historyCluster) holed(left ...archive.Kind) Config {
	dir := c.TempDir()
	config := c.archived("file://"+dir, 520)
	lost, err := filepath.Glob(dir + "/*/*/*/*/*/520-*")
	c.must(err)
	for _, name := range lost {
		kept := false
		for _, kind := range left {
			matches, _ := filepath.Match(dir+"/*/"+string(kind)+"/*/*/*/*", name)
			kept = kept || matches
		}
		if !kept {
			c.must(os.Remove(name))
		}
	}
	c.keepFrom.Store(521)
	return config
}

func (c *historyCluster) store(config Config, log *ledgertest.Log, low, high ledger.Height) {
	for ; low < high; low += 10 {
		_, err := config.Archive.Store("main").Put(c.Context(), ledger.Hash{1}, log.Lineage, archive.Spans{*log.Span(low, low+9)})
		c.must(err)
	}
}

func (n *historyNode) wantUnlinked(height ledger.Height) {
	n.cluster.Helper()
	if _, err := n.Read(n.cluster.Context(), height, 1); !errors.Is(err, errUnlinked) {
		n.cluster.Errorf("block %d gives %v", height, err)
	}
}

func TestASpineLinksAllTheBlocksBeforeItsLostSegment(t *testing.T) {
	simulate(t, holedLog, func(c *historyCluster) {
		n := c.start(0, c.holed(archive.Spines)).follow(521, holedLog)
		n.wantLog(11, 30)
		n.wantLog(491, 510)
	})
}

func TestBuriedBlocksAreReadThoughNoDescentReachesThem(t *testing.T) {
	simulate(t, holedLog, func(c *historyCluster) {
		n := c.start(0, c.holed()).follow(521, holedLog)
		n.wantLog(11, 30)
		n.wantLog(241, 250)
		if height, err := n.Locate(c.Context(), c.log.Block(100).First); height != 100 {
			c.Errorf("block 100's entry is located in block %d: %v", height, err)
		}
	})
}

func TestKnownBugTheLastBlocksBeforeASegmentThatIsLostWithItsSpineCannotBeProved(t *testing.T) {
	simulate(t, holedLog, func(c *historyCluster) {
		_, err := c.start(0, c.holed()).follow(521, holedLog).Read(c.Context(), 251, 1)
		knownbug.Expect(c.T, err, errUnlinked.Error())
	})
}

// forked runs a test on a log and on a rival, which part at block 101.
func forked(t *testing.T, test func(c *historyCluster, rival *ledgertest.Log)) {
	simulate(t, 100, func(c *historyCluster) {
		rival := c.log.Fork()
		for h := ledger.Height(101); h <= holedLog; h++ {
			c.log.Append(payload(h))
			rival.Append("never ordered")
		}
		test(c, rival)
	})
}

func TestABuriedBlockThatHasARivalIsNotRead(t *testing.T) {
	forked(t, func(c *historyCluster, rival *ledgertest.Log) {
		config := c.holed()
		c.store(config, rival, 101, 110)
		n := c.start(0, config).follow(521, holedLog)
		n.wantUnlinked(105)
		n.wantLog(91, 100)
	})
}

func TestABuriedBlockIsNotReadIfItsBranchIsShownToBeAnother(t *testing.T) {
	forked(t, func(c *historyCluster, rival *ledgertest.Log) {
		config := c.archived("file://"+c.TempDir(), 100)
		c.store(config, rival, 101, 520)
		c.keepFrom.Store(521)
		c.start(0, config).follow(521, holedLog).wantUnlinked(105)
	})
}

func TestABuriedBlockIsNotReadIfThisDiskHasAnother(t *testing.T) {
	forked(t, func(c *historyCluster, rival *ledgertest.Log) {
		config := c.archived("file://"+c.TempDir(), 100)
		c.store(config, rival, 101, 500)
		c.keepFrom.Store(521)
		c.start(0, config).follow(1, 110).follow(521, holedLog).wantUnlinked(105)
	})
}
