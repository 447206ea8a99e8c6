package store

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"example.com/kestrel/internal/storage/store/vfs"
	"example.com/kestrel/ledger"
)

// The names in a data folder.
const (
	catalogFile  = "catalog"
	snapshotFile = "snapshot"
	scratchFile  = "scratch"
	segmentsDir  = "segments"
	indexDir     = "index"
	evidenceDir  = "evidence"
	chartersFile = evidenceDir + "/charters"
)

// A folder reads and writes the files of one log. Names are relative to it.
type folder struct {
	fs  vfs.FS
	dir string
	log ledger.Hash
}

func (f folder) path(name string) string { return filepath.Join(f.dir, name) }

func (f folder) lock() (io.Closer, error) {
	if err := f.fs.MkdirAll(f.dir); err != nil {
		return nil, err
	}
	return f.fs.Lock(f.dir)
}

func (f folder) list(dir string) (map[string]int64, error) {
	sizes, err := f.fs.List(f.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return sizes, err
}

func (f folder) remove(name string) error {
	if err := f.fs.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// toEnd stands for a length that reaches the end of the file.
const toEnd = -1

// read returns as much of the given part of a file as is there. Data that is
// gone is no error, but a passing failure, such as too many open files, is.
func (f folder) read(name string, flags vfs.Flags, offset, length int) ([]byte, error) {
	file, err := f.fs.Open(f.path(name), flags)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if length == toEnd {
		size, err := file.Size()
		if err != nil {
			return nil, err
		}
		length = max(0, int(size)-offset)
	}
	skip := offset % vfs.Alignment
	buf := vfs.Aligned(skip + length)
	n, err := file.ReadAt(buf, int64(offset-skip))
	if errors.Is(err, syscall.EIO) {
		n, err = readAround(file, buf, offset-skip)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return buf[min(skip, n):min(skip+length, n)], nil
}

// readAround reads sector by sector, so that one which the disk cannot read costs no other.
func readAround(file vfs.File, buf []byte, offset int) (int, error) {
	for at := 0; at < len(buf); at += vfs.Alignment {
		sector := buf[at:][:vfs.Alignment]
		if n, err := file.ReadAt(sector, int64(offset+at)); errors.Is(err, syscall.EIO) {
			clear(sector)
		} else if err != nil {
			return at + n, err
		}
	}
	return len(buf), nil
}

// update opens or makes a file, has change write to it, and makes all of that durable.
func (f folder) update(name string, change func(file vfs.File, size int64) error) error {
	file, err := f.fs.Open(f.path(name), vfs.Write)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	if size < int64(labelBytes) {
		// The name comes first, so that a file with a label is known to have a durable one.
		if err := f.fs.SyncDir(filepath.Dir(f.path(name))); err != nil {
			return err
		}
		if _, err := file.WriteAt(label(f.log), 0); err != nil {
			return err
		}
	}
	if err := change(file, max(size, int64(labelBytes))); err != nil {
		return err
	}
	return file.Sync()
}

// replace swaps a file's whole content in one durable step.
func (f folder) replace(name string, data []byte) error {
	temporary := name + ".new"
	if err := f.remove(temporary); err != nil {
		return err
	}
	if err := f.create(temporary, data); err != nil {
		return err
	}
	if err := f.fs.Rename(f.path(temporary), f.path(name)); err != nil {
		return err
	}
	return f.fs.SyncDir(filepath.Dir(f.path(name)))
}

func (f folder) create(name string, data []byte) error {
	file, err := f.fs.Open(f.path(name), vfs.Write)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(data, 0); err != nil {
		return err
	}
	return file.Sync()
}

// The files outside segments and tables are lists of items, one to a record.

func encodeItems[T ledger.Coder](buf []byte, items []T) []byte {
	for _, item := range items {
		buf = appendRecord(buf, head{Salt: plainSalt, Kind: kindItem}, item)
	}
	return buf
}

func replaceItems[T ledger.Coder](f folder, name string, items ...T) error {
	return f.replace(name, encodeItems(label(f.log), items))
}

func appendItems[T ledger.Coder](f folder, name string, items ...T) error {
	return f.update(name, func(file vfs.File, size int64) error {
		_, err := file.WriteAt(encodeItems(nil, items), size)
		return err
	})
}

// readItems returns the items that can be read, and whether they make up the whole file.
func readItems[T any, P ledger.CoderOf[T]](f folder, name string) (items []*T, whole bool, err error) {
	data, err := f.read(name, 0, 0, toEnd)
	if err != nil {
		return nil, false, err
	}
	if err := checkLabel(f.path(name), data, f.log); err != nil {
		return nil, false, err
	}
	good := labelBytes
	for _, r := range records(data, plainSalt) {
		if item := new(T); ledger.Unmarshal(r.body, P(item)) == nil {
			items, good = append(items, item), good+r.size()
		}
	}
	return items, good == len(data), nil
}

// readItem reads a file of one item. It returns nil if that is missing or damaged.
func readItem[T any, P ledger.CoderOf[T]](f folder, name string) (*T, error) {
	data, err := f.read(name, 0, 0, toEnd)
	if err != nil {
		return nil, err
	}
	if err := checkLabel(f.path(name), data, f.log); err != nil {
		return nil, err
	}
	// No search for a later record here: a snapshot holds names that clients chose.
	r, ok := parseRecord(data[min(labelBytes, len(data)):], plainSalt)
	if item := new(T); ok && ledger.Unmarshal(r.body, P(item)) == nil {
		return item, nil
	}
	return nil, nil
}
