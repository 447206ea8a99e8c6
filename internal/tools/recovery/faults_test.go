package recovery

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/kestrel/internal/store/disk/vfs"
)

// A faultyFS fails every read, or every write, once so many have been made. It spares the disk all syncs.
type faultyFS struct {
	vfs.OS
	readsLeft, writesLeft atomic.Int64
}

type faultyFile struct {
	vfs.File
	fs *faultyFS
}

const noFault = 1 << 40

func useFaultyDisks(t *testing.T) *faultyFS {
	f := new(faultyFS)
	f.mend()
	disks = f
	t.Cleanup(func() { disks = vfs.OS{} })
	return f
}

// mend reports whether anything has failed.
func (f *faultyFS) mend() bool { return min(f.readsLeft.Swap(noFault), f.writesLeft.Swap(noFault)) < 0 }

func (f *faultyFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	file, err := f.OS.Open(name, flags&^vfs.Direct)
	return faultyFile{file, f}, err
}

func (*faultyFS) MkdirAll(dir string) error { return os.MkdirAll(dir, 0o700) }
func (*faultyFS) SyncDir(string) error      { return nil }
func (faultyFile) Sync() error              { return nil }

func (f faultyFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.readsLeft.Add(-1) < 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func (f faultyFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.fs.writesLeft.Add(-1) < 0 {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

func contentsOf(t *testing.T, dir string) map[string]string {
	contents := map[string]string{}
	check(t, filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(name)
		contents[name] = string(data)
		return err
	}))
	return contents
}

func TestPlanningChangesNoSurvivorAndTakesNoFailedReadForALoss(t *testing.T) {
	faulty := useFaultyDisks(t)
	l, snapshot := sample()
	dir := survivor{top: 10}.write(t, l, snapshot)
	before := contentsOf(t, dir)
	for reads, failed := int64(0), true; failed; reads++ {
		faulty.readsLeft.Store(reads)
		var draft *Draft
		survivors, err := Open(t.Context(), l.Genesis, []string{dir}, "")
		if err == nil {
			draft, err = survivors.Draft(t.Context(), true)
			err = errors.Join(err, survivors.Close())
		}
		failed = faulty.mend()
		if failed && !errors.Is(err, syscall.EIO) || !failed && (err != nil || draft.Base().Height != 10) {
			t.Fatalf("after %d reads, failed: %v; planning gave %v", reads, failed, err)
		}
		if !maps.Equal(contentsOf(t, dir), before) {
			t.Fatalf("with %d reads, planning changed the folder", reads)
		}
	}
}
