//go:build unix

package container

import (
	"math"
	"syscall"
)

// fileLimit is the hard limit, to which Go raises the soft one at the start.
func fileLimit() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return uint64(limit.Cur) //nolint:unconvert // it is signed on FreeBSD
}
