//go:build linux || darwin

package vfs

import (
	"errors"
	"path/filepath"
	"syscall"
)

// Space goes by the nearest folder that exists. It leaves out the room that only the superuser may take.
func (o OS) Space(dir string) (free, size int64) {
	var fs syscall.Statfs_t
	if err := syscall.Statfs(dir, &fs); errors.Is(err, syscall.ENOENT) && filepath.Dir(dir) != dir {
		return o.Space(filepath.Dir(dir))
	} else if err != nil {
		return 0, 0
	}
	return int64(fs.Bavail) * int64(fs.Bsize), int64(fs.Blocks) * int64(fs.Bsize) //nolint:gosec,unconvert // the types differ between systems
}
