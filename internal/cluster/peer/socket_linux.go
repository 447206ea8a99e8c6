package peer

import (
	"net"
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

// unsentBytes returns how much the kernel has taken for a connection and not yet sent.
func unsentBytes(c net.Conn) (n int) {
	if c, ok := c.(*net.TCPConn); ok {
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD) }) // it is only a hint
		}
	}
	return n
}
