package enrol

import (
	"crypto/x509"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// ErrExpired ends a connection that has outlived the certificate at its other end.
var ErrExpired = errors.New("its certificate has expired")

// A Lease keeps the connections to one node from outliving its certificate. TLS looks at the date only in the
// handshake, and a thief's server does not hang up by itself. The zero value is ready, and it is safe for concurrent use.
type Lease struct{ until atomic.Pointer[time.Time] }

// Note takes the certificate of each handshake, once it is verified.
func (l *Lease) Note(certificate *x509.Certificate) {
	if until := l.until.Load(); until == nil || until.Before(certificate.NotAfter) {
		l.until.Store(new(certificate.NotAfter))
	}
}

// Guard returns a new socket as one that closes at its first use after the lease's end, or after refuse has returned an error.
func (l *Lease) Guard(socket net.Conn, refuse func() error) net.Conn {
	return &leased{Conn: socket, lease: l, opened: time.Now(), refuse: refuse}
}

type leased struct {
	net.Conn
	lease  *Lease
	opened time.Time
	refuse func() error
}

// NetConn returns the socket, for asking the kernel about it.
func (c *leased) NetConn() net.Conn { return c.Conn }

func (c *leased) check() error {
	err := c.refuse()
	// A socket that was opened after the end has yet to show a renewed certificate, or its handshake fails.
	if until := c.lease.until.Load(); until != nil && !c.opened.After(*until) && time.Now().After(*until) {
		err = ErrExpired
	}
	if err != nil {
		_ = c.Close() // err says why
	}
	return err
}

func (c *leased) Write(p []byte) (int, error) {
	if err := c.check(); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *leased) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if refused := c.check(); refused != nil {
		return 0, refused
	}
	return n, err
}
