package packstream

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// leastRoundTrip returns 0 if the kernel cannot say.
func leastRoundTrip(conn net.Conn) (trip time.Duration) {
	withSocket(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			trip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return trip
}

// unacknowledged returns 0 if the kernel cannot say.
func unacknowledged(conn net.Conn) (bytes int) {
	withSocket(conn, func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) })
	return bytes
}

// withSocket calls f, unless the connection is closed or is not the kernel's.
func withSocket(conn net.Conn, f func(fd int)) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = wrapper.NetConn()
	}
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}
