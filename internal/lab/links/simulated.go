package links

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/node"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli/noderun"
)

const (
	// exitVariable holds the address of the proxy through which a node makes its connections.
	exitVariable = "KESTREL_LAB_EXIT"
	// addressBytes is the length of the padded address that begins each connection to that proxy.
	addressBytes = 64
	chunkBytes   = 64 << 10
)

// Divert runs a node and exits, if this process was started as one with a simulated link.
func Divert() {
	exit := os.Getenv(exitVariable)
	if exit == "" {
		return
	}
	noderun.DivertOn(func(*config.Node) (node.Machine, error) {
		machine := node.RealMachine()
		machine.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return dialThrough(ctx, exit, address)
		}
		return machine, nil
	})
}

// dialThrough returns once the proxy has reached the address, so that a dead node still refuses connections.
func dialThrough(ctx context.Context, exit, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", exit)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err = fmt.Fprintf(conn, "%-*s", addressBytes, address); err == nil {
		_, err = io.ReadFull(conn, make([]byte, 1))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("dial %s: %w", address, err), conn.Close())
	}
	return conn, nil
}

// A simulated network has each node advertise proxies in place of its own ports, and dial through
// one more. A proxy charges what it copies to its node's link.
type simulated struct {
	bytesPerSecond float64
	ctx            context.Context // ends every proxy
	cancel         context.CancelFunc

	mu    sync.Mutex
	links map[string]*link
}

type link struct {
	in, out direction
	exit    string
}

type direction struct {
	limiter *rate.Limiter
	bytes   atomic.Uint64
}

func newSimulated(bytesPerSecond float64) *simulated {
	ctx, cancel := context.WithCancel(context.Background())
	return &simulated{bytesPerSecond: bytesPerSecond, ctx: ctx, cancel: cancel, links: map[string]*link{}}
}

func (*simulated) Shaping() string { return "simulated" }

func (*simulated) Host() string { return "127.0.0.1" }

func (s *simulated) linkOf(node string) *link {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.links[node] == nil {
		l := new(link)
		l.in.limiter = rate.NewLimiter(rate.Limit(s.bytesPerSecond), burstBytes)
		l.out.limiter = rate.NewLimiter(rate.Limit(s.bytesPerSecond), burstBytes)
		s.links[node] = l
	}
	return s.links[node]
}

func (s *simulated) Attach(node string, f *config.File) error {
	l := s.linkOf(node)
	var errs [3]error
	f.Peer.Advertise, errs[0] = s.proxy(&l.in, &l.out, dialFixed(f.Peer.Listen))
	f.Client.Advertise, errs[1] = s.proxy(&l.in, &l.out, dialFixed(f.Client.Listen))
	l.exit, errs[2] = s.proxy(&l.out, &l.in, dialRequested)
	return errors.Join(errs[:]...)
}

func (s *simulated) Route(node, service string) (string, error) {
	l := s.linkOf(node)
	return s.proxy(&l.out, &l.in, dialFixed(service))
}

func (s *simulated) Prepare(node string, cmd *exec.Cmd) {
	cmd.Env = append(cmd.Environ(), exitVariable+"="+s.linkOf(node).exit)
}

func (s *simulated) SetSpeed(node string, bytesPerSecond float64) error {
	l := s.linkOf(node)
	l.in.limiter.SetLimit(rate.Limit(bytesPerSecond))
	l.out.limiter.SetLimit(rate.Limit(bytesPerSecond))
	return nil
}

func (s *simulated) Traffic() (map[string]Traffic, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	traffic := map[string]Traffic{}
	for node, l := range s.links {
		traffic[node] = Traffic{BytesIn: l.in.bytes.Load(), BytesOut: l.out.bytes.Load()}
	}
	return traffic, nil
}

func (*simulated) DialLocal(ctx context.Context, _, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (s *simulated) Close() error {
	s.cancel()
	return nil
}

// An onward connects a proxy's caller to where the caller is going.
type onward func(caller net.Conn) (net.Conn, error)

func dialFixed(address string) onward {
	return func(net.Conn) (net.Conn, error) { return net.Dial("tcp", address) }
}

// dialRequested is the proxy's side of dialThrough.
func dialRequested(caller net.Conn) (net.Conn, error) {
	address := make([]byte, addressBytes)
	if _, err := io.ReadFull(caller, address); err != nil {
		return nil, err
	}
	callee, err := net.Dial("tcp", strings.TrimSpace(string(address)))
	if err == nil {
		_, _ = caller.Write([]byte{0}) // the copying notices a caller that has gone
	}
	return callee, err
}

// proxy returns the address of a new proxy, which charges one direction for what callers send and the other for the answers.
func (s *simulated) proxy(there, back *direction, dial onward) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(s.ctx, func() { _ = listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer caller.Close()
				if callee, err := dial(caller); err == nil {
					go back.copy(s.ctx, caller, callee)
					there.copy(s.ctx, callee, caller)
				}
			}()
		}
	}()
	return listener.Addr().String(), nil
}

// copy passes bytes on at the link's speed, until either end closes.
func (d *direction) copy(ctx context.Context, to, from net.Conn) {
	defer to.Close()
	for chunk := make([]byte, chunkBytes); ; {
		n, err := from.Read(chunk)
		if err != nil || d.limiter.WaitN(ctx, n) != nil {
			return
		}
		d.bytes.Add(uint64(n))
		if _, err := to.Write(chunk[:n]); err != nil {
			return
		}
	}
}
