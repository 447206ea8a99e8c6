package probe

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

var TrialRaw = Trial("raw")

// Raw returns a connection whose reads and writes do not tell Go's scheduler of their system calls, and which delays its acknowledgements.
func Raw(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok || !TrialRaw {
		return c
	}
	raw, _ := tcp.SyscallConn()
	return &rawConn{TCPConn: tcp, raw: raw}
}

type rawConn struct {
	*net.TCPConn
	raw   syscall.RawConn
	reads int
}

func RawCall(trap, fd uintptr, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (c *rawConn) Read(b []byte) (n int, err error) {
	if failed := c.raw.Read(func(fd uintptr) bool {
		if c.reads++; c.reads%64 == 0 {
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0)
		}
		n, err = RawCall(syscall.SYS_READ, fd, b)
		return err != syscall.EAGAIN
	}); failed != nil {
		return 0, failed
	}
	if n == 0 && err == nil && len(b) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c *rawConn) Write(b []byte) (n int, err error) {
	if failed := c.raw.Write(func(fd uintptr) bool {
		for err = nil; n < len(b) && err == nil; {
			var more int
			more, err = RawCall(syscall.SYS_WRITE, fd, b[n:])
			n += more
		}
		return err != syscall.EAGAIN
	}); failed != nil {
		return n, failed
	}
	return n, err
}
