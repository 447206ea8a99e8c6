package peer

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestRawReadsEndAsOrdinaryOnesDo(t *testing.T) {
	for want, end := range map[error]func(near, far *net.TCPConn) error{
		io.EOF:                 func(_, far *net.TCPConn) error { return far.Close() },
		syscall.ECONNRESET:     func(_, far *net.TCPConn) error { return errors.Join(far.SetLinger(0), far.Close()) },
		net.ErrClosed:          func(near, _ *net.TCPConn) error { return near.Close() },
		os.ErrDeadlineExceeded: func(near, _ *net.TCPConn) error { return near.SetReadDeadline(time.Now().Add(time.Millisecond)) },
	} {
		near, far := loopbackPair(t)
		reads, got := rawReads(near), make([]byte, 5)
		_, _ = far.Write([]byte("hello"))
		if _, err := io.ReadFull(reads, got); err != nil || string(got) != "hello" {
			t.Fatalf("read %q: %v", got, err)
		}
		if err := end(near, far); err != nil {
			t.Fatal(err)
		}
		if n, err := reads.Read(got); n != 0 || !errors.Is(err, want) {
			t.Errorf("read %d bytes and %v, want %v", n, err, want)
		}
	}
}

func loopbackPair(t *testing.T) (near, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)); err == nil {
		far, err = listener.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}
