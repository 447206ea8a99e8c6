package archiver

import (
	"os"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/slowtest"
)

// startBackup returns once the nodes know that stores which are only backups have the whole log.
func (c *cluster) startBackup() {
	c.strict = true
	c.start()
	c.grow(4)
	c.await("the backup has the log", func() bool { return c.whole(c.stores...) })
	time.Sleep(3 * lookEvery)
}

// The log is longer than the uploaders' window, and they all restart.
func TestNothingIsLeftToAnArchiveThatAllowsDeletes(t *testing.T) {
	slowtest.Mark(t)
	simulate(t, func(c *cluster) {
		c.strict = true
		c.start()
		for _, segments := range []int{270, 2} {
			c.grow(segments)
			if time.Sleep(2 * archive.MaxLag); !c.whole(c.stores...) {
				c.Error("the backup lacks a block")
			}
			if n := c.nodes[0]; c.membership().KeepFrom != 1 || c.mayDropAll(n) || !n.says("so no disk is freed") || n.Failing() {
				c.Errorf("KeepFrom is %d, and a node says %q and %q", c.membership().KeepFrom, n.Problems(), n.Caveats())
			}
			objects := len(c.objects(archive.Bodies))
			c.start()
			if time.Sleep(archive.MaxLag); len(c.objects(archive.Bodies)) != objects {
				c.Errorf("a restart has made %d objects of %d", len(c.objects(archive.Bodies)), objects)
			}
		}
	}, bothVersions...)
}

// The log has been trimmed under other settings.
func TestNothingMoreIsDroppedToAnArchiveThatAllowsDeletes(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.start()
		c.grow(2)
		c.awaitTrimmed()
		c.strict = true
		c.start()
		n, keepFrom := c.nodes[0], c.membership().KeepFrom
		for range 10 {
			if time.Sleep(time.Second); c.mayDropAll(n) {
				c.Fatal("a node may drop the log")
			}
		}
		c.grow(2)
		if time.Sleep(archive.MaxLag); c.membership().KeepFrom != keepFrom || !n.Failing() || !n.says("deletable_archive") || !c.whole(c.stores...) {
			c.Errorf("KeepFrom has gone from %d to %d, and a node says %q", keepFrom, c.membership().KeepFrom, n.Problems())
		}
	}, bothVersions...)
}

func TestABackupIsMended(t *testing.T) {
	for name, harm := range map[string]func(*cluster){
		"it rots": func(c *cluster) { c.flipBit(c.objects(archive.Bodies)[2]) },
		"it loses a segment": func(c *cluster) {
			for _, kind := range []archive.Kind{archive.Evidence, archive.Outlines, archive.Bodies} {
				c.must(os.Remove(c.objects(kind)[2]))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				c.startBackup()
				c.locked(func() { c.dropped = 100 })
				harm(c)
				if len(c.stores) == 1 {
					c.await("a node says so", func() bool { return c.nodes[0].says("has lost") && c.nodes[0].Failing() })
					c.locked(func() { c.dropped = 0 })
				}
				c.await("it is mended", func() bool { return c.whole(c.stores...) && !c.nodes[0].Failing() })
				if keepFrom := c.membership().KeepFrom; keepFrom != 1 {
					c.Errorf("KeepFrom is %d", keepFrom)
				}
			}, bothVersions...)
		})
	}
}

func TestABackupThatIsUnmountedIsMissed(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.startBackup()
		mount := c.unmount(state.MainStore)
		c.await("a node says so", func() bool { return c.nodes[0].says("has no marker") && c.nodes[0].Failing() })
		mount()
		c.await("the report ends", func() bool { return !c.nodes[0].Failing() })
	}, bothVersions...)
}

func TestABackupGetsSnapshots(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.startBackup()
		c.locked(func() { c.snapshot = c.log.Checkpoint() })
		c.grow(1)
		for _, store := range c.stores {
			c.await(store+" has the snapshot", func() bool {
				reader := archive.NewReader(c.open(store), c.log.Lineage.Branch())
				names, err := reader.Snapshots(c.Context())
				if c.must(err); len(names) == 0 {
					return false
				}
				_, err = reader.Snapshot(c.Context(), names[0])
				return err == nil
			})
		}
	}, bothVersions...)
}
