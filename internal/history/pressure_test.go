package history

import (
	"testing"
	"time"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/store/space"
	"example.com/kestrel/ledger"
)

// The gauge's disk stays full whatever the node drops.
func TestPressureTakesOnlyTheCacheOfANodeWithALimit(t *testing.T) {
	const top, keepFrom, short = 700, 650, 100
	for name, retain := range map[string]int64{"a limit": 1 << 30, "no limit": 0} {
		t.Run(name, func(t *testing.T) {
			simulate(t, top, func(c *historyCluster) {
				full := vfs.NewMem()
				full.SetSize(1 << 20)
				gauge := space.NewGauge(disk.Folder{FS: full}, 0, func() space.Use { return space.Use{Owed: 1 << 20} })
				archiver := new(fakeArchiver)
				archiver.below.Store(top)
				c.log.State.Membership.Archive = ledger.Hash{1}
				c.keepFrom.Store(keepFrom)
				c.listStores(top, blockstore.Range{Low: short, High: short})
				n := c.start(0, Config{RetainBytes: retain, Archiver: archiver, Room: gauge}).followOutlines(1, top, true)
				has := func(h ledger.Height) bool { return n.packs.Has(&c.log.Block(h).Packs[0].PackHeader) }
				if time.Sleep(timeout); !has(2) {
					c.Fatal("it drops what its retention covers, with no lack of room")
				}
				gauge.Measure(time.Now())
				time.Sleep(timeout)
				if keeps := retain == 0; has(2) != keeps || has(550) != keeps || !has(short) || !has(keepFrom) {
					c.Errorf("it has the blocks %v whole", n.whole())
				}
			})
		})
	}
}
