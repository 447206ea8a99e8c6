package history

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
)

// writeOff records that a recovery has declared blocks 11 and 12 lost, and that those before were discarded.
func (c *historyCluster) writeOff() {
	c.record(func(custody *state.Custody) {
		custody.ExpiredBelow = 11
		custody.Lost = blockstore.Ranges{{Low: 11, High: 12}}
	})
	c.keepFrom.Store(13)
}

func TestAnAcceptorWaitsForALostBlocksOutlineWhileMostOthersAreSilent(t *testing.T) {
	simulate(t, 20, func(c *historyCluster) {
		c.writeOff()
		n := c.start(0, Config{}).followOutlines(13, 20, true)
		if time.Sleep(time.Minute); !n.LacksOnlyCopies() || !n.hasProblem("the outlines of") {
			c.Fatalf("no peer has answered, and the node does without the outlines or does not say why it waits: %v", n.Problems())
		}
		c.start(1, Config{}).followOutlines(1, 20, false)
		c.await("it waits no more", func() bool { return !n.LacksOnlyCopies() && !n.hasProblem("the outlines of") })
		if held := n.store.Inventory().Held; !held.Has(11) || !held.Has(12) {
			c.Fatalf("it holds only %v", held)
		}
	})
}

func TestAnAcceptorDoesWithoutALostBlocksOutlineAndGoesOnAsking(t *testing.T) {
	simulate(t, 20, func(c *historyCluster) {
		c.writeOff()
		c.start(1, Config{}).followOutlines(13, 20, true)
		n := c.start(0, Config{}).followOutlines(13, 20, true)
		c.await("it does without the outlines", func() bool { return !n.LacksOnlyCopies() })
		c.start(2, Config{}).followOutlines(1, 20, false)
		c.await("it has them after all", func() bool { return n.store.Inventory().Held.Has(11) })
	})
}
