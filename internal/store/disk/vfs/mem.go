package vfs

import (
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// sectorBytes is the unit in which a crash keeps or loses unsynced writes.
const sectorBytes = 512

// Mem is a file system in memory that knows what has been synced.
type Mem struct {
	mu      sync.Mutex
	names   map[string]*memFile
	durable map[string]*memFile // the names as of each folder's last sync
	locked  map[string]bool
	before  func(name string) error
	size    int64 // 0 for no limit
}

// NewMem returns an empty file system, in which every folder exists.
func NewMem() *Mem {
	return &Mem{names: map[string]*memFile{}, durable: map[string]*memFile{}, locked: map[string]bool{}}
}

// Intercept has before called ahead of every write, sync, rename and removal.
// It may block, call Crash, or fail the operation. Several goroutines may be in it at once.
func (m *Mem) Intercept(before func(name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.before = before
}

// Crash returns what a loss of power now would leave. It asks keep about each
// name and each sector that has changed since it was synced.
func (m *Mem) Crash(keep func() bool) *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	after := NewMem()
	either := maps.Clone(m.durable)
	maps.Copy(either, m.names)
	for _, name := range slices.Sorted(maps.Keys(either)) {
		f := m.durable[name]
		if f != m.names[name] && keep() {
			f = m.names[name]
		}
		if f != nil {
			data := f.surviving(keep)
			after.names[name] = &memFile{fs: after, data: data, synced: slices.Clone(data)}
		}
	}
	after.durable = maps.Clone(after.names)
	return after
}

// CrashesDuring returns what a loss of power would leave ahead of each change that anyone
// makes while work runs, and after it: once with all that is not synced, and once with none.
func (m *Mem) CrashesDuring(work func()) []*Mem {
	var mu sync.Mutex
	var crashes []*Mem
	crash := func() {
		all := m.Crash(func() bool { return true })
		none := m.Crash(func() bool { return false })
		mu.Lock()
		defer mu.Unlock()
		crashes = append(crashes, all, none)
	}
	m.Intercept(func(string) error {
		crash()
		return nil
	})
	work()
	m.Intercept(nil)
	crash()
	mu.Lock() // a change in the background may still be on its way through crash
	defer mu.Unlock()
	return slices.Clone(crashes)
}

func (m *Mem) change(name string, do func() error) error {
	m.mu.Lock()
	before := m.before
	m.mu.Unlock()
	if before != nil {
		if err := before(name); err != nil {
			return err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return do()
}

func missing(name string) error { return &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist} }

// Open opens a file.
func (m *Mem) Open(name string, flags Flags) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.names[name] == nil {
		if flags&Write == 0 {
			return nil, missing(name)
		}
		m.names[name] = &memFile{fs: m}
	}
	return memHandle{m.names[name], name}, nil
}

// Rename replaces to.
func (m *Mem) Rename(from, to string) error {
	return m.change(from, func() error {
		if m.names[from] == nil {
			return missing(from)
		}
		m.names[to] = m.names[from]
		delete(m.names, from)
		return nil
	})
}

// Remove deletes a file.
func (m *Mem) Remove(name string) error {
	return m.change(name, func() error {
		if m.names[name] == nil {
			return missing(name)
		}
		delete(m.names, name)
		return nil
	})
}

// MkdirAll has nothing to do.
func (m *Mem) MkdirAll(string) error { return nil }

// List returns the size of each file in dir, by name.
func (m *Mem) List(dir string) (map[string]int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	sizes := map[string]int64{}
	for name, f := range m.names {
		if filepath.Dir(name) == dir {
			sizes[filepath.Base(name)] = int64(len(f.data))
		}
	}
	return sizes, nil
}

// SyncDir makes the names in dir durable.
func (m *Mem) SyncDir(dir string) error {
	return m.change(dir, func() error {
		maps.DeleteFunc(m.durable, func(name string, _ *memFile) bool { return filepath.Dir(name) == dir })
		for name, f := range m.names {
			if filepath.Dir(name) == dir {
				m.durable[name] = f
			}
		}
		return nil
	})
}

// Lock holds dir until the result is closed.
func (m *Mem) Lock(dir string) (io.Closer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.locked[dir] {
		return nil, ErrLocked
	}
	m.locked[dir] = true
	return memLock{m, dir}, nil
}

type memLock struct {
	fs  *Mem
	dir string
}

func (l memLock) Close() error {
	l.fs.mu.Lock()
	defer l.fs.mu.Unlock()
	delete(l.fs.locked, l.dir)
	return nil
}

type memFile struct {
	fs           *Mem
	data, synced []byte
}

func (f *memFile) surviving(keep func() bool) []byte {
	data := slices.Clone(f.synced)
	for at := 0; at < len(f.data); at += sectorBytes {
		end := min(at+sectorBytes, len(f.data))
		if (end > len(f.synced) || !slices.Equal(f.data[at:end], f.synced[at:end])) && keep() {
			data = overwrite(data, f.data[at:end], at)
		}
	}
	return data
}

func overwrite(data, p []byte, at int) []byte {
	data = append(data, make([]byte, max(0, at+len(p)-len(data)))...)
	copy(data[at:], p)
	return data
}

type memHandle struct {
	*memFile
	name string
}

func (h memHandle) ReadAt(p []byte, offset int64) (int, error) {
	h.fs.mu.Lock()
	defer h.fs.mu.Unlock()
	n := copy(p, h.data[min(int(offset), len(h.data)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (h memHandle) WriteAt(p []byte, offset int64) (n int, err error) {
	err = h.fs.change(h.name, func() error {
		if growth := offset + int64(len(p)-len(h.data)); growth > 0 && h.fs.size > 0 && growth > h.fs.free() {
			return &fs.PathError{Op: "write", Path: h.name, Err: syscall.ENOSPC}
		}
		h.data = overwrite(h.data, p, int(offset))
		n = len(p)
		return nil
	})
	return n, err
}

func (h memHandle) Sync() error {
	return h.fs.change(h.name, func() error {
		h.synced = append(h.synced[:0], h.data...)
		return nil
	})
}

func (h memHandle) Size() (int64, error) {
	h.fs.mu.Lock()
	defer h.fs.mu.Unlock()
	return int64(len(h.data)), nil
}

func (memHandle) Close() error { return nil }

// SetSize makes it a disk that can fill. A write that would grow the files past the size fails.
func (m *Mem) SetSize(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.size = bytes
}

// Space cannot tell until the size is set.
func (m *Mem) Space(string) (free, size int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.free(), m.size
}

func (m *Mem) free() int64 {
	free := m.size
	for _, f := range m.names {
		free -= int64(len(f.data))
	}
	return max(free, 0)
}
