package machine

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/dial"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
)

// connectTimeout is how long a dial waits for a cut link.
const connectTimeout = 2 * time.Second

// A network shapes the connections that a node makes to its peers, and those that
// clients make to it. That is each connection of a cluster, once.
type network struct {
	self       string
	clusterDir string
	conditions func() *Conditions

	names       sync.Map // by address
	clientPorts sync.Map // the set of those addresses
	limiters    sync.Map // by Route, so that its connections share a thin link
}

// dial shapes the way back only from a client port, which answers. A peer's connection carries frames
// one way only, so a one-way cut leaves the other direction working, which is the harder case.
func (n *network) dial(ctx context.Context, address string) (net.Conn, error) {
	route := RouteOf(n.self, n.nameAt(address))
	for deadline := time.Now().Add(connectTimeout); n.conditions().Links[route].Cut; time.Sleep(pollEvery) {
		if ctx.Err() != nil || n.conditions().Links[route].Refuse || time.Now().After(deadline) {
			return nil, fmt.Errorf("dial %s: the link is cut", address)
		}
	}
	raw, err := dial.TCP(ctx, address)
	if err != nil {
		return nil, err
	}
	var back Route
	if _, answers := n.clientPorts.Load(address); answers {
		back = RouteOf(n.nameAt(address), n.self)
	}
	return n.shape(raw, route, back), nil
}

// nameAt is empty for an address that is not one of the cluster's nodes'.
func (n *network) nameAt(address string) string {
	if _, ok := n.names.Load(address); !ok {
		paths, _ := filepath.Glob(filepath.Join(n.clusterDir, "*", setup.ConfigFile))
		for _, path := range paths {
			if f, err := config.Read(path); err == nil {
				n.clientPorts.Store(f.Client.Advertise, true)
				n.names.Store(f.Peer.Advertise, filepath.Base(filepath.Dir(path)))
				n.names.Store(f.Client.Advertise, filepath.Base(filepath.Dir(path))) // replicas pass calls on
			}
		}
	}
	name, _ := n.names.Load(address)
	known, _ := name.(string)
	return known
}

func (n *network) limiter(route Route) *rate.Limiter {
	limiter, _ := n.limiters.LoadOrStore(route, rate.NewLimiter(rate.Inf, packetBytes))
	return limiter.(*rate.Limiter)
}

func (n *network) listen(network, address string) (net.Listener, error) {
	raw, err := net.Listen(network, address)
	if err != nil {
		return nil, err
	}
	return listener{raw, n}, nil
}

type listener struct {
	net.Listener
	network *network
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	self, caller := l.network.self, Clients
	if host, _, _ := net.SplitHostPort(raw.RemoteAddr().String()); host == StrangerIP {
		caller = Strangers
	}
	return l.network.shape(raw, RouteOf(self, caller), RouteOf(caller, self)), nil
}
