package history

import (
	"bytes"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func TestANewcomerCopiesTheLineageBelowItsAnchorAndLearnsOfLaterOnes(t *testing.T) {
	simulate(t, 2, func(c *historyCluster) {
		l := c.log
		reopen := func(rounds int) {
			for range rounds {
				l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
			}
		}
		reopen(3 * charterPageBytes / ledger.Size(l.Charter()))
		anchored := l.Anchor()
		reopen(2)
		top, short := l.Head().Height, ledger.NewLineage(l.Genesis)
		c.must(short.Add(l.Lineage.Anchored(l.Head().Charter)...))
		c.keepFrom.Store(uint64(top))

		c.start(0, Config{}).follow(1, top).tamperWith(func(frame []byte) []byte {
			return bytes.Replace(frame, []byte("hospital-n1"), []byte("hospital-n9"), 1)
		})
		newcomer := c.start(2, Config{Lineage: short}).follow(1, top)
		c.await("it has asked the liar", func() bool { return newcomer.checked.Load() && newcomer.hasAsked(c.nodes[0].key) })
		if missing, _ := short.Gap(l.Head().Charter, ledger.Round{}); missing != anchored.Base.Charter || newcomer.Holding().Evidence {
			c.Fatal("it took a liar's charters, or claims evidence that it lacks")
		}

		c.start(1, Config{}).follow(1, top)
		c.await("its evidence is whole", func() bool { return newcomer.Holding().Evidence })
		if !newcomer.store.CharterStore().Has(l.Charters[0].Link()) {
			c.Error("the first charter is not on its disk")
		}
		latest := l.Anchor().Link()
		c.await("it has the next anchor", func() bool { return newcomer.store.CharterStore().Has(latest) })
	})
}

// A shakyFS will not read the charters while it is failing.
type shakyFS struct {
	vfs.FS
	failing atomic.Bool
}

func (fs *shakyFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	if fs.failing.Load() && flags&vfs.Write == 0 && strings.HasSuffix(name, charterstore.BundleFile) {
		return nil, syscall.EIO
	}
	return fs.FS.Open(name, flags)
}

// After a start the old charters are only on the disk. No peer helps here, as when every node has failed to read the same one.
func TestACharterThatTheDiskWouldNotReadComesBackWithNoPeer(t *testing.T) {
	for name, meanwhile := range map[string]func(n *historyNode, fs *shakyFS, lost ledger.Hash){
		"the node misses it": func(n *historyNode, fs *shakyFS, _ ledger.Hash) {
			n.cluster.await("it claims no evidence", func() bool { return !n.Holding().Evidence })
			fs.failing.Store(false)
		},
		"a scrub reads it before the node misses it": func(n *historyNode, fs *shakyFS, lost ledger.Hash) {
			fs.failing.Store(false)
			n.store.CharterStore().Load(lost)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2, func(c *historyCluster) {
				l := c.log
				for range 4 {
					l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
				}
				top, lineage, fs := l.Head().Height, ledger.NewLineage(l.Genesis), &shakyFS{FS: c.nodes[0].fs}
				c.keepFrom.Store(uint64(top))
				c.nodes[0].faultyFS = fs
				n := c.start(0, Config{Lineage: lineage})
				c.must(n.store.FillCharters(l.Charters...))
				lineage.Recall(n.store.CharterStore(), n.store.CharterStore().Links()...)
				n.follow(1, top)
				c.await("it is whole", func() bool { return n.lineageWhole.Load() && n.covers(top) })
				synctest.Wait()

				lost := l.Charters[1].Hash()
				fs.failing.Store(true)
				if lineage.Charter(lost) != nil {
					c.Fatal("the charter was not read from the disk")
				}
				meanwhile(n, fs, lost)
				c.await("it can give a new client the whole lineage", func() bool {
					return n.Holding().Evidence && len(lineage.Path(l.Head().Charter, ledger.Round{})) == len(l.Charters)
				})
			})
		})
	}
}

// The node could write its charters again each time that a read fails.
func TestTheChartersFileHardlyGrowsWhileItCannotBeRead(t *testing.T) {
	for name, inMemory := range map[string]bool{"from memory": true, "from a peer": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2, func(c *historyCluster) {
				l := c.log
				for range 4 {
					l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
				}
				top, lineage, fs := l.Head().Height, l.Lineage, &shakyFS{FS: c.nodes[0].fs}
				if !inMemory {
					lineage = ledger.NewLineage(l.Genesis)
					c.start(1, Config{}).follow(1, top)
				}
				c.nodes[0].faultyFS = fs
				n := c.start(0, Config{Lineage: lineage})
				c.must(n.store.FillCharters(l.Charters...))
				if !inMemory {
					lineage.Recall(n.store.CharterStore(), n.store.CharterStore().Links()...)
				}
				n.follow(1, top).awaitCovers(top)
				size := func() int64 {
					sizes, err := n.fs.List(dataDir + "/evidence")
					c.must(err)
					return sizes[charterstore.BundleFile]
				}
				sound := size()
				fs.failing.Store(true)
				time.Sleep(2 * timeout)
				if size() == sound || size() > 9*sound {
					c.Errorf("the file has grown from %d bytes to %d", sound, size())
				}
				fs.failing.Store(false)
				time.Sleep(time.Second)
				if lost := n.store.CharterStore().Lost(); len(lost) > 0 || !n.covers(top) {
					c.Errorf("the disk reads again, and the node lacks %d charters and holds %+v", len(lost), n.Holding())
				}
			})
		})
	}
}

// hasAsked reports whether the node has had a wrong answer, or none, from a peer.
func (n *historyNode) hasAsked(peer ledger.Key) bool {
	return n.config.Health.Doubts(peer)
}
