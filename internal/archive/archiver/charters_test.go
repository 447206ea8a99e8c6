package archiver

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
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
func (c *cluster) checkpoint() *state.Snapshot {
	snapshot := c.addCheckpoint()
	c.await("KeepFrom passes the last block", func() bool { return c.keepFrom() > c.top() })
	return snapshot
}

func (c *cluster) addCheckpoint() (snapshot *state.Snapshot) {
	c.locked(func() {
		snapshot = c.log.Checkpoint()
		c.snapshot = snapshot
	})
	c.grow(1)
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

// A quiet log may make no checkpoint for longer than its outlines last.
func TestTheOutlinesSinceTheLastCheckpointOutliveTheirExpiry(t *testing.T) {
	for name, checkpoints := range map[string]bool{"after a checkpoint": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 0, func(c *cluster) {
				c.settings = "?expire=2m"
				c.start(0, 1)
				c.grow(2)
				first := ledger.Height(1)
				if checkpoints {
					first = c.checkpoint().Height
				}
				c.awaitArchived()
				time.Sleep(time.Minute + 4*snapshotEvery)
				copies := len(c.objects("replay"))
				time.Sleep(listingLasts + 2*snapshotEvery)
				if more := len(c.objects("replay")) - copies; more > 0 {
					c.Errorf("a second look has stored %d more copies", more)
				}
				c.nodes[0].stop()
				c.nodes[1].stop()
				c.removeAll(archive.Outlines)
				c.removeAll(archive.Bodies)
				reader, _ := c.alone()
				for h := first; h < c.keepFrom(); h++ {
					if _, err := reader.Outlines(c.Context(), h, 1); err != nil {
						c.Errorf("block %d: %v", h, err)
					}
				}
				if _, err := reader.Outlines(c.Context(), 1, 1); checkpoints && err == nil {
					c.Error("an outline from before the checkpoint has not expired")
				}
			})
		})
	}
}

func TestLostOutlinesAreStoredAgainThoughACopyIsKept(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.settings = "?expire=20m"
		c.start()
		c.grow(2)
		c.awaitArchived()
		time.Sleep(time.Minute + 4*snapshotEvery)
		if len(c.objects("replay")) == 0 {
			c.Fatal("no copy is kept")
		}
		c.removeAll(archive.Outlines)
		reader, _ := c.alone()
		c.await("the outlines are stored again", func() bool {
			gaps, err := reader.Gaps(c.Context(), archive.Outlines, disk.Range{Low: 1, High: c.keepFrom() - 1})
			return err == nil && len(gaps) == 0
		})
	})
}

func TestASegmentIsStoredAgainFromItsBodiesAlone(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.start()
		c.grow(2)
		c.awaitArchived()
		c.locked(func() { c.bodiesDropped = c.log.Head().Height + 1 })
		c.removeAll(archive.Evidence)
		c.removeAll(archive.Outlines)
		c.await("the archive is whole again", func() bool {
			time.Sleep(choreEvery) // each look verifies signatures
			return c.firstLost(1) == 0
		})
	})
}

// After a restore, no node has the headers of the old blocks.
func TestASegmentThatHasOnlyItsBodiesIsJudgedByTheBlockAbove(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.grow(2)
		k := c.keeper(0)
		marker := ledger.Hash{1}
		c.must(k.archive.Mark(c.Context(), marker))
		_, err := k.archive.Put(c.Context(), marker, c.log.Lineage, archive.Spans{*c.log.Span(1, 3)})
		c.must(err)
		c.removeAll(archive.Evidence)
		c.removeAll(archive.Outlines)
		var above ledger.Header
		k.config.Proposal = func(ledger.Height) (*ledger.Proposal, error) { return nil, errMissing }
		k.config.Ancestor = func(_ context.Context, h ledger.Height) (*ledger.Header, error) {
			if h != above.Height {
				return nil, errMissing
			}
			return &above, nil
		}

		above = c.log.Block(4).Header
		above.Parent[0]++
		if err := k.salvage(c.Context(), marker, 3); err == nil || c.firstLost(1) != 1 {
			c.Fatalf("a segment of another branch is stored again: %v", err)
		}
		above = c.log.Block(4).Header
		if err := k.salvage(c.Context(), marker, 3); err != nil || c.firstLost(1) != 4 {
			c.Errorf("the segment is not stored again: %v", err)
		}
	})
}

func TestALogThatDiscardsGetsASnapshotAboveWhatTheArchiveMissed(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.discard = true
		c.start()
		c.awaitSnapshot(c.checkpoint())
		c.must(os.Rename(c.dir, c.dir+".away"))
		c.grow(2)
		c.locked(func() {
			c.membership = new(*c.membership)
			c.membership.KeepFrom = c.log.Head().Height + 1
			c.bodiesDropped = c.membership.KeepFrom
		})
		time.Sleep(2 * choreEvery)
		c.must(os.Rename(c.dir+".away", c.dir))
		c.awaitSnapshot(c.checkpoint())
	})
}
