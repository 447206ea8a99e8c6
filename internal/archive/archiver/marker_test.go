package archiver

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Until a marker is recorded, each node takes whatever is at its address for the store.
func TestNothingIsDroppedToPlacesThatTheNodesDoNotShare(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.configure = func(node int, config *Config) { config.Stores = c.storesAt(filepath.Join(c.dir, fmt.Sprint(node)), "") }
		c.start()
		c.grow(3)
		n := c.nodes[0]
		if time.Sleep(archive.MaxLag + 5*time.Second); c.membership().KeepFrom != 1 || c.mayDropAll(n) || !n.says("behind the log") {
			c.Errorf("KeepFrom is %d, and a node says %q", c.membership().KeepFrom, n.Problems())
		}
	}, bothVersions...)
}

func TestAnOnlyStoreThatIsLostIsFilledAgainOnceItIsMarked(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.stores, c.copies = c.stores[:1], 1
		c.start()
		c.grow(4)
		c.awaitTrimmed()
		marker, err := c.open(state.MainStore).Marker(c.Context())
		c.must(err)
		c.unmount(state.MainStore)
		n := c.nodes[0]
		c.await("the status gives the command", func() bool { return n.says("kestrel archive mark") })
		if time.Sleep(time.Minute); len(c.objects(archive.Bodies)) > 0 || c.mayDropAll(n) {
			c.Fatal("the empty place is taken for the store")
		}
		c.must(c.open(state.MainStore).Mark(c.Context(), marker))
		c.await("it is whole again", func() bool { return c.whole(state.MainStore) && len(n.Problems()) == 0 })
	}, bothVersions...)
}

// The test has one file system, so it is the nodes that cannot place the folder there.
func TestAFolderThatIsEmptyAtTheStartIsFilledOnlyByNodesThatHaveSeenItsMarkerThere(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.start()
		c.grow(4)
		c.awaitTrimmed()
		emptyWhileStopped := func() {
			for _, n := range c.nodes {
				n.stop()
			}
			c.must(os.RemoveAll(c.path("second")))
			c.must(os.Mkdir(c.path("second"), 0o700))
		}
		marker := c.membership().Store("second").Marker
		emptyWhileStopped()
		c.start()
		c.await("the wiped store is filled", func() bool { return c.membership().Store("second").Marker != marker && c.whole("second") })

		emptyWhileStopped()
		for i := range c.nodes {
			c.must(os.Remove(filepath.Join(c.dataDir(i), volumesFile)))
		}
		c.start()
		time.Sleep(time.Minute)
		if written, err := os.ReadDir(c.path("second")); err != nil || len(written) > 0 || !c.nodes[0].says("mount it") {
			c.Errorf("the mount point has %v (%v), and a node says %q", written, err, c.nodes[0].Problems())
		}
	}, ledger.Protocol9)
}
