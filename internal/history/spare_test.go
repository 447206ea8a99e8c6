package history

import "testing"

func TestASpareFindsTheCommitOfADiscardedBlock(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(41)
		peer := c.start(0, Config{RetainBytes: 1, Discard: true}).follow(1, 50)
		c.await("the acceptor drops the block", func() bool { return peer.Holding().From > 5 })
		spare := c.start(3, Config{Discard: true}).follow(49, 50)
		if _, err := spare.Header(c.Context(), 5); err != nil {
			c.Errorf("the search for a time gets %v", err)
		}
		commit, err := spare.CommitFrom(c.Context(), 5)
		c.must(err)
		c.must(c.log.Lineage.JudgeCommit(commit))
		if commit.Proposals[0].Header != c.log.Block(5).Header {
			c.Errorf("the commit begins with block %d", commit.Proposals[0].Height)
		}
	})
}
