package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.com/kestrel/internal/storage/disk/vfs"
)

// A folder is a bucket in a file system that all acceptors can reach.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

func (f folder) put(_ context.Context, name string, data []byte) error {
	dir := filepath.Dir(f.path(name))
	if err := (vfs.OS{}).MkdirAll(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, ".partial-")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), f.path(name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return vfs.OS{}.SyncDir(dir)
}

func (f folder) get(_ context.Context, name string) ([]byte, error) {
	if info, err := os.Stat(f.path(name)); err == nil && info.Size() > maxObjectBytes {
		return nil, fmt.Errorf("%s has %d bytes, too many for an archive object", name, info.Size())
	}
	// A reader may count on the object before its writer has made the name durable.
	if err := (vfs.OS{}).SyncDir(filepath.Dir(f.path(name))); errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return os.ReadFile(f.path(name))
}

func (f folder) list(ctx context.Context, dir, after string, limit int) ([]string, error) {
	entries, err := os.ReadDir(f.path(dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for _, e := range entries {
		switch name := dir + "/" + e.Name(); {
		case len(names) == limit:
			return names, nil
		case !e.IsDir() && name > after:
			names = append(names, name)
		case e.IsDir() && (name > after || strings.HasPrefix(after, name+"/")):
			more, err := f.list(ctx, name, after, limit-len(names))
			if err != nil {
				return nil, err
			}
			names = append(names, more...)
		}
	}
	return names, nil
}
