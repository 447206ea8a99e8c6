package light

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/store/disk"
)

// A scoped replica's folder becomes a light node's in three steps, and a crash in any of them loses nothing:
//
//  1. The replica copies its entries to the store, and syncs that. It deletes nothing, so it can still start as a replica.
//  2. [Commit] makes one file.
//  3. While that file is there, each start calls [Tidy], which deletes the replica's files, and then that one.

const (
	// ForGoodFile is in the data folder of a node that has learnt that outlines are off. It is light whatever its settings say.
	ForGoodFile = "outlines-off"
	untidyFile  = "became-light"
)

func has(dataDir, name string) bool {
	_, err := os.Stat(filepath.Join(dataDir, name))
	return !errors.Is(err, fs.ErrNotExist)
}

// IsForGood reports whether a data folder has [ForGoodFile].
func IsForGood(dataDir string) bool { return has(dataDir, ForGoodFile) }

// IsScopedReplicas reports whether a data folder has been a scoped replica's, and is not yet a light node's.
func IsScopedReplicas(dataDir string) bool {
	return has(dataDir, scope.Folder) && !has(dataDir, untidyFile)
}

// Commit is the second step.
func Commit(folder disk.Folder, forGood bool) error {
	if forGood {
		if err := folder.Replace(ForGoodFile, disk.Label(folder.Log)); err != nil {
			return err
		}
	}
	return folder.Replace(untidyFile, disk.Label(folder.Log))
}

// Tidy is the third step, if it is due. The node's own packs stay, and so does all that a light node keeps too.
func Tidy(folder disk.Folder) error {
	if !has(folder.Dir, untidyFile) {
		return nil
	}
	lock, err := folder.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	files, err := os.ReadDir(folder.Dir)
	for _, file := range files {
		if name := file.Name(); name == scope.Folder || name == index.Folder || strings.HasPrefix(name, index.Folder+"-") && name != chartstore.Folder {
			err = errors.Join(err, os.RemoveAll(folder.Path(name)))
		}
	}
	if err = errors.Join(err, blockstore.RemoveLog(folder.Dir), folder.FS.SyncDir(folder.Dir)); err != nil {
		return err
	}
	return errors.Join(folder.Remove(untidyFile), folder.FS.SyncDir(folder.Dir))
}
