package machine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"example.com/kestrel/internal/store/disk/vfs"
)

// A shadow lies beside a data folder, whose path it holds, and knows what was synced:
//
//	undo-INODE            what each write since the file's last sync overwrote
//	in-FOLDER/names       the folder's names and inodes, at its last sync
//	in-FOLDER/INODE       a link that keeps each of those files, even if it has been removed
//
// It is on disk because unsynced writes outlive a killed process, and can still be lost
// in its next incarnation. Each change leaves it true, at whatever point the process is killed.
type shadow string

// An inode is a file's number, in decimal.
type inode string

const (
	namesFile   = "names"
	sectorBytes = 512
)

func (s shadow) path(parts ...string) string {
	return filepath.Join(string(s)+".shadow", filepath.Join(parts...))
}

func (s shadow) undoPath(i inode) string { return s.path("undo-" + string(i)) }

func (s shadow) folderPath(dir, name string) string {
	relative, _ := filepath.Rel(string(s), dir)
	return s.path("in-"+url.PathEscape(relative), name)
}

func inodeOf(path string) (inode, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	return inode(strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10)), nil
}

// create makes an empty file, which may have the inode of one that was removed unsynced.
func (s shadow) create(name string) (inode, error) {
	if err := os.WriteFile(s.path("new"), nil, 0o600); err != nil {
		return "", err
	}
	i, err := inodeOf(s.path("new"))
	if err = errors.Join(err, s.forgetWrites(i)); err != nil {
		return "", err
	}
	return i, os.Rename(s.path("new"), name)
}

// A write begins each record of an undo file. The bytes that it overwrote follow.
type write struct{ Offset, Length, OldSize int64 }

func (w write) overwritten() int64 { return max(0, min(w.Length, w.OldSize-w.Offset)) }

func (s shadow) noteWrite(i inode, file vfs.File, offset, length int64) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	w := write{offset, length, size}
	head, _ := binary.Append(nil, binary.BigEndian, w)
	record := append(head, make([]byte, w.overwritten())...)
	if _, err := file.ReadAt(record[len(head):], offset); err != nil {
		return err
	}
	undo, err := os.OpenFile(s.undoPath(i), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = undo.Write(record)
	return errors.Join(err, undo.Close())
}

func (s shadow) forgetWrites(i inode) error { return ifThere(os.Remove(s.undoPath(i))) }

func ifThere(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// An undo takes back one write.
type undo struct {
	write
	old []byte
}

// readUndos also returns the length of the whole records. A kill may have cut the last
// one short, and then its write never began.
func readUndos(path string) (undos []undo, whole int64, err error) {
	data, err := os.ReadFile(path)
	for {
		var w write
		n, short := binary.Decode(data[whole:], binary.BigEndian, &w)
		start := whole + int64(n)
		if short != nil || start+w.overwritten() > int64(len(data)) {
			return undos, whole, ifThere(err)
		}
		whole = start + w.overwritten()
		undos = append(undos, undo{w, data[start:whole]})
	}
}

// reopen readies the shadow for another incarnation.
func (s shadow) reopen() error {
	paths, _ := filepath.Glob(s.undoPath("*"))
	for _, path := range paths {
		_, whole, err := readUndos(path)
		if err = errors.Join(err, os.Truncate(path, whole)); err != nil {
			return err
		}
	}
	return nil
}

// namesIn leaves out the birthmark. That is not written through this file system, and so can be renamed during a sync.
func namesIn(dir string) (map[string]inode, error) {
	entries, err := os.ReadDir(dir)
	names := map[string]inode{}
	for _, e := range entries {
		if !e.IsDir() && !strings.HasPrefix(e.Name(), "birthmark") && err == nil {
			names[e.Name()], err = inodeOf(filepath.Join(dir, e.Name()))
		}
	}
	return names, err
}

func (s shadow) syncNames(dir string) error {
	names, err := namesIn(dir)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.folderPath(dir, ""), 0o700); err != nil {
		return err
	}
	stale, err := namesIn(s.folderPath(dir, ""))
	if err != nil {
		return err
	}
	for name, i := range names {
		if _, ok := stale[string(i)]; !ok {
			err = errors.Join(err, os.Link(filepath.Join(dir, name), s.folderPath(dir, string(i))))
		}
		delete(stale, string(i))
	}
	err = errors.Join(err, writeJSON(s.folderPath(dir, namesFile), names))
	for link, i := range stale {
		if link == string(i) {
			err = errors.Join(err, os.Remove(s.folderPath(dir, link)))
		}
	}
	return err
}

func (s shadow) eachFolder(do func(dir string) error) error {
	return ifThere(filepath.WalkDir(string(s), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return ifThere(err)
		}
		if err := do(path); err != nil {
			return fmt.Errorf("%s: %s", path, err.Error())
		}
		return nil
	}))
}

// Settle counts as synced all that is in the data folder of a node that is off.
func Settle(dataDir string) error {
	s := shadow(dataDir)
	if err := errors.Join(os.RemoveAll(s.path()), os.Mkdir(s.path(), 0o700)); err != nil {
		return err
	}
	return s.eachFolder(s.syncNames)
}

// LosePower undoes what was not synced in the data folder of a node that is off. It asks
// keep about each folder's names and each sector written, and returns the bytes that were unsynced.
func LosePower(dataDir string, keep func() bool) (unsynced int64, err error) {
	s := shadow(dataDir)
	if _, err := os.Stat(s.path()); err != nil { // the node has never run
		return 0, ifThere(err)
	}
	err = s.eachFolder(func(dir string) error {
		if !keep() {
			if err := s.undoNames(dir); err != nil {
				return err
			}
		}
		names, err := namesIn(dir)
		for _, name := range slices.Sorted(maps.Keys(names)) {
			bytes, undoErr := s.undoWrites(filepath.Join(dir, name), names[name], keep)
			unsynced, err = unsynced+bytes, errors.Join(err, undoErr)
		}
		return err
	})
	return unsynced, errors.Join(err, Settle(dataDir))
}

func (s shadow) undoNames(dir string) error {
	var synced map[string]inode
	names, err := namesIn(dir)
	if err = errors.Join(err, ifThere(readJSON(s.folderPath(dir, namesFile), &synced))); err != nil {
		return err
	}
	for name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(dir, name)))
	}
	for name, i := range synced {
		err = errors.Join(err, os.Link(s.folderPath(dir, string(i)), filepath.Join(dir, name)))
	}
	return err
}

func (s shadow) undoWrites(path string, i inode, keep func() bool) (unsynced int64, err error) {
	undos, _, err := readUndos(s.undoPath(i))
	if len(undos) == 0 {
		return 0, err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	size, kept := undos[0].OldSize, map[int64]bool{}
	for _, u := range slices.Backward(undos) {
		unsynced += u.Length
		old := append(slices.Clone(u.old), make([]byte, u.Length-u.overwritten())...)
		for at := u.Offset; at < u.Offset+u.Length; at = (at/sectorBytes + 1) * sectorBytes {
			sector := at / sectorBytes
			end := min((sector+1)*sectorBytes, u.Offset+u.Length)
			if _, asked := kept[sector]; !asked {
				kept[sector] = keep()
			}
			if kept[sector] {
				size = max(size, end)
			} else if err == nil {
				_, err = file.WriteAt(old[at-u.Offset:end-u.Offset], at)
			}
		}
	}
	return unsynced, errors.Join(err, file.Truncate(size), file.Close())
}
