package history

import (
	"bytes"
	"testing"

	"example.com/kestrel/ledger"
)

func TestAScopedNodeIsGivenNoBodyThatRidesInAnOldBlock(t *testing.T) {
	simulate(t, 60, func(c *historyCluster) {
		c.keepFrom.Store(30)
		isScoped := func(node ledger.Key) bool { return node == c.nodes[2].key }
		c.start(0, Config{IsScoped: isScoped}).follow(1, 60).tamperWith(func(frame []byte) []byte {
			if bytes.Contains(frame, []byte("<order")) {
				c.Error("a scoped node was sent an entry")
			}
			return frame
		})
		scoped := c.start(2, Config{}).follow(55, 60)
		c.await("it has copied the outlines", func() bool { return scoped.store.Inventory().Held.Has(30) })
		span, err := scoped.Outlines(c.Context(), 5, 1)
		c.must(err)
		c.must(span.Blocks[0].CheckBody())
	})
}
