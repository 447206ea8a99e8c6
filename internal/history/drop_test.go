package history

import (
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// damagedArchiver knows that block 150 is lost, until it is mended.
type damagedArchiver struct {
	fakeArchiver
	mended atomic.Bool
}

func (d *damagedArchiver) Damaged() blockstore.Ranges {
	if d.mended.Load() {
		return nil
	}
	return blockstore.Ranges{{Low: 150, High: 150}}
}

func TestOnlyTheFilesThatCouldMendTheArchiveAreKept(t *testing.T) {
	const top = 700
	simulate(t, top, func(c *historyCluster) {
		archiver := new(damagedArchiver)
		archiver.below.Store(top - 10)
		c.keepFrom.Store(top - 10)
		config := Config{RetainBytes: 1, Archiver: archiver}
		n := c.start(0, config).followOutlines(1, top, true)
		has := func(h ledger.Height) bool { return n.packs.Has(&c.log.Block(h).Packs[0].PackHeader) }
		c.await("it drops files on both sides", func() bool { return !has(2) && !n.store.Inventory().Held.Has(550) })
		n.stop()
		c.start(0, config)
		if _, err := n.store.Read(150, 0); err != nil || !has(150) || !n.whole().Has(150) {
			c.Fatalf("it has let block 150 go, and holds %v: %v", n.Held(), err)
		}
		archiver.mended.Store(true)
		c.await("it drops the mended block", func() bool { return !has(150) })
	})
}

func TestANodeLacksBodiesOnlyWhereItIsSureToHaveNone(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		n := c.start(0, Config{}).followOutlines(11, 40, false).followOutlines(41, 50, true)
		n.packs.Put(&c.log.Block(30).Packs[0].Pack, nil)
		for blocks, want := range map[blockstore.Range]bool{
			{Low: 11, High: 29}: true, {Low: 11, High: 30}: false, {Low: 31, High: 40}: true, {Low: 31, High: 50}: false, {Low: 51, High: 52}: false,
		} {
			if n.LacksBodies(blocks) != want {
				c.Errorf("it lacks the bodies of %v: %v", blocks, !want)
			}
		}
	})
}
