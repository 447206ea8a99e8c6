package feed

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk/vfs"
)

// Inherit copies the lists and the saved tables to a stopped node's data folder, from the one that a recovery has set aside.
// The node cuts them at the recovery's base. Without them it would read every visit, and no light node could catch up. It may be repeated.
func Inherit(setAside, dataDir string) error {
	from, to := filepath.Join(setAside, Folder), filepath.Join(dataDir, Folder)
	files, err := os.ReadDir(from)
	if _, has := os.Stat(filepath.Join(to, awakeFile)); has == nil || errors.Is(err, fs.ErrNotExist) { // two folders may be of different branches
		return nil
	} else if err := errors.Join(err, vfs.OS{}.MkdirAll(to)); err != nil {
		return err
	}
	for _, file := range files {
		if name := file.Name(); name != awakeFile && filepath.Ext(name) == "" {
			if err := scope.CopyIfLacking(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
				return err
			}
		}
	}
	return errors.Join(vfs.OS{}.SyncDir(to), os.WriteFile(filepath.Join(to, awakeFile), nil, 0o600), vfs.OS{}.SyncDir(to))
}
