package history

import (
	"errors"
	"testing"

	"example.com/kestrel/ledger"
)

func TestTheEvidenceProvesABlockThatIsDiscarded(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(41)
		peer := c.start(1, Config{}).follow(1, 50)
		n := c.start(0, Config{Discard: true}).follow(41, 50)
		c.await("it has all the evidence", func() bool { return n.store.Inventory().Proven.Has(1) })
		peer.stop()
		if _, err := n.Outlines(c.Context(), 20, 1); !errors.As(err, new(*GoneError)) {
			c.Fatalf("the outline is not discarded: %v", err)
		}
		for _, height := range []ledger.Height{1, 14, 15, 20, 40, 41, 50} {
			commit, err := n.CommitFrom(c.Context(), height)
			c.must(err)
			c.must(c.log.Lineage.JudgeCommit(commit))
			if commit.Proposals[0].Header != c.log.Block(height).Header {
				c.Errorf("the commit of block %d begins at %d", height, commit.Proposals[0].Height)
			}
		}
	})
}

// A read since a time needs this commit of the block before that time.
func TestANodeThatLacksTheEvidenceDoesNotCallATimeDiscarded(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(41)
		n := c.start(0, Config{Discard: true}).follow(41, 50)
		if _, err := n.CommitFrom(c.Context(), 40); err == nil || errors.As(err, new(*GoneError)) {
			c.Errorf("the reader must be told to ask again, and gets %v", err)
		}
		if _, err := n.Header(c.Context(), 20); err == nil || errors.As(err, new(*GoneError)) {
			c.Errorf("the search for a time must be told to ask again, and gets %v", err)
		}
	})
}

// No node will ever have it, so the reader must not be told to ask again.
func TestEvidenceThatIsWrittenOffIsGone(t *testing.T) {
	simulateEach(t, 126, func(c *historyCluster) {
		n := c.start(0, c.gapped("?lost=31-50", 50)).follow(121, 126)
		_, commitErr := n.CommitFrom(c.Context(), 50)
		_, headerErr := n.Header(c.Context(), 45)
		for _, err := range []error{commitErr, headerErr} {
			if gone, ok := errors.AsType[*GoneError](err); !ok || gone.First != c.log.Block(51).First {
				c.Errorf("the reader gets %v", err)
			}
		}
	})
}
