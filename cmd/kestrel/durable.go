package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/store/disk/vfs"
)

// What a command says that it has saved must outlive a power cut: the file, its name, and the names of the folders that it made.

// syncPath syncs a folder or a file. Tests watch it.
var syncPath = vfs.OS{}.SyncDir

// makeFolder makes a folder and its parents durably. One that is there may have been made a moment ago, so its name is synced too.
func makeFolder(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	parent := filepath.Dir(dir)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err := makeFolder(parent); err != nil {
			return err
		}
	}
	_, missing := os.Stat(dir)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := syncPath(parent); missing != nil {
		return err
	}
	return nil // another's folder may lie in one that this user cannot read, or in a file system that is read-only
}

// saveFile is [os.WriteFile], and durable.
func saveFile(path string, data []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, closeSaved(file))
}

// closeSaved closes a file that has been written, and makes it durable, unless it is a pipe or a device.
func closeSaved(file *os.File) error {
	if info, _ := file.Stat(); info == nil || !info.Mode().IsRegular() {
		return file.Close()
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	path, err := filepath.EvalSymlinks(file.Name())
	if err != nil {
		return nil //nolint:nilerr // it has no name, as when a shell's output goes to a deleted file
	}
	return syncPath(filepath.Dir(path))
}

// syncSaved makes durable a file that another command wrote.
func syncSaved(path string) error { return errors.Join(syncPath(path), syncPath(filepath.Dir(path))) }
