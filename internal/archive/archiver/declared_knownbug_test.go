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
func (c *cluster) addArchiveAfterLoss(lost ledger.Height) {
	c.grow(5)
	c.membership.KeepFrom, c.membership.Custody.Lost = lost+1, disk.Ranges{{Low: lost, High: lost}}
	c.prepare = func(k *Keeper) {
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
		c.addArchiveAfterLoss(9)
		c.await("the earlier blocks are archived, and no node calls any lost", func() bool {
			return len(c.bodiesOf(3)) > 0 && len(c.bodiesOf(7)) > 0 && !c.nodes[0].says("has lost")
		})
	})
}

// Block 9 is sound, but its span runs on into block 10.
func TestKnownBugAnArchiveAddedAfterADeclaredLossCallsSoundEntriesLost(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.addArchiveAfterLoss(10)
		time.Sleep(time.Minute)
		var broken error
		if problems := c.nodes[0].Problems(); len(problems) > 0 && len(c.bodiesOf(3)) == 0 {
			broken = fmt.Errorf("not even the entry of block 3 is archived, and the node says %q", problems)
		}
		knownbug.Expect(c.T, broken, "the archive has lost")
	})
}
