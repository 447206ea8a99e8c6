// Package server serves the API of proto/kestrel/v1 to clients and operators,
// as gRPC and as plain HTTP and JSON. It checks who is asking and how much. Entries go to the node's
// maker (append.go, homes.go), and makers' packs to its gateway (packs.go). What a node cannot answer
// itself it passes on to an acceptor (forward.go).
//
// A connection comes in through connlimiter.go. For each call, origin.go works out whose it is,
// and guard.go checks its rights and its limits (limits.go, rates.go). Only then does it reach its
// handler, in append.go, read.go, status.go, admin.go and their like.
package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/cluster/budget"
	"example.com/kestrel/internal/cluster/handshake"
	"example.com/kestrel/internal/cluster/relay"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/frontend/barrier"
	"example.com/kestrel/internal/frontend/gateway"
	"example.com/kestrel/internal/frontend/maker"
	"example.com/kestrel/ledger"
)

const (
	maxHeaderBytes   = 16 << 10
	handshakeTimeout = 10 * time.Second
	idleTimeout      = 2 * time.Minute
	pingAfter        = 15 * time.Second
	shutdownGrace    = time.Second

	// A stream's window carries the peak rate over a 30 ms round trip. Its
	// connection's is larger, so that a stream that is pushed back blocks no other.
	streamWindowBytes     = 4 << 20
	connectionWindowBytes = 4 * streamWindowBytes
	maxFrameBytes         = 256 << 10
	maxConnectionStreams  = 1 << 10
)

// Config is what a server needs of its node.
type Config struct {
	Credentials  *enrol.Credentials
	Lineage      *ledger.Lineage
	Gateway      *gateway.Gateway
	Log          Log
	Index        Index
	Spare        func(bytes int) time.Duration // claims what appends leave of the link, and says how long to wait for it
	Barriers     *barrier.Queue
	Node         Node
	ForkDetector ForkDetector
	Evidence     func(io.Writer) error // writes the disk's evidence as a bundle
	AddAnchor    func(*ledger.Charter) error
	Archive      func() *api.ArchiveStatus // may be nil, or return nil
	Monitor      http.Handler              // serves metrics and health checks
	Logger       *slog.Logger

	Rates    budget.Rates     // beyond these a key's calls wait; a zero stands for the default
	Noisy    *budget.Noisy    // may be nil
	ShutOuts *budget.ShutOuts // may be nil

	Maker maker.Config // of which the node sets only Advance, Made and Meter

	GatewayOnly bool                                                        // the node holds no log
	Dial        func(ctx context.Context, address string) (net.Conn, error) // to an acceptor's client port

	stallTimeout time.Duration // for tests
}

// A Node is the consensus core, as far as a server can see it. Only the methods with a context block.
type Node interface {
	Status() *paxos.Status
	Request(*ledger.AdminRequest) // for the leader; may be lost
	Vouch(context.Context, ledger.Vouch) error
	Session(context.Context, state.Writer) (state.Session, error)      // as of the last committed block
	Learn(context.Context, []*ledger.Charter, []ledger.Proposal) error // adds the charters that the proposals name to the lineage
	Wake()                                                             // makes an idle node follow the log for some seconds
	Heard() func(member int) bool                                      // which replicas are following, by their places in the membership
	Acceptors() []relay.Contact                                        // to pass calls on to; a newcomer is where its leaver was
}

type server struct {
	credentials  *enrol.Credentials
	lineage      *ledger.Lineage
	addAnchor    func(*ledger.Charter) error
	archive      func() *api.ArchiveStatus
	gateway      *gateway.Gateway
	blocks       Log
	index        Index
	reads        *readQueue
	barriers     *barrier.Queue
	maker        *maker.Maker
	node         Node
	forkDetector ForkDetector
	evidence     func(io.Writer) error
	upstream     *upstream
	gatewayOnly  bool

	stallTimeout time.Duration
	usages       usages
	meters       meters
	noisy        *budget.Noisy
	shutOuts     *budget.ShutOuts
	logger       *slog.Logger
	logs         rate.Sometimes // for what a caller can cause
	vetted       sync.Map       // certificates that nodes have shown, by their base64
	connLimiter  connLimiter

	exports  chan struct{} // holds one item for each Evidence call that is reading the disk
	users    atomic.Int64  // calls that need the node to follow the log
	used     chan struct{}
	caughtUp atomic.Bool // a barrier has come back since the node started or idled
	service  atomic.Pointer[service]
}

// Serve answers clients on listener, which it closes, until ctx ends.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	s := &server{
		credentials: config.Credentials, lineage: config.Lineage, addAnchor: config.AddAnchor, archive: config.Archive, gateway: config.Gateway, barriers: config.Barriers,
		blocks: config.Log, index: config.Index, reads: newReadQueue(config.Spare), node: config.Node, forkDetector: config.ForkDetector, evidence: config.Evidence,
		upstream: newUpstream(&config), gatewayOnly: config.GatewayOnly,
		used: make(chan struct{}, 1), exports: make(chan struct{}, maxExports),
	}
	defer s.upstream.close()
	s.noisy, s.shutOuts = cmp.Or(config.Noisy, new(budget.Noisy)), cmp.Or(config.ShutOuts, new(budget.ShutOuts))
	s.meters, s.logger, s.logs = newMeters(config.Rates, s.noisy), config.Logger, rate.Sometimes{First: 100, Interval: time.Second}
	s.maker = s.newMaker(&config)
	s.stallTimeout = cmp.Or(config.stallTimeout, stallTimeout)
	s.connLimiter = connLimiter{usages: &s.usages, barred: s.barred, noisy: s.noisy, handshakes: handshake.New(maxPendingHandshakes, hangUp), inside: map[net.Conn]entrant{}}
	s.service.Store(newService())
	calls, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	web := &http.Server{
		Handler:           s.handler(config.Monitor),
		ConnState:         s.connLimiter.onState,
		ConnContext:       withConn,
		TLSConfig:         config.Credentials.ServerTLS(),
		BaseContext:       func(net.Listener) context.Context { return calls },
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       idleTimeout,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxConnectionStreams,
			MaxReadFrameSize:              maxFrameBytes,
			MaxReceiveBufferPerStream:     streamWindowBytes,
			MaxReceiveBufferPerConnection: connectionWindowBytes,
			SendPingTimeout:               pingAfter,
			WriteByteTimeout:              s.stallTimeout,
		},
	}
	web.TLSConfig.DynamicRecordSizingDisabled = true

	failed := make(chan error, 1)
	go func() { failed <- web.ServeTLS(handshake.Listener{Listener: listener}, "", "") }()
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() { s.watch(calls) })
	watcher.Go(func() { s.maker.Run(calls) })

	select {
	case err := <-failed:
		stop(gateway.ErrStopped)
		return errors.Join(err, web.Close())
	case <-ctx.Done():
	}
	stop(gateway.ErrStopped)
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownGrace)
	defer cancel()
	if web.Shutdown(grace) != nil {
		_ = web.Close() // only clients that do not read their last words are left
	}
	if err := <-failed; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *server) handler(monitor http.Handler) http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(api.MaxRequestBytes),
		connect.WithCompression("gzip", nil, nil), // it would cost more than all the rest
		connect.WithCodec(protoCodec{}),
		connect.WithCodec(jsonCodec("json")),
		connect.WithCodec(jsonCodec("json; charset=utf-8")),
	)
	mux := http.NewServeMux()
	mux.Handle(api.NewLogHandler(forwarder{s}, options))
	mux.Handle(api.NewAdminHandler(s, options))
	mux.Handle("/", monitor)
	mux.HandleFunc("GET /debug/pprof/", s.confirmed(pprof.Index))
	mux.HandleFunc("GET /debug/pprof/profile", s.confirmed(pprof.Profile))
	mux.HandleFunc("GET /debug/pprof/trace", s.confirmed(pprof.Trace))
	return s.guard(mux, connect.NewErrorWriter(options))
}
