package handshake

import (
	"errors"
	"net"
	"sync/atomic"
)

// MaxBytes is how much is read from a connection before its sender is known. A handshake takes
// about 4 KiB. Left alone, TLS would take in, and parse, a quarter of a megabyte of certificates.
const MaxBytes = 64 << 10

var errTooLong = errors.New("it sent over 64 KiB before saying who it is")

// A Conn fails once MaxBytes have been read from it, unless Known has been called.
type Conn struct {
	net.Conn
	read  int
	known atomic.Bool
}

// Limit wraps a new connection.
func Limit(conn net.Conn) *Conn { return &Conn{Conn: conn} }

// Known lifts the limit.
func (c *Conn) Known() { c.known.Store(true) }

func (c *Conn) Read(b []byte) (int, error) {
	if c.known.Load() {
		return c.Conn.Read(b)
	} else if c.read == MaxBytes {
		return 0, errTooLong
	}
	n, err := c.Conn.Read(b[:min(len(b), MaxBytes-c.read)])
	c.read += n
	return n, err
}

// A Listener gives each connection as a *Conn.
type Listener struct{ net.Listener }

// Accept waits for the next connection.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Limit(conn), nil
}
