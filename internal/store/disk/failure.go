package disk

import (
	"errors"
	"fmt"
	"sync/atomic"

	"example.com/kestrel/internal/store/disk/vfs"
)

var errClosed = errors.New("the store is closed")

// A Failure stops a store at the first write or sync that fails. Trying again would prove nothing:
// after a failed sync the kernel may have dropped the data, and the next sync may succeed without it.
// It is safe for concurrent use.
type Failure struct {
	dir    string
	err    atomic.Pointer[error]
	failed chan error
}

// NewFailure returns the Failure of a sound store in the given folder.
func NewFailure(dir string) *Failure { return &Failure{dir: dir, failed: make(chan error, 1)} }

// Note stops the store if err is not nil, and returns err.
func (f *Failure) Note(err error) error {
	if err == nil {
		return nil
	}
	explained := fmt.Errorf("the disk under %s has failed or is full; free space or replace it: %w", f.dir, err)
	if vfs.OutOfDescriptors(err) {
		explained = fmt.Errorf("no file can be opened under %s, though the disk may be sound; raise the limit on open files: %w", f.dir, err)
	}
	if f.err.CompareAndSwap(nil, &explained) {
		f.failed <- explained
	}
	return err
}

// Err returns why the store has stopped, or nil.
func (f *Failure) Err() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}

// Failed yields the first error that was noted.
func (f *Failure) Failed() <-chan error { return f.failed }

// Close stops the store, and does not report that on Failed.
func (f *Failure) Close() { f.err.Store(&errClosed) }
