package peer

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/peer/handshake"
)

const (
	connectTimeout = 2 * time.Second // one lost packet, after which a new try is as quick
	// deadAfter is how long a connection may go without progress. Left alone, TCP
	// would take minutes to notice a lost machine, and as long to notice its return.
	deadAfter = 4 * time.Second
	// syscallBytes is how much is gathered for one write.
	syscallBytes = 256 << 10
)

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: deadAfter / 2, Interval: deadAfter / 4, Count: 2}

func listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAlive}
	config.SetMultipathTCP(false) // some kernels refuse it the keep-alive options
	return config.Listen(context.Background(), "tcp", address)
}

// Dial makes a TCP connection that soon notices a lost machine.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAliveConfig: keepAlive, Control: limitRetransmission}
	return dialer.DialContext(ctx, "tcp", address)
}

// A socket gathers writes beneath TLS, which would make a system call for every record.
// One goroutine writes at a time.
type socket struct {
	net.Conn
	reads *handshake.Conn // the same connection

	corked  bool
	pending *[]byte // nil while it would be empty
}

// buffers spares each idle connection one of its own.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// cork holds writes back until there are enough of them, or until uncork.
func (s *socket) cork() { s.corked = true }

func (s *socket) uncork() error {
	s.corked = false
	return s.flush()
}

// tryUncork writes what the kernel will take at once, and reports whether that was all.
func (s *socket) tryUncork() bool {
	n := writeAtOnce(s.Conn, *s.pending)
	*s.pending = slices.Delete(*s.pending, 0, n)
	if len(*s.pending) > 0 {
		return false
	}
	s.corked = false
	return s.flush() == nil
}

// writeAtOnce returns how much of b it could write without waiting.
func writeAtOnce(c net.Conn, b []byte) (n int) {
	if c, ok := c.(*net.TCPConn); ok {
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { n, _ = writeNoWait(fd, b) }) // an error will come again
		}
	}
	return max(n, 0)
}

func (s *socket) Read(b []byte) (int, error) { return s.reads.Read(b) }

func (s *socket) Write(b []byte) (int, error) {
	if s.pending == nil {
		s.pending = buffers.Get().(*[]byte)
	}
	*s.pending = append(*s.pending, b...)
	if s.corked && len(*s.pending) < syscallBytes {
		return len(b), nil
	}
	return len(b), s.flush()
}

// flush bears with a thin link, but not with one that takes nothing.
func (s *socket) flush() error {
	if s.pending == nil {
		return nil
	}
	defer buffers.Put(s.pending)
	rest := *s.pending
	*s.pending, s.pending = rest[:0], nil
	for len(rest) > 0 {
		if err := s.SetWriteDeadline(time.Now().Add(deadAfter)); err != nil {
			return err
		}
		n, err := s.Conn.Write(rest)
		if err != nil && (n == 0 || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return err
		}
		rest = rest[n:]
	}
	return nil
}
