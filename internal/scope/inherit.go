package scope

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/store/disk/vfs"
)

// Inherit moves the sets of patients to a node's new data folder, from the one that a recovery has set aside.
// The outlines that they were made from may be gone. The node drops whatever of them the recovery has given up.
func Inherit(setAside, dataDir string) error {
	from, to := filepath.Join(setAside, Folder), filepath.Join(dataDir, Folder)
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := (vfs.OS{}).MkdirAll(to); err != nil {
		return err
	}
	for _, name := range []string{runsDir, originsFile} {
		if err := os.Rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return vfs.OS{}.SyncDir(to)
}
