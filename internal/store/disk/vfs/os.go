package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// Entries are patient data, so only the node's own user may read them.
const (
	fileMode = 0o600
	dirMode  = 0o700
)

// OS is the machine's file system.
type OS struct{}

// Open falls back to the page cache where direct I/O is refused.
func (OS) Open(name string, flags Flags) (File, error) {
	mode := os.O_RDONLY
	if flags&Write != 0 {
		mode = os.O_RDWR | os.O_CREATE
	}
	if flags&Direct != 0 {
		f, err := openFile(name, mode|directFlag)
		if err == nil {
			return osFile{f}, nil
		} else if !errors.Is(err, syscall.EINVAL) {
			return nil, err
		}
	}
	f, err := openFile(name, mode)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func openFile(name string, mode int) (*os.File, error) {
	return withDescriptor(func() (*os.File, error) { return os.OpenFile(name, mode, fileMode) })
}

// Rename replaces to, atomically.
func (OS) Rename(from, to string) error { return os.Rename(from, to) }

// Remove deletes a file.
func (OS) Remove(name string) error { return os.Remove(name) }

// MkdirAll makes a folder and its parents, durably.
func (o OS) MkdirAll(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := o.MkdirAll(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, dirMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return o.SyncDir(parent)
}

// List returns the size of each file in dir, by name.
func (OS) List(dir string) (map[string]int64, error) {
	entries, err := withDescriptor(func() ([]fs.DirEntry, error) { return os.ReadDir(dir) })
	if err != nil {
		return nil, err
	}
	sizes := make(map[string]int64, len(entries))
	for _, e := range entries {
		switch info, err := e.Info(); {
		case errors.Is(err, fs.ErrNotExist): // renamed since the folder was read
		case err != nil:
			return nil, err
		case !info.IsDir():
			sizes[e.Name()] = info.Size()
		}
	}
	return sizes, nil
}

// SyncDir makes the names in dir durable.
func (OS) SyncDir(dir string) error {
	if runtime.GOOS == "windows" { // which cannot, and runs only clients
		return nil
	}
	f, err := openFile(dir, os.O_RDONLY)
	if err != nil {
		return err
	}
	syncs.Add(1)
	return errors.Join(f.Sync(), f.Close())
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }

// Some file systems accept the direct flag and then refuse the I/O.

func (f osFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if errors.Is(err, syscall.EINVAL) && f.useCache() == nil {
		n, err = f.File.ReadAt(p, offset)
	}
	readBytes.Add(uint64(n)) //nolint:gosec // never negative
	return n, err
}

func (f osFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	if errors.Is(err, syscall.EINVAL) && f.useCache() == nil {
		n, err = f.File.WriteAt(p, offset)
	}
	writtenBytes.Add(uint64(n)) //nolint:gosec // never negative
	return n, err
}
