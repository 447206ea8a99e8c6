//go:build unix

package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// Lock locks the folder itself, so that it writes nothing and works on a full disk.
func (OS) Lock(dir string) (io.Closer, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		err = ErrLocked
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", dir, err), f.Close())
	}
	return heldLock{f}, nil
}

type heldLock struct{ file *os.File }

// Close unlocks first, since a child process that is starting has a copy of the descriptor.
func (l heldLock) Close() error {
	_ = syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN) // closing does the same, a moment later
	return l.file.Close()
}
