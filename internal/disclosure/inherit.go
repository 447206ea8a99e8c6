package disclosure

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// Inherit moves the records to a stopped node's new data folder, from one that a recovery has set aside.
// If the node has begun new records, it adds a copy of the old ones to those. It may be repeated.
func Inherit(setAside, dataDir string, log ledger.Hash) error {
	if err := os.Rename(filepath.Join(setAside, Folder), filepath.Join(dataDir, Folder)); errors.Is(err, fs.ErrExist) {
		return Copy(setAside, dataDir, log)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return vfs.OS{}.SyncDir(dataDir)
}

// Copy gives a stopped node's data folder the records that it lacks of another's, which is not changed.
func Copy(other, dataDir string, log ledger.Hash) error {
	if files, err := os.ReadDir(filepath.Join(other, Folder)); errors.Is(err, fs.ErrNotExist) || err == nil && len(files) == 0 {
		return nil
	}
	from := &store{folder: disk.Folder{FS: vfs.NewReadOnly(vfs.OS{}), Dir: other, Log: log}}
	to := &store{folder: disk.Folder{FS: vfs.OS{}, Dir: dataDir, Log: log}, maxBytes: math.MaxInt64} // the node applies its bound
	all, err := from.listing()
	if err != nil {
		return err
	}
	for _, in := range all {
		for _, f := range in.files {
			batches, err := from.read(f.name, 0, f.size)
			if err == nil && len(batches) > 0 {
				err = to.add(batches)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
