package vfs

import (
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
)

// ErrReadOnly reports an attempt to change a [ReadOnly] file system.
var ErrReadOnly = errors.New("the folder is open only for reading")

// ReadOnly is a view of a file system that refuses every change, and remembers whether any read has failed.
type ReadOnly struct {
	fs     FS
	failed atomic.Pointer[error]
}

// NewReadOnly returns a view of a file system.
func NewReadOnly(of FS) *ReadOnly { return &ReadOnly{fs: of} }

// Err returns the first failure to read. If there is one, what seemed to be missing may be there.
func (r *ReadOnly) Err() error {
	if err := r.failed.Load(); err != nil {
		return *err
	}
	return nil
}

func (r *ReadOnly) note(err error) error {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
		r.failed.CompareAndSwap(nil, &err)
	}
	return err
}

// Open opens a file, but not for writing.
func (r *ReadOnly) Open(name string, flags Flags) (File, error) {
	if flags&Write != 0 {
		return nil, ErrReadOnly
	}
	file, err := r.fs.Open(name, flags)
	if err != nil {
		return nil, r.note(err)
	}
	return readOnlyFile{file, r}, nil
}

// List returns the size of each file in dir, by name.
func (r *ReadOnly) List(dir string) (map[string]int64, error) {
	sizes, err := r.fs.List(dir)
	return sizes, r.note(err)
}

// Lock holds dir, which changes nothing in it.
func (r *ReadOnly) Lock(dir string) (io.Closer, error) { return r.fs.Lock(dir) }

// Rename is refused.
func (*ReadOnly) Rename(string, string) error { return ErrReadOnly }

// Remove is refused.
func (*ReadOnly) Remove(string) error { return ErrReadOnly }

// MkdirAll is refused.
func (*ReadOnly) MkdirAll(string) error { return ErrReadOnly }

// SyncDir is refused.
func (*ReadOnly) SyncDir(string) error { return ErrReadOnly }

type readOnlyFile struct {
	File
	fs *ReadOnly
}

func (f readOnlyFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, f.fs.note(err)
}

func (f readOnlyFile) Size() (int64, error) {
	size, err := f.File.Size()
	return size, f.fs.note(err)
}

// Space is that of the file system.
func (r *ReadOnly) Space(dir string) (free, size int64) { return r.fs.Space(dir) }
