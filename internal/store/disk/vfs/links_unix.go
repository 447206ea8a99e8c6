//go:build unix

package vfs

import (
	"os"
	"syscall"
)

// Link gives a file on a real disk a second name.
func Link(from, to string) error { return os.Link(from, to) }

// Shared reports whether a file on a real disk has another name too.
func Shared(name string) bool {
	info, err := os.Stat(name)
	if err != nil {
		return false
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink > 1
}
