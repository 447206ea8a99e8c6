//go:build unix

package vfs

import (
	"os/exec"
	"testing"
)

// A child has a copy of every descriptor until it has started its program.
func TestAClosedLockIsFreeWhileChildrenStart(t *testing.T) {
	dir, done := t.TempDir(), make(chan struct{})
	go func() {
		defer close(done)
		for range 100 {
			_ = exec.Command("true").Run()
		}
	}()
	defer func() { <-done }()
	for {
		select {
		case <-done:
			return
		default:
		}
		lock, err := OS{}.Lock(dir)
		if err == nil {
			err = lock.Close()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}
