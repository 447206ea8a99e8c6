package recovery

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// Nearly all of a data folder is the bodies of packs, which belong to no branch until a block lists them. So a node's new folder
// shares their segments with the one that is set aside, and needs room only for the blocks. No store writes to an old segment.

// shareBodies gives a new data folder the pack segments of another, by hard links. If that fails it leaves none, and the bodies are copied.
func shareBodies(from, to string, log ledger.Hash) error {
	if linkBodies(from, to, log) == nil {
		return nil
	}
	return os.RemoveAll(filepath.Join(to, packstore.Dir))
}

func linkBodies(from, to string, log ledger.Hash) error {
	segments := filepath.Join(packstore.Dir, disk.SegmentsDir)
	entries, err := os.ReadDir(filepath.Join(from, segments))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err = errors.Join(err, disks.MkdirAll(filepath.Join(to, segments))); err != nil {
		return err
	}
	for _, entry := range entries {
		if err := vfs.Link(filepath.Join(from, segments, entry.Name()), filepath.Join(to, segments, entry.Name())); err != nil {
			return err
		}
	}
	if err := disks.SyncDir(filepath.Join(to, segments)); err != nil {
		return err
	}
	// With no catalog the store scans every segment, and so claims no body that has rotted.
	packs, err := packstore.Open(to, writeOptions(log))
	if err != nil {
		return err
	}
	return packs.Close()
}
