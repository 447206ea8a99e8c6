package blockstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
)

// RemoveLog deletes all that the store has in a data folder, but for the charters. The caller holds the folder's lock, and then syncs the folder.
// It is only for a node that has never had a seat.
func RemoveLog(dir string) error {
	var err error
	for _, name := range []string{catalogFile, snapshotFile, linkedFile, chunksDir, indexDir, disk.SegmentsDir} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	evidence := filepath.Join(dir, evidenceDir)
	files, unread := os.ReadDir(evidence)
	if errors.Is(unread, fs.ErrNotExist) {
		return err
	}
	for _, file := range files {
		if name := file.Name(); name != charterstore.BundleFile && name != charterstore.IndexFile {
			err = errors.Join(err, os.Remove(filepath.Join(evidence, name)))
		}
	}
	return errors.Join(err, unread, vfs.OS{}.SyncDir(evidence))
}
