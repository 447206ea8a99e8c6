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
	from := storeOfAnother(other, log)
	if from == nil {
		return nil
	}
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

// storeOfAnother returns the store in a data folder that must not be changed, or nil if that has no records.
func storeOfAnother(dir string, log ledger.Hash) *store {
	if files, err := os.ReadDir(filepath.Join(dir, Folder)); errors.Is(err, fs.ErrNotExist) || err == nil && len(files) == 0 {
		return nil
	}
	return &store{folder: disk.Folder{FS: vfs.NewReadOnly(vfs.OS{}), Dir: dir, Log: log}, readOnly: true}
}

// Needed returns those of some data folders that have records which all before them lack, or whose records cannot be read.
func Needed(log ledger.Hash, dirs []string) (needed []string) {
	seen := map[seriesID]held{}
	for _, dir := range dirs {
		from := storeOfAnother(dir, log)
		if from == nil {
			continue
		}
		more := false
		err := from.locked(func() error {
			for id, in := range from.series {
				if seen[id] == nil {
					seen[id] = held{}
				}
				for run, numbers := range in.have {
					more = more || len(numbers.Minus(seen[id][run])) > 0
					seen[id][run] = seen[id][run].Union(numbers)
				}
			}
			return nil
		})
		if more || err != nil {
			needed = append(needed, dir)
		}
	}
	return needed
}
