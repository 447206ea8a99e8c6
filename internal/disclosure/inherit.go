package disclosure

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/store/disk/vfs"
)

// Inherit moves the records to a node's new data folder, from the one that a recovery has set aside.
func Inherit(setAside, dataDir string) error {
	if err := os.Rename(filepath.Join(setAside, Folder), filepath.Join(dataDir, Folder)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return vfs.OS{}.SyncDir(dataDir)
}
