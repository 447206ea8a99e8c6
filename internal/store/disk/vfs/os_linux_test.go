package vfs

import (
	"errors"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The crash tests run on Mem, so only these show that the real file system is asked to sync.
// The kernel refuses to sync a device such as this, and the refusal shows that it was asked.
func TestASyncReachesTheKernel(t *testing.T) {
	f, err := OS{}.Open("/dev/null", 0)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for what, err := range map[string]error{"a file": f.Sync(), "a folder": OS{}.SyncDir("/dev/null")} {
		if !errors.Is(err, unix.EINVAL) {
			t.Errorf("syncing %s gives %v", what, err)
		}
	}
}

func TestANewFoldersParentIsSynced(t *testing.T) {
	parent := t.TempDir()
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err == nil {
		defer unix.Close(events)
		_, err = unix.InotifyAddWatch(events, parent, unix.IN_OPEN)
	}
	if err != nil {
		t.Skip("needs inotify:", err)
	}
	if err := (OS{}).MkdirAll(filepath.Join(parent, "new")); err != nil {
		t.Fatal(err)
	}
	if _, err := unix.Read(events, make([]byte, 4096)); err != nil {
		t.Errorf("the parent was never opened, as it must be to be synced: %v", err)
	}
}
