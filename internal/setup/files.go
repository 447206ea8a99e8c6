package setup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/store/disk/vfs"
)

const (
	secret fs.FileMode = 0o600
	public fs.FileMode = 0o644
)

type file struct {
	name string
	data []byte
	mode fs.FileMode
}

func jsonFile(name string, value any) file {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		panic(err) // only our own types are written
	}
	return file{name, append(data, '\n'), public}
}

// WriteFile replaces a file that holds no secret, durably and in one step.
func WriteFile(path string, data []byte) error {
	return writeFiles(filepath.Dir(path), file{filepath.Base(path), data, public})
}

// Deliver copies an issued folder's files to the folder that the request came from.
func Deliver(issued, dir string) error {
	contents, err := readFolder(issued)
	if err != nil {
		return err
	}
	var files []file
	for name, data := range contents {
		files = append(files, file{name, data, public})
	}
	return writeFiles(dir, files...)
}

// readFolder returns the contents of a folder's files, by name.
func readFolder(dir string) (map[string][]byte, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	contents := map[string][]byte{}
	for _, entry := range entries {
		contents[entry.Name()], err = os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
	}
	return contents, nil
}

// lockFolder makes dir if need be, and keeps other commands that lock it out until the result is closed.
func lockFolder(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	lock, err := vfs.OS{}.Lock(dir)
	if errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("another command is at work in %s: see what it does before you run this one again", dir)
	}
	return lock, err
}

// writeFiles makes dir if need be. A crash leaves each file old or new, never partial.
func writeFiles(dir string, files ...file) error {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	for _, f := range files {
		if err := f.writeIn(dir); err != nil {
			return err
		}
	}
	return errors.Join(vfs.OS{}.SyncDir(dir), vfs.OS{}.SyncDir(filepath.Join(dir, "..")))
}

func (f file) writeIn(dir string) error {
	temp, err := os.CreateTemp(dir, "."+f.name+"-*")
	if err != nil {
		return err
	}
	_, err = temp.Write(f.data)
	if err = errors.Join(err, temp.Chmod(f.mode), temp.Sync(), temp.Close()); err != nil {
		return errors.Join(err, os.Remove(temp.Name()))
	}
	return os.Rename(temp.Name(), filepath.Join(dir, f.name))
}
