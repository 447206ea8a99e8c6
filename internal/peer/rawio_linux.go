//go:build !race

package peer

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// An ordinary system call wakes the Go runtime's monitor thread in case the call blocks, and that thread then polls every 20 µs.
// On an idle node this costs more than the heartbeats do. A socket never blocks, so these calls bypass the monitor.
// The race detector learns of a socket's ordering only from the ordinary calls, so it gets those.

// rawReads returns c, or the same connection with cheaper reads.
func rawReads(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return rawReader{c, raw}
		}
	}
	return c
}

type rawReader struct {
	net.Conn
	raw syscall.RawConn
}

func (r rawReader) Read(b []byte) (n int, err error) {
	var errno syscall.Errno
	err = r.raw.Read(func(fd uintptr) (done bool) {
		n, errno = rawCall(syscall.SYS_READ, fd, b)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: r.LocalAddr(), Addr: r.RemoteAddr(), Err: os.NewSyscallError("read", errno)}
	case n == 0 && len(b) > 0:
		return 0, io.EOF
	}
	return n, nil
}

func writeNoWait(fd uintptr, b []byte) (int, error) {
	n, errno := rawCall(syscall.SYS_WRITE, fd, b)
	if errno != 0 {
		return 0, errno
	}
	return n, nil
}

func rawCall(call, fd uintptr, b []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))) //nolint:gosec // as syscall.Read does
		if errno != syscall.EINTR {
			return int(n), errno
		}
	}
}
