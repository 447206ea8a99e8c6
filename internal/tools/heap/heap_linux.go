package heap

import "golang.org/x/sys/unix"

// A kernel that refuses the advice costs only speed.
func advise(piece []byte) { _ = unix.Madvise(piece, unix.MADV_HUGEPAGE) }
