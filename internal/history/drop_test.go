package history

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// listStores has the log list two stores that have the blocks up to a height. The first lacks the first run that is given, and the second the next.
func (c *historyCluster) listStores(through ledger.Height, damaged ...blockstore.Range) {
	stores := []state.Store{{Name: "main"}, {Name: "second"}}
	for i := range stores {
		stores[i].Has = blockstore.Ranges{{Low: 1, High: through}}
		if i < len(damaged) {
			stores[i].Has, stores[i].Damaged = stores[i].Has.Without(damaged[i]), blockstore.Ranges{damaged[i]}
		}
	}
	c.stores.Store(&stores)
}

func TestOnlyTheFilesThatCouldMendAStoreAreKept(t *testing.T) {
	const top = 700
	for name, byLog := range map[string]bool{"the log records the damage": true, "only this node has found it": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, top, func(c *historyCluster) {
				archiver := new(fakeArchiver)
				archiver.below.Store(top - 10)
				archiver.unsound.Store(!byLog)
				c.log.State.Membership.Archive = ledger.Hash{1}
				c.keepFrom.Store(top - 10)
				if c.listStores(top); byLog {
					c.listStores(top, blockstore.Range{Low: 100, High: 100})
				}
				config := Config{RetainBytes: 1, Archiver: archiver}
				n := c.start(0, config).followOutlines(1, top, true)
				has := func(h ledger.Height) bool { return n.packs.Has(&c.log.Block(h).Packs[0].PackHeader) }
				c.await("it drops files on both sides", func() bool { return !has(2) && !n.store.Inventory().Held.Has(550) })
				n.stop()
				c.start(0, config)
				if _, err := n.store.Read(100, 0); err != nil || !has(100) || !n.whole().Has(100) {
					c.Fatalf("it has let block 100 go, and holds %v: %v", n.copies(), err)
				}
				archiver.unsound.Store(false)
				c.listStores(top)
				c.await("it drops the mended block", func() bool { return !has(100) })
			})
		})
	}
}

func TestAReleaseWaitsOnlyForBlocksThatAreInNoStoreAndNotHere(t *testing.T) {
	simulate(t, 60, func(c *historyCluster) {
		c.log.State.Membership.Archive = ledger.Hash{1}
		c.keepFrom.Store(51)
		n := c.start(0, Config{RetainBytes: 1 << 30, Archiver: new(fakeArchiver)}).followOutlines(31, 60, true)
		lacked, held := blockstore.Range{Low: 11, High: 20}, blockstore.Range{Low: 41, High: 50}
		for _, story := range []struct {
			damaged []blockstore.Range
			waits   bool
		}{{nil, false}, {[]blockstore.Range{lacked}, false}, {[]blockstore.Range{held, held}, false}, {[]blockstore.Range{lacked, lacked}, true}} {
			if c.listStores(60, story.damaged...); n.LacksLastCopies() != story.waits {
				c.Errorf("the stores lack %v, and that a release waits is %v", story.damaged, !story.waits)
			}
		}
	})
}
