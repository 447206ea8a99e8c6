package bridge

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// Whoever connects to a bridge acts as its hospital. MLLP has no place for a credential, so on loopback the bridge asks the kernel
// which user owns the other end of each connection. The port is then as private as a socket file, and no sender has to change.

// errNoOwner reports a socket that no process holds, as once its sender has closed it.
var errNoOwner = errors.New("no process holds the other end")

// OnlyForUsers returns a loopback listener that hangs up on all but the given users' processes, before it reads a byte.
// It fails with [errors.ErrUnsupported] where the system has no way to tell.
func OnlyForUsers(listener net.Listener, uids []int, logger *slog.Logger) (net.Listener, error) {
	own := addrPort(listener.Addr())
	nobody := netip.IPv6Unspecified()
	if own.Addr().Is4() {
		nobody = netip.IPv4Unspecified()
	}
	if _, err := socketOwner(own, netip.AddrPortFrom(nobody, 0)); err != nil {
		return nil, fmt.Errorf("the system does not say who owns a connection: %w", err)
	}
	return &localListener{Listener: listener, uids: uids, logger: logger, warnings: rate.Sometimes{Interval: time.Second}}, nil
}

type localListener struct {
	net.Listener
	uids     []int
	logger   *slog.Logger
	warnings rate.Sometimes
}

func (l *localListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		uid, err := socketOwner(addrPort(conn.RemoteAddr()), addrPort(conn.LocalAddr()))
		switch {
		case errors.Is(err, errNoOwner): // such as a probe of the port
		case err != nil:
			l.warnings.Do(func() { l.logger.Warn("hanging up on a caller whose user is unknown", "error", err) })
		case slices.Contains(l.uids, uid):
			return conn, nil
		default:
			l.warnings.Do(func() {
				l.logger.Warn("hanging up on another user's process: to let it in, give --local-user", "uid", uid)
			})
		}
		_ = conn.Close()
	}
}

func addrPort(address net.Addr) netip.AddrPort {
	tcp, _ := address.(*net.TCPAddr) // any other has no port, and so no owner
	a := tcp.AddrPort()
	return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
}
