package packstream

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// leastRoundTrip returns 0 if the kernel cannot say.
func leastRoundTrip(conn net.Conn) (trip time.Duration) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = wrapper.NetConn()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				trip = time.Duration(info.Min_rtt) * time.Microsecond
			}
		})
	}
	return trip
}
