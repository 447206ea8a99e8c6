package vfs

import (
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAShortageOfDescriptorsIsWaitedOut(t *testing.T) {
	dir := t.TempDir()
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	open := func() error {
		f, err := OS{}.Open(filepath.Join(dir, "segment"), Write)
		if err == nil {
			err = f.Close()
		}
		return err
	}
	if err := open(); err != nil { // Go's poller takes its own descriptors at the first open
		t.Fatal(err)
	}
	during := func(shortage time.Duration, call func() error) (err error) {
		synctest.Test(t, func(t *testing.T) {
			if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}); err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(shortage, func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) })
			err = call()
			time.Sleep(2 * shortage)
		})
		return err
	}
	for name, call := range map[string]func() error{
		"Open":    open,
		"SyncDir": func() error { return OS{}.SyncDir(dir) },
		"List":    func() error { _, err := OS{}.List(dir); return err },
	} {
		if err := during(descriptorWait/2, call); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if err := during(2*descriptorWait, call); !OutOfDescriptors(err) {
			t.Errorf("%s, in a lasting shortage: %v", name, err)
		}
	}
}
