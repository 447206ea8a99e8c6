//go:build unix

package kept

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// lock marks a bundle as in use until it is closed, or its process ends.
func lock(file *os.File) { _ = unix.Flock(int(file.Fd()), unix.LOCK_EX) } // without it, the bundle's size shows it in use

func isLocked(file *os.File) bool {
	return errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

func syncFolder(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
