package history

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk/vfs"
)

// A blindFS fails every read of the proposals, while it is told to.
type blindFS struct {
	vfs.FS
	blind *atomic.Bool
}

type blindFile struct {
	vfs.File
	blind *atomic.Bool
}

func (fs blindFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	file, err := fs.FS.Open(name, flags)
	if err == nil && strings.HasSuffix(name, ".proposals") {
		file = blindFile{file, fs.blind}
	}
	return file, err
}

func (f blindFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.blind.Load() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

// Only the leaver has the headers that lead through the gap, to blocks that are not written off.
func TestALeaverThatCannotReadItsEvidenceIsWaitedFor(t *testing.T) {
	simulate(t, 126, func(c *historyCluster) {
		config := c.gapped("?lost=41-50", 50)
		c.log.State.Membership.Members[1].Standing = state.Leaving
		c.start(1, Config{}).follow(1, 126).stop()
		var blind atomic.Bool
		c.nodes[1].faultyFS = blindFS{c.nodes[1].fs, &blind}
		c.start(1, Config{})
		blind.Store(true)
		n := c.start(0, config).follow(121, 126)
		if time.Sleep(timeout); n.covers(126) {
			c.Fatalf("it would release the leaver, and has only the evidence of %v", n.store.Inventory().Proven)
		}
		blind.Store(false)
		c.await("it has the evidence", func() bool { return n.covers(126) && n.store.Inventory().Proven.Has(1) })
	})
}
