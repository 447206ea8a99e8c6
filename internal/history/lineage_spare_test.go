package history

import (
	"testing"

	"example.com/kestrel/ledger"
)

func TestASpareCopiesTheLineageBelowItsAnchor(t *testing.T) {
	simulate(t, 2, func(c *historyCluster) {
		l := c.log
		l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
		top, short := l.Head().Height, ledger.NewLineage(l.Genesis)
		c.must(short.Add(l.Anchor()))
		c.keepFrom.Store(uint64(top))
		c.start(0, Config{}).follow(1, top)
		spare := c.start(3, Config{Lineage: short}).follow(1, top)
		c.await("it has every charter", spare.lineageWhole.Load)
	})
}
