package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A Folder reads and writes the files of one log. Names are relative to it.
type Folder struct {
	FS  vfs.FS
	Dir string
	Log ledger.Hash
}

// Path returns the full name of a file.
func (f Folder) Path(name string) string { return filepath.Join(f.Dir, name) }

// Lock makes the folder if need be, and holds it until the result is closed.
func (f Folder) Lock() (io.Closer, error) {
	if err := f.FS.MkdirAll(f.Dir); err != nil {
		return nil, err
	}
	return f.FS.Lock(f.Dir)
}

// List returns the size of each file in dir. A missing folder has none.
func (f Folder) List(dir string) (map[string]int64, error) {
	sizes, err := f.FS.List(f.Path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return sizes, err
}

// Remove deletes a file, unless it is gone already.
func (f Folder) Remove(name string) error {
	if err := f.FS.Remove(f.Path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ToEnd stands for a length that reaches the end of the file.
const ToEnd = -1

// An UnreadableError reports sectors that the disk would not read. That may pass, so it never shows that they are damaged.
type UnreadableError struct {
	What string
	End  int // in its file, of the last such sector
}

func (e *UnreadableError) Error() string {
	return fmt.Sprintf("the disk cannot read %s (%v). If that lasts, copy the folder to a sound disk, with zeros for what cannot be read", e.What, syscall.EIO)
}

func (e *UnreadableError) Unwrap() error { return syscall.EIO }

// Unreadable reports whether an error is an [UnreadableError].
func Unreadable(err error) bool { return errors.As(err, new(*UnreadableError)) }

// UnlessUnreadable passes over an [UnreadableError]. It is for a caller that forgets and deletes nothing for lack of the data.
func UnlessUnreadable(err error) error {
	if Unreadable(err) {
		return nil
	}
	return err
}

// Read returns as much of the given part of a file as is there. Data that is
// gone is no error, but a passing failure, such as too many open files, is.
// With an [UnreadableError] it still returns the data, with zeros for what it could not read.
func (f Folder) Read(name string, flags vfs.Flags, offset, length int) ([]byte, error) {
	file, err := f.FS.Open(f.Path(name), flags)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if length == ToEnd {
		size, err := file.Size()
		if err != nil {
			return nil, err
		}
		length = max(0, int(size)-offset)
	}
	skip := offset % vfs.Alignment
	buf := vfs.Aligned(skip + length)
	n, err := file.ReadAt(buf, int64(offset-skip))
	unreadEnd := 0
	if errors.Is(err, syscall.EIO) {
		n, unreadEnd, err = readAround(file, buf, offset-skip)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	data := buf[min(skip, n):min(skip+length, n)]
	if unreadEnd > 0 {
		return data, &UnreadableError{f.Path(name), unreadEnd}
	}
	return data, nil
}

// readAround reads sector by sector, so that one which the disk cannot read costs no other.
// It also returns where the last such sector ends, or 0.
func readAround(file vfs.File, buf []byte, offset int) (n, unreadEnd int, _ error) {
	for at := 0; at < len(buf); at += vfs.Alignment {
		sector := buf[at:][:vfs.Alignment]
		if n, err := file.ReadAt(sector, int64(offset+at)); errors.Is(err, syscall.EIO) {
			clear(sector)
			unreadEnd = offset + at + vfs.Alignment
		} else if err != nil {
			return at + n, unreadEnd, err
		}
	}
	return len(buf), unreadEnd, nil
}

// Update opens or makes a file, has change write to it, and makes all of that durable.
func (f Folder) Update(name string, change func(file vfs.File, size int64) error) error {
	file, err := f.FS.Open(f.Path(name), vfs.Write)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	if size < int64(LabelBytes) {
		// The name comes first, so that a file with a label is known to have a durable one.
		if err := f.FS.SyncDir(filepath.Dir(f.Path(name))); err != nil {
			return err
		}
		if _, err := file.WriteAt(Label(f.Log), 0); err != nil {
			return err
		}
	}
	if err := change(file, max(size, int64(LabelBytes))); err != nil {
		return err
	}
	return file.Sync()
}

// Replace swaps a file's whole content in one durable step.
func (f Folder) Replace(name string, data []byte) error {
	temporary := name + ".new"
	if err := f.Remove(temporary); err != nil {
		return err
	}
	if err := f.Create(temporary, data); err != nil {
		return err
	}
	if err := f.FS.Rename(f.Path(temporary), f.Path(name)); err != nil {
		return err
	}
	return f.FS.SyncDir(filepath.Dir(f.Path(name)))
}

// Create writes a file and syncs it, but not its name.
func (f Folder) Create(name string, data []byte) error {
	file, err := f.FS.Open(f.Path(name), vfs.Write)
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
		buf = AppendRecord(buf, Head{Salt: plainSalt, Kind: kindItem}, item)
	}
	return buf
}

// ReplaceItems swaps a file for one of the given items.
func ReplaceItems[T ledger.Coder](f Folder, name string, items ...T) error {
	return f.Replace(name, encodeItems(Label(f.Log), items))
}

// AppendItems adds items to a file, durably.
func AppendItems[T ledger.Coder](f Folder, name string, items ...T) error {
	return f.Update(name, func(file vfs.File, size int64) error {
		_, err := file.WriteAt(encodeItems(nil, items), size)
		return err
	})
}

// ReadItems returns the items that can be read, and whether they make up the whole file. They may come with an [UnreadableError].
func ReadItems[T any, P ledger.CoderOf[T]](f Folder, name string) (items []*T, whole bool, err error) {
	data, err := f.Read(name, 0, 0, ToEnd)
	if UnlessUnreadable(err) != nil {
		return nil, false, err
	}
	if err := CheckLabel(f.Path(name), data, f.Log); err != nil {
		return nil, false, err
	}
	good := LabelBytes
	for _, r := range Records(data, plainSalt) {
		if item := new(T); ledger.Unmarshal(r.Body, P(item)) == nil {
			items = append(items, item)
			good += r.Size()
		}
	}
	return items, good == len(data), err
}

// ReadItem reads a file of one item. It returns nil if that is missing or damaged.
func ReadItem[T any, P ledger.CoderOf[T]](f Folder, name string) (*T, error) {
	data, err := f.Read(name, 0, 0, ToEnd)
	if err != nil {
		return nil, err
	}
	if err := CheckLabel(f.Path(name), data, f.Log); err != nil {
		return nil, err
	}
	// No search for a later record here: a snapshot holds names that clients chose.
	r, ok := ParseRecord(data[min(LabelBytes, len(data)):], plainSalt)
	if item := new(T); ok && ledger.Unmarshal(r.Body, P(item)) == nil {
		return item, nil
	}
	return nil, nil
}
