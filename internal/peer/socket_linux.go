package peer

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitRetransmission fails a connection whose bytes go unacknowledged. Keep-alives
// cannot, because none is sent while bytes are outstanding.
func limitRetransmission(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		// If the kernel refuses, the write deadline still fails it once the buffer is full.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds()))
	})
}
