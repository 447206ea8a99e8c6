package archiver

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// addArchiveAfterLoss starts a log as a recovery with no archive leaves it: one block is written off, and KeepFrom is just above it.
// The nodes hold every other block, but no span that has the lost one can be read. It returns once the archive has the later blocks.
// Each node has the blocks from wholeFrom up on its own disk.
func (c *cluster) addArchiveAfterLoss(lost, wholeFrom ledger.Height) {
	c.grow(5)
	c.membership.KeepFrom, c.membership.Custody.Lost = lost+1, disk.Ranges{{Low: lost, High: lost}}
	c.prepare = func(k *Keeper) {
		k.config.Whole = func() disk.Ranges {
			return disk.Ranges{{Low: wholeFrom, High: c.top()}}.Without(disk.Range{Low: lost, High: lost})
		}
		read := k.config.Read
		k.config.Read = func(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
			span, err := read(ctx, from, maxBytes)
			if err == nil && from <= lost && lost <= span.Certificate.Tip.Height {
				return nil, errMissing
			}
			return span, err
		}
	}
	c.start()
	c.await("the later blocks are archived", func() bool { return c.keepFrom() > lost+1 })
}

// Only even blocks have certificates, so block 8 ends a span.
func TestALaterArchiveGetsTheCertifiedBlocksBeforeADeclaredLoss(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.addArchiveAfterLoss(9, 1)
		c.await("the earlier blocks are archived, and no node calls any lost", func() bool {
			return len(c.bodiesOf(3)) > 0 && len(c.bodiesOf(7)) > 0 && !c.nodes[0].says("lost")
		})
	})
}

// Block 9 is sound, but its span runs on into block 10.
func TestANodeCallsNoBlockLostThatItHoldsBeforeADeclaredLoss(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.addArchiveAfterLoss(10, 1)
		time.Sleep(time.Minute)
		if n := c.nodes[0]; n.says("has lost") || !n.says("blocks 1 to 9 are on this node, not lost") || n.Sound() {
			c.Errorf("the node holds blocks 1 to 9, which the archive lacks, and says %q", n.Problems())
		}
	})
}

func TestANodeStillReportsWhatItLacksBeforeADeclaredLoss(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.addArchiveAfterLoss(10, 5)
		c.await("the node tells what it holds from the rest", func() bool {
			return c.nodes[0].says("has lost blocks 1 to 4 ") && c.nodes[0].says("blocks 5 to 9 are on this node")
		})
	})
}

// Here the node has not copied the blocks, which it can read from its peers.
func TestKnownBugAnArchiveAddedAfterADeclaredLossCallsSoundEntriesLost(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.addArchiveAfterLoss(10, 11)
		time.Sleep(time.Minute)
		var broken error
		if problems := c.nodes[0].Problems(); len(problems) > 0 && len(c.bodiesOf(3)) == 0 {
			broken = fmt.Errorf("not even the entry of block 3 is archived, and the node says %q", problems)
		}
		knownbug.Expect(c.T, broken, "the archive has lost")
	})
}
