package server

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// deadAfter is how long a stream's machine may leave a heartbeat unacknowledged. It allows for lost packets on a round trip of 3 s.
const deadAfter = 10 * time.Second

// endWhenDead fails the connection once its bytes have gone unacknowledged for deadAfter. A stream's heartbeats fit in
// the kernel's buffer, so no write would fail, and no keep-alive is sent while they are outstanding.
func (s *socket) endWhenDead() {
	conn, ok := s.Conn.(syscall.Conn)
	if !ok {
		return // the network is simulated
	}
	if raw, err := conn.SyscallConn(); err == nil {
		// If either call fails, a dead stream still gives up its place as an idle one does.
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds()))
		})
	}
}
