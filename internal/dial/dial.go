// Package dial makes every outgoing connection: it looks up the name, races the name's addresses, and checks who answers.
//
// A lookup has time of its own, since a resolver waits five seconds for each name server that is down.
// It goes on when its caller gives up, and the next caller gets its answer. See journal/design/one-dialer.md.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"syscall"
	"time"
)

const (
	// headStart is how long an address is tried alone before the next joins it, as in RFC 8305.
	// It is also how long a lookup may take before a node is dialled at the addresses that it last had.
	headStart = 250 * time.Millisecond

	serviceTimeout = 30 * time.Second
)

// A Func makes a TCP connection, which outlives ctx.
type Func func(ctx context.Context, address string) (net.Conn, error)

// WithNetwork has the form that net/http and other libraries ask for. The network is always TCP.
func (f Func) WithNetwork(ctx context.Context, _, address string) (net.Conn, error) {
	return f(ctx, address)
}

// A Dialer makes TCP connections. The zero value is ready. All dialers of a process share their lookups and the last answers.
type Dialer struct {
	// Life, if set, ends the lookups that only this dialer wants, so that its owner leaves no goroutine behind.
	Life context.Context
	// Timeout, if set, limits the wait for each address. It does not count the lookup.
	Timeout time.Duration
	// Unpinned says that the caller may not check who answers. A name's last addresses may have passed to
	// another machine, so they are then tried only once the name servers have failed, and not while those are slow.
	Unpinned bool
	// Control is that of [net.Dialer].
	Control func(network, address string, socket syscall.RawConn) error

	book    *book // nil means the process's
	connect Func  // nil means the kernel's
}

// TCP connects to a node. Only ctx limits the wait for an address.
func TCP(ctx context.Context, address string) (net.Conn, error) { return Dialer{}.Dial(ctx, address) }

// Service connects to what is not a node, such as an HL7 listener, a broker or an object store.
func Service(ctx context.Context, address string) (net.Conn, error) {
	return Dialer{Timeout: serviceTimeout, Unpinned: true}.Dial(ctx, address)
}

// Dial returns a [*net.TCPConn] to the first of the host's addresses that answers.
func (d Dialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	if d.connect == nil {
		kernel := net.Dialer{Timeout: d.Timeout, Control: d.Control}
		d.connect = func(ctx context.Context, address string) (net.Conn, error) {
			return kernel.DialContext(ctx, "tcp", address)
		}
	}
	host, port, _ := net.SplitHostPort(address) // connect reports an address that is malformed
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return d.connect(ctx, address)
	}
	r := race{book: cmp.Or(d.book, processBook), host: host, port: port, connect: d.connect}
	return r.run(ctx, r.book.lookUp(cmp.Or(d.Life, context.Background()), host), !d.Unpinned)
}

// TLS connects, and then gives the handshake its own timeout. A configuration with no server name gets the address's host.
func TLS(ctx context.Context, tcp Func, address string, config *tls.Config, handshakeTimeout time.Duration) (net.Conn, error) {
	socket, err := tcp(ctx, address)
	if err != nil {
		return nil, err
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // tcp has accepted it
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn := tls.Client(socket, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}
