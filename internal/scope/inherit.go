package scope

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// Inherit copies the sets of patients to a stopped node's data folder, from one that a recovery has set aside or takes history from.
// The outlines that they were made from may be gone. The node drops whatever of them the recovery has given up. It may be repeated.
func Inherit(other, dataDir string) error {
	from, to := filepath.Join(other, Folder), filepath.Join(dataDir, Folder)
	runs, err := os.ReadDir(filepath.Join(from, runsDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := errors.Join(err, vfs.OS{}.MkdirAll(filepath.Join(to, runsDir))); err != nil {
		return err
	}
	names := []string{originsFile, signedFile}
	for _, run := range runs {
		names = append(names, filepath.Join(runsDir, run.Name()))
	}
	for _, name := range names {
		if err := CopyIfLacking(filepath.Join(from, name), filepath.Join(to, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(vfs.OS{}.SyncDir(filepath.Join(to, runsDir)), vfs.OS{}.SyncDir(to))
}

// CopyIfLacking copies a file, which appears whole or not at all.
func CopyIfLacking(from, to string) error {
	if _, err := os.Stat(to); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	partial, err := os.OpenFile(to+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(partial, source)
	if err := errors.Join(err, partial.Sync(), partial.Close()); err != nil {
		return err
	}
	return os.Rename(partial.Name(), to)
}

// inheritedBytes bounds the excerpts that wait for a sync, and is the size of their files.
const inheritedBytes = 16 << 20

// InheritEntries copies a stopped scoped node's entries from a folder that a recovery has set aside. They may be the last copies.
// It takes only those that are proved to be in the blocks of the new folder. It may be repeated.
func InheritEntries(setAside, dataDir string, log ledger.Hash) (err error) {
	if _, err := os.Stat(filepath.Join(setAside, Folder)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	view := vfs.NewReadOnly(vfs.OS{})
	reading := disk.Options{FS: view, Log: log, ReadOnly: true}
	blocks, _, err := blockstore.Open(dataDir, reading)
	if err != nil {
		return err
	}
	defer blocks.Close()
	from, err := packstore.Open(filepath.Join(setAside, Folder), reading)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := packstore.Open(filepath.Join(dataDir, Folder), disk.Options{FS: vfs.OS{}, Log: log, SegmentBytes: inheritedBytes})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, view.Err(), to.Close()) }()
	for _, held := range blocks.Inventory().Held {
		for height := held.Low; height <= held.High; height++ {
			b, err := blocks.ReadBlock(height)
			if err == nil {
				err = copyExcerpts(b, from, to)
			}
			if err != nil && !errors.Is(err, blockstore.ErrMissing) {
				return err
			}
		}
	}
	return nil
}

func copyExcerpts(b *ledger.Block, from, to *packstore.Store) error {
	part := &ledger.Block{Proposal: b.Proposal}
	var proved []*ledger.Pack
	for i := range b.Packs {
		header := b.Packs[i].PackHeader
		var x excerpt
		body, err := from.Body(&header)
		if err != nil || ledger.Unmarshal(body, &x) != nil {
			continue
		} else if _, err := pack.CheckProved(b, x.entries); err != nil { // another branch may have listed the pack elsewhere
			continue
		}
		part.Packs = append(part.Packs, ledger.Listing{Pack: ledger.Pack{PackHeader: header}})
		proved = append(proved, &ledger.Pack{PackHeader: header, Body: body})
	}
	to.Listed(part)
	for _, p := range proved {
		synced := make(chan struct{})
		if to.Backlog() < inheritedBytes {
			to.Put(p, nil)
			continue
		}
		to.Put(p, func() { close(synced) })
		select {
		case err := <-to.Failed():
			return err
		case <-synced:
		}
	}
	return nil
}
