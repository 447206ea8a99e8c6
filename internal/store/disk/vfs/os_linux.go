package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const directFlag = unix.O_DIRECT

func (f osFile) useCache() error {
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, 0)
	return err
}

// Sync leaves out the file's times, which would cost a second write.
func (f osFile) Sync() error {
	syncs.Add(1)
	for {
		if err := unix.Fdatasync(int(f.Fd())); err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}

// preferHugePages is only advice, and a kernel that refuses it costs only speed.
func preferHugePages(buf []byte) {
	_ = unix.Madvise(buf, unix.MADV_DONTNEED) // it is all zeros; small pages that are there would stay
	_ = unix.Madvise(buf, unix.MADV_HUGEPAGE)
}
