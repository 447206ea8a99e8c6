//go:build !unix

package vfs

import (
	"io"
	"os"
)

// Lock keeps no one out here. Nodes run only on Unix, and what a client keeps is checked whenever it is read.
func (OS) Lock(dir string) (io.Closer, error) { return os.Open(dir) }
