package node

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/store/disk/vfs"
)

// A fullDisk has only the room that removals have made.
type fullDisk struct {
	vfs.FS
	free atomic.Int64
}

func (d *fullDisk) Remove(name string) error {
	if f, err := d.FS.Open(name, 0); err == nil {
		defer f.Close()
		size, _ := f.Size()
		d.free.Add(size)
	}
	return d.FS.Remove(name)
}

func (d *fullDisk) Open(name string, flags vfs.Flags) (vfs.File, error) {
	f, err := d.FS.Open(name, flags)
	return fullFile{f, d}, err
}

type fullFile struct {
	vfs.File
	disk *fullDisk
}

func (f fullFile) WriteAt(p []byte, offset int64) (int, error) {
	size, _ := f.Size()
	growth := max(0, offset+int64(len(p))-size)
	if growth > f.disk.free.Load() {
		return 0, syscall.ENOSPC
	}
	f.disk.free.Add(-growth)
	return f.File.WriteAt(p, offset)
}

// Retention runs only while the stores can write.
func TestKnownBugANodeCannotFreeItsFullDisk(t *testing.T) {
	l, files := ledgertest.New(1, 3, 0), vfs.NewMem()
	open := func(fs vfs.FS) error {
		n := &node{machine: Machine{FS: fs}, config: &config.Node{DataDir: "/data"}, lineage: l.Lineage, log: slog.New(slog.DiscardHandler)}
		if _, err := n.openStores(); err != nil {
			return err
		}
		defer n.store.Close()
		defer n.packs.Close()
		synced := make(chan struct{})
		n.store.Write([]chain.Write{{Block: l.Block(1).Block}}, func() { close(synced) })
		select {
		case <-synced:
			return nil
		case err := <-n.store.Failed():
			return err
		}
	}
	if err := open(files); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, open(&fullDisk{FS: files}), syscall.ENOSPC.Error())
}
