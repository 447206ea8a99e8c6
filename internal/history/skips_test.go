package history

import (
	"context"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/ledgertest"
)

// wantWithheld requires that the node may serve nothing, for the given reason.
func (n *historyNode) wantWithheld(why error) {
	c := n.cluster
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), timeout)
	defer cancel()
	if err := n.AwaitOneBranch(ctx); err == nil || !strings.Contains(err.Error(), why.Error()) {
		c.Errorf("got %v, want %q", err, why)
	}
}

func TestANodeThatASnapshotHasMovedToAnotherBranchServesNothing(t *testing.T) {
	haunted(t, func(c *historyCluster, ghost *ledgertest.Log) {
		n := c.start(0, Config{}).commitAll(ghost)
		c.must(n.AwaitOneBranch(c.Context()))
		n.follow(99, 100).wantWithheld(errUnlinked) // the liar keeps the headers to itself
		c.start(1, Config{}).follow(1, 100)
		n.wantWithheld(errOtherBranch)
		time.Sleep(timeout) // for the backfill to do what it can
		n.stop()
		c.start(0, Config{}).wantWithheld(errOtherBranch)
	})
}

func TestASkipCountsBeforeItIsSynced(t *testing.T) {
	haunted(t, func(c *historyCluster, ghost *ledgertest.Log) {
		n := c.start(3, Config{}).follow(1, ghostAt-1)
		n.store.Write([]chain.Write{{Commit: ghost.Span(ghostAt, ghostAt)}, {Commit: c.log.Span(99, 100)}}, nil)
		if height := n.unlinkedSkip(); height != ghostAt {
			c.Errorf("the node has yet to link block %d", height)
		}
	})
}

func TestANodeThatHasSkippedAlongItsBranchServesOnceThatIsShown(t *testing.T) {
	simulate(t, 100, func(c *historyCluster) {
		spare := c.start(3, Config{}).follow(20, 21) // it fills no holes
		c.must(spare.AwaitOneBranch(c.Context()))
		spare.follow(50, 51).follow(99, 100).wantWithheld(errUnlinked)
		peer := c.start(1, Config{}).follow(1, 100)
		c.must(spare.AwaitOneBranch(c.Context()))
		peer.stop()
		c.must(spare.AwaitOneBranch(c.Context()))
	})
}
