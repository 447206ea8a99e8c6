package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback has the kernel begin to write a file out. It is only a hint: the sync that follows reports any failure.
func startWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}

// maxOpenReceipts leaves most of the process's file descriptors to its other work.
func maxOpenReceipts() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // 0 gives the least
	return int(min(max(limit.Cur/4, filesAtOnce), maxQueuedReceipts))
}
