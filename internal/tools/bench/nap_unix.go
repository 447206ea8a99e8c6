//go:build unix

package bench

import (
	"time"

	"golang.org/x/sys/unix"
)

// nap sleeps in the kernel. Go's timers may be a millisecond late, which is about a whole append's wait.
func nap(d time.Duration) {
	timeout := unix.NsecToTimeval(int64(d))
	_, _ = unix.Select(0, nil, nil, nil, &timeout) // an interrupted nap is only shorter
}
