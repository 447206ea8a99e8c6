// Package vfs is the one seam between the store and a file system. Tests and
// fault runs put their own FS here to lose unsynced writes, or to slow or fill the disk.
package vfs

import (
	"errors"
	"io"
	"unsafe"
)

// ErrLocked reports a folder that another process is using.
var ErrLocked = errors.New("in use by another process")

// An FS is a file system. A missing file is reported as fs.ErrNotExist. A name
// that is created, renamed or removed is durable only after SyncDir of its folder.
type FS interface {
	Open(name string, flags Flags) (File, error)
	Rename(from, to string) error
	Remove(name string) error

	// MkdirAll makes a folder and its parents, durably.
	MkdirAll(dir string) error
	// List returns the size of each file in dir, by name.
	List(dir string) (map[string]int64, error)
	SyncDir(dir string) error
	// Space returns the bytes that are free on the disk of dir, and its size. Both are 0 if it cannot tell.
	Space(dir string) (free, size int64)
	// Lock holds dir until the result is closed or the process ends.
	Lock(dir string) (io.Closer, error)
}

// A File is an open file. Writes are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Sync() error
}

// Flags say how a file is opened. With none it is read through the page cache.
type Flags uint8

// Flags may be combined.
const (
	Write  Flags = 1 << iota // for writing too, and created if it is missing
	Direct                   // past the page cache where possible; the caller aligns all I/O
)

// Alignment divides the address, offset and length of all direct I/O.
const Alignment = 4096

// AlignUp rounds n up to a multiple of Alignment.
func AlignUp(n int) int { return (n + Alignment - 1) &^ (Alignment - 1) }

// hugePageBytes is the size of a huge page on the usual machines.
const hugePageBytes = 2 << 20

// Aligned returns at least n zero bytes that suit direct I/O.
func Aligned(n int) []byte { return aligned(n, Alignment) }

// Contiguous is Aligned for a buffer that is written out again and again. A disk takes
// a write in as many pieces as its memory is in, so a large one is put in huge pages.
func Contiguous(n int) []byte {
	if n < hugePageBytes/8 {
		return Aligned(n)
	}
	buf := aligned(n, hugePageBytes)
	preferHugePages(buf)
	return buf
}

func aligned(n, unit int) []byte {
	n = (n + unit - 1) / unit * unit
	buf := make([]byte, n+unit)
	skip := int(-uintptr(unsafe.Pointer(&buf[0])) % uintptr(unit))
	return buf[skip : skip+n : skip+n]
}
