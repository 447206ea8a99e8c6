package archiver

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// storesAt returns a node's stores, if they are in another folder or their addresses have another query.
func (c *cluster) storesAt(dir, query string) *archive.Set {
	stores := map[string]*archive.Archive{}
	for _, name := range c.stores {
		a, err := archive.Open("file://"+filepath.Join(dir, name)+query, c.log.ID)
		c.must(err)
		stores[name] = a
	}
	return archive.SetOf(stores, c.membership)
}

// loseBodies takes a block's bodies out of every store, and returns the blocks that go with it.
func (c *cluster) loseBodies(h ledger.Height) (lost ranges.Range) {
	paths, err := filepath.Glob(filepath.Join(c.dir, "*", "*", string(archive.Bodies), "*/*/*/[0-9]*"))
	c.must(err)
	for _, path := range paths {
		var blocks ranges.Range
		_, err := fmt.Sscanf(strings.TrimLeft(filepath.Base(path), "0"), "%d-%d", &blocks.High, &blocks.Low)
		if c.must(err); blocks.Has(h) {
			c.must(os.Remove(path))
			lost = blocks
		}
	}
	return lost
}

// startWithGap returns once the nodes know that no store has the blocks around one, which no node has either.
func (c *cluster) startWithGap(h ledger.Height) (gap ranges.Range) {
	c.start()
	c.grow(6)
	c.awaitTrimmed()
	c.locked(func() { c.dropped = c.top + 1 })
	gap = c.loseBodies(h)
	for _, n := range c.nodes {
		c.await("a node knows of the gap", func() bool { return n.says("has lost") })
	}
	return gap
}

func TestAGapIsDeclaredByAMajorityOrNotAtAll(t *testing.T) {
	for _, setting := range []string{"lost", "from", "expire", "discard"} {
		t.Run(setting, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				gap := c.startWithGap(5)
				query := map[string]string{"lost": fmt.Sprintf("?lost=%d-%d", gap.Low, gap.High), "from": fmt.Sprint("?from=", gap.High+1), "expire": "?expire=1s"}[setting]
				declareAt := func(nodes int) {
					c.configure = func(node int, config *Config) {
						if node < nodes {
							config.Stores, config.Discard = c.storesAt(c.dir, query), setting == "discard"
						}
					}
					c.start()
				}
				declareAt(acceptors / 2)
				time.Sleep(time.Minute)
				if now := c.membership().Custody; len(now.Lost) > 0 || now.ExpiredBelow > 1 {
					c.Fatalf("a minority has declared a gap: %+v", now)
				}
				for i, n := range c.nodes {
					if c.mayDropAll(n) || !n.Failing() {
						c.Fatalf("node %d goes by a minority's settings, and says %q", i, n.Problems())
					}
				}
				declareAt(acceptors/2 + 1)
				for _, n := range c.nodes[acceptors/2+1:] {
					c.await("the nodes with no such setting go by it", func() bool { return c.mayDropAll(n) && len(n.Problems()) == 0 })
				}
			}, bothVersions...)
		})
	}
}

func TestWritingOffAGapFreesTheDisksAndLeavesTheBlocksBelowItGuarded(t *testing.T) {
	simulate(t, func(c *cluster) {
		gap := c.startWithGap(13)
		c.query = fmt.Sprintf("?lost=%d-%d", gap.Low, gap.High)
		c.start()
		n := c.nodes[0]
		c.await("all is well", func() bool { return c.mayDropAll(n) && len(n.Problems()) == 0 })
		n.Observe(archive.Inventory{}) // it has dropped them
		c.loseBodies(4)
		c.await("a loss below the gap is found", func() bool { return n.says("has lost") })
		if c.mayDropAll(n) {
			c.Error("a node that still held those blocks could drop them")
		}
	}, bothVersions...)
}

func TestWhatMayExpireOrIsWrittenOffIsNotMissed(t *testing.T) {
	for query, kinds := range map[string][]archive.Kind{"?expire=1m": {archive.Bodies, archive.Outlines}, "?from=100": {archive.Evidence}} {
		t.Run(query[1:], func(t *testing.T) {
			simulate(t, func(c *cluster) {
				c.query = query
				c.start()
				c.grow(3)
				c.await("KeepFrom passes the last block", func() bool { return c.membership().KeepFrom > c.top })
				old := slices.Concat(c.objects(kinds[0]), c.objects(kinds[len(kinds)-1]))
				time.Sleep(time.Minute)
				c.locked(func() { c.dropped = c.top + 1 })
				for _, path := range old {
					c.must(os.RemoveAll(path))
				}
				n := c.nodes[0]
				c.await("a node may drop the log", func() bool { return c.mayDropAll(n) })
				for range 60 {
					if time.Sleep(time.Second); !c.mayDropAll(n) || len(n.Problems()) > 0 {
						c.Fatalf("the node says %q", n.Problems())
					}
				}
			}, bothVersions...)
		})
	}
}

// A recovery that declares a loss raises KeepFrom past it, though the store is only a backup.
func TestABackupIsMendedBelowADeclaredLoss(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.startBackup()
		lost := c.top
		c.locked(func() {
			c.adjust = func(_ int, status *paxos.Status) {
				status.Membership = new(*status.Membership)
				status.Membership.Custody.Lost, status.Membership.KeepFrom = ranges.Ranges{{Low: lost, High: lost}}, lost+1
			}
		})
		c.must(os.Remove(c.objects(archive.Bodies)[1]))
		c.await("it is mended", func() bool { return c.whole(state.MainStore) && !c.nodes[0].Failing() })
	}, bothVersions...)
}
