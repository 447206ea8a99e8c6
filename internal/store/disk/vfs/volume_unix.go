//go:build unix

package vfs

import (
	"os"
	"syscall"
)

// Volume tells the file system that holds a file from the others that are mounted. It lasts until the machine restarts.
func Volume(info os.FileInfo) uint64 {
	return uint64(info.Sys().(*syscall.Stat_t).Dev) //nolint:gosec,unconvert // its type depends on the system
}
