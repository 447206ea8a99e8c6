package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/store/disk/vfs"
)

// Volume returns the file system in which a folder's marker is, or would be written. It changes when the folder is unmounted, and not when it is wiped.
// A bucket's is zero.
func (a *Archive) Volume(ctx context.Context) (uint64, error) {
	f, isFolder := a.bucket.(*folder)
	if !isFolder {
		return 0, nil
	}
	return bounded(ctx, f, func() (uint64, error) {
		for dir := f.dir; ; dir = filepath.Dir(dir) {
			if info, err := os.Stat(dir); err == nil {
				return vfs.Volume(info), nil
			} else if !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
				return 0, err
			}
		}
	})
}
