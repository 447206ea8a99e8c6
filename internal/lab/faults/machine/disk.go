package machine

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/internal/store/disk/vfs"
)

// syncTime leaves writes unsynced for long enough that a loss of power finds some.
const syncTime = 2 * time.Millisecond

// A disk is a real folder that keeps a shadow, from which LosePower can undo all that
// was not synced. It never really syncs, so runs do not depend on the machine's disk.
type disk struct {
	vfs.OS
	shadow shadow
	state  func() Disk

	mu sync.Mutex // orders changes, so that the shadow follows them one at a time
}

func newDisk(dataDir string, state func() Disk) (*disk, error) {
	d := &disk{shadow: shadow(dataDir), state: state}
	if _, err := os.Stat(d.shadow.path()); errors.Is(err, fs.ErrNotExist) {
		return d, Settle(dataDir)
	}
	return d, d.shadow.reopen()
}

func (d *disk) change(do func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return do()
}

func (d *disk) Open(name string, flags vfs.Flags) (vfs.File, error) {
	if flags&vfs.Write == 0 {
		return d.OS.Open(name, 0)
	}
	f := &file{disk: d, name: name}
	err := d.change(func() (err error) {
		if f.inode, err = inodeOf(name); errors.Is(err, fs.ErrNotExist) {
			if d.state().Full {
				return &fs.PathError{Op: "open", Path: name, Err: syscall.ENOSPC}
			}
			f.inode, err = d.shadow.create(name)
		}
		if err == nil {
			f.File, err = d.OS.Open(name, vfs.Write)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (d *disk) Rename(from, to string) error {
	return d.change(func() error { return os.Rename(from, to) })
}

func (d *disk) Remove(name string) error {
	return d.change(func() error { return os.Remove(name) })
}

func (d *disk) MkdirAll(dir string) error { return os.MkdirAll(dir, 0o700) }

func (d *disk) SyncDir(dir string) error {
	return d.sync(dir, func() error { return d.shadow.syncNames(filepath.Clean(dir)) })
}

func (d *disk) sync(name string, do func() error) error {
	state := d.state()
	time.Sleep(syncTime + state.SyncDelay)
	if state.FailSyncs {
		return &fs.PathError{Op: "sync", Path: name, Err: syscall.EIO}
	}
	return d.change(do)
}

// A file is open for writing.
type file struct {
	vfs.File
	disk  *disk
	name  string
	inode inode
}

// WriteAt on a full disk writes a part, as a real one may.
func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	var full error
	if f.disk.state().Full {
		p, full = p[:len(p)/2], &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	}
	err = f.disk.change(func() error {
		if err := f.disk.shadow.noteWrite(f.inode, f.File, offset, int64(len(p))); err != nil {
			return err
		}
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, errors.Join(err, full)
}

func (f *file) Sync() error {
	return f.disk.sync(f.name, func() error { return f.disk.shadow.forgetWrites(f.inode) })
}
