package archiver

import (
	"os"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// alone returns a reader that knows nothing but genesis, and its lineage.
func (c *cluster) alone() (*archive.Reader, *ledger.Lineage) {
	lineage := ledger.NewLineage(c.log.Genesis)
	return archive.NewReader(c.open(), lineage), lineage
}

func (c *cluster) removeAll(kind archive.Kind) {
	for _, path := range c.objects(kind) {
		c.must(os.Remove(path))
	}
}

// checkpoint adds one, with a block after it, and waits until those are archived.
func (c *cluster) checkpoint() (snapshot *state.Snapshot) {
	c.locked(func() {
		snapshot = c.log.Checkpoint()
		c.snapshot = snapshot
	})
	c.grow(1)
	c.await("KeepFrom passes the last block", func() bool { return c.keepFrom() > c.top() })
	return snapshot
}

func (c *cluster) awaitSnapshot(want *state.Snapshot) {
	c.Helper()
	c.await("the archive alone gives the snapshot", func() bool {
		time.Sleep(time.Second)
		reader, _ := c.alone()
		names, err := reader.Snapshots(c.Context())
		c.must(err)
		return slices.ContainsFunc(names, func(n archive.Name) bool {
			_, err := reader.Snapshot(c.Context(), n)
			return n.High == want.Height && err == nil
		})
	})
}

func TestLostChartersAndLaterAnchorsAreArchived(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.start()
		c.grow(3)
		c.awaitArchived()
		time.Sleep(2 * snapshotEvery)
		c.locked(func() { c.dropped = c.log.Head().Height + 1 })
		c.must(os.Remove(c.objects(archive.Evidence)[0]))
		c.must(os.Remove(c.objects(archive.Outlines)[0]))
		c.removeAll("charters")
		c.await("the last block can be read from genesis alone", func() bool {
			time.Sleep(time.Second)
			reader, _ := c.alone()
			_, err := reader.Read(c.Context(), c.top(), 1)
			return err == nil
		})

		var anchor ledger.Link
		c.locked(func() { anchor = c.log.Anchor().Link() })
		c.await("a reader finds the anchor", func() bool {
			time.Sleep(time.Second)
			reader, lineage := c.alone()
			_, err := reader.Read(c.Context(), c.top(), 1)
			return err == nil && lineage.Has(anchor)
		})
	})
}

// An auditor reads nothing else, and no node need still hold the blocks.
func TestLostEvidenceIsMadeAgainFromTheOutlines(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.start()
		c.grow(3)
		c.awaitArchived()
		c.locked(func() { c.dropped = c.log.Head().Height + 1 })
		c.removeAll(archive.Evidence)
		c.await("the archive has its evidence again", func() bool {
			time.Sleep(time.Second)
			return c.firstLost(1) == 0
		})
	})
}

// A restore replays every block from its snapshot on.
func TestTheArchiveKeepsASnapshotThatARestoreCanGoOnFrom(t *testing.T) {
	for name, story := range map[string]struct {
		settings string
		spoil    func(c *cluster)
	}{
		"above a gap": {"", func(c *cluster) {
			c.locked(func() { c.dropped = c.log.Head().Height + 1 })
			for _, path := range c.bodiesOf(c.top()) {
				c.must(os.Remove(path))
			}
		}},
		"before the old one's blocks expire": {"?expire=2m", func(*cluster) { time.Sleep(time.Minute + time.Second) }},
		"in place of a lost one":             {"", func(c *cluster) { c.removeAll("snapshots") }},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 0, func(c *cluster) {
				c.settings = story.settings
				c.start()
				c.awaitSnapshot(c.checkpoint())
				story.spoil(c)
				c.awaitSnapshot(c.checkpoint())
			})
		})
	}
}
