//go:build !unix

package vfs

import "os"

// Volume is the same for every file.
func Volume(os.FileInfo) uint64 { return 0 }
