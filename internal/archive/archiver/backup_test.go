package archiver

import (
	"errors"
	"os"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// startBackup returns once the nodes know that a store which is only a backup has the whole log.
func (c *cluster) startBackup() {
	c.strict = true
	c.start()
	c.grow(4)
	c.await("the backup has the log", func() bool { return c.firstLost(1) == 0 })
	time.Sleep(3 * choreEvery)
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
			simulate(t, 3, 0, func(c *cluster) {
				c.startBackup()
				c.locked(func() { c.dropped = 100 })
				harm(c)
				c.await("a node says so", func() bool { return c.nodes[0].says("has lost") && c.nodes[0].Failing() })
				c.locked(func() { c.dropped = 0 })
				c.await("it is mended", func() bool { return c.firstLost(1) == 0 && !c.nodes[0].Failing() })
				if c.keepFrom() != 1 {
					c.Errorf("KeepFrom is %d", c.keepFrom())
				}
			})
		})
	}
}

func TestABackupIsMendedBelowADeclaredLoss(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.startBackup()
		lost := c.top()
		c.locked(func() {
			membership := *c.membership
			membership.Custody.Lost = disk.Ranges{{Low: lost, High: lost}}
			membership.KeepFrom = lost + 1
			c.membership = &membership
		})
		c.must(os.Remove(c.objects(archive.Bodies)[1]))
		c.await("it is mended", func() bool { return c.firstLost(1) == 0 && !c.nodes[0].Failing() })
	})
}

func TestABackupThatIsUnmountedIsMissed(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.startBackup()
		c.must(errors.Join(os.Rename(c.dir, c.dir+".away"), os.Mkdir(c.dir, 0o700)))
		c.await("a node says so", func() bool { return c.nodes[0].says("has no marker") && c.nodes[0].Failing() })
		c.must(errors.Join(os.Remove(c.dir), os.Rename(c.dir+".away", c.dir)))
		c.await("the report ends", func() bool { return !c.nodes[0].Failing() })
	})
}

func TestABackupGetsSnapshots(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.settings = "?expire=2m"
		c.startBackup()
		c.awaitSnapshot(c.addCheckpoint())
		time.Sleep(time.Minute + time.Second)
		c.awaitSnapshot(c.addCheckpoint())
	})
}
