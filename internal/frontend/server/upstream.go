package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/cluster/relay"
	"example.com/kestrel/ledger"
)

// A node passes on what it cannot answer to one acceptor, its upstream: every call if it holds
// no log, fresh heads and the status if it is relayed to, and the packs of a client that
// may use no other node. deal.go says which acceptor, and origin.go whose such a call is.

const (
	// An upstream is left when it has not answered for this long, which doubles with each one tried.
	upstreamTimeout = time.Second
	upstreamPause   = 25 * time.Millisecond // after one that failed
)

var (
	errBarred = errors.New("its key is revoked or convicted")
	errSilent = errors.New("it did not answer")
)

// An upstream is the way to one acceptor at a time.
type upstream struct {
	acceptors func() []relay.Contact
	rank      func() int
	barred    func(ledger.Key) bool

	// Each hospital has a transport, and so a connection of its own. Streams
	// that are pushed back use up their connection's window, and hold up all the others.
	newTransport func() *http.Transport
	transports   sync.Map

	mu      sync.Mutex
	current *acceptor
	left    int // how many acceptors, since the one that it was dealt to
}

type acceptor struct {
	api.LogClient
	relay.Contact
}

func newUpstream(config *Config) *upstream {
	return &upstream{
		acceptors: config.Node.Acceptors, barred: config.ForkDetector.Barred,
		rank:         func() int { return rankOf(config.Node.Status().Membership, config.Credentials.Key) },
		newTransport: func() *http.Transport { return newTransport(config) },
	}
}

// newTransport builds each afresh, because clones share a list that each one's first call writes to.
func newTransport(config *Config) *http.Transport {
	transport := &http.Transport{
		DialContext:         func(ctx context.Context, _, address string) (net.Conn, error) { return config.Dial(ctx, address) },
		TLSClientConfig:     config.Credentials.ClientTLS(),
		TLSHandshakeTimeout: handshakeTimeout,
		IdleConnTimeout:     pingAfter,
		Protocols:           new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerStream: streamWindowBytes - 1,
			SendPingTimeout: leaderlessTimeout, PingTimeout: leaderlessTimeout,
		},
	}
	transport.TLSClientConfig.DynamicRecordSizingDisabled = true
	transport.Protocols.SetHTTP2(true)
	return transport
}

func (u *upstream) close() {
	for _, transport := range u.transports.Range {
		transport.(*http.Transport).CloseIdleConnections()
	}
}

// Do sends a request in the name of the client whose call led to it.
func (u *upstream) Do(r *http.Request) (*http.Response, error) {
	id := caller(r.Context())
	callOf(r.Context()).passOn(r.Header)
	transport, ok := u.transports.Load(id.Hospital)
	if !ok {
		transport, _ = u.transports.LoadOrStore(id.Hospital, u.newTransport())
	}
	return transport.(*http.Transport).RoundTrip(r)
}

// pick keeps to one acceptor until it fails or is replaced.
func (u *upstream) pick() *acceptor {
	u.mu.Lock()
	defer u.mu.Unlock()
	all := u.acceptors()
	if u.current != nil && !slices.Contains(all, u.current.Contact) {
		u.current, u.left = nil, 0
	}
	if u.current == nil {
		u.current = u.reach(dealt(all, u.rank(), u.left))
	}
	return u.current
}

func (u *upstream) reach(contact relay.Contact) *acceptor {
	return &acceptor{api.NewLogClient(u, "https://"+contact.ClientAddress,
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(api.MaxResponseBytes)), contact}
}

func (u *upstream) leave(a *acceptor) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.current != nil && u.current.Contact == a.Contact {
		u.current, u.left = nil, u.left+1
	}
}

// judge returns an acceptor's error if it is the call's outcome. Otherwise it
// leaves that acceptor, and returns one that makes the outcome unknown.
func (u *upstream) judge(a *acceptor, err error) (_ error, outcome bool) { //nolint:staticcheck // the error is the result
	reason := api.FailureOf(err).GetReason()
	switch {
	case reason != api.Reason_REASON_UNSPECIFIED && reason != api.Reason_REASON_OUTCOME_UNKNOWN && reason != api.Reason_REASON_RELEASED,
		connect.IsWireError(err) && (connect.CodeOf(err) == connect.CodeOutOfRange || connect.CodeOf(err) == connect.CodePermissionDenied):
		return err, true
	default:
		u.leave(a)
		return fmt.Errorf("the acceptor at %s: %v", a.ClientAddress, err), false //nolint:errorlint // its code is not this node's
	}
}

// forward tries one acceptor after another, so the call must be safe to repeat.
// The context of the try that succeeds lasts as long as ctx.
func forward[T any](ctx context.Context, u *upstream, timeout time.Duration, call func(context.Context, *acceptor) (T, error)) (none T, _ error) {
	for giveUp := time.Now().Add(max(quorumTimeout, timeout)); ; {
		a := u.pick()
		value, err := none, errBarred
		if !u.barred(a.Key) {
			value, err = within(ctx, min(timeout, time.Until(giveUp)), func(ctx context.Context) (T, error) { return call(ctx, a) })
		}
		switch {
		case err == nil:
			return value, nil
		case ctx.Err() != nil:
			return none, context.Cause(ctx)
		case errors.Is(err, errSilent):
			timeout *= 2
		}
		if err, outcome := u.judge(a, err); outcome || time.Now().After(giveUp) {
			return none, err
		}
		time.Sleep(upstreamPause)
	}
}

// within ends a call that fails, or has not returned in time. Otherwise its context lasts as long as ctx.
func within[T any](ctx context.Context, timeout time.Duration, call func(context.Context) (T, error)) (T, error) {
	try, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(timeout, cancel)
	value, err := call(try)
	if !timer.Stop() {
		err = errSilent
	}
	if err != nil {
		cancel()
	} else {
		context.AfterFunc(ctx, cancel)
	}
	return value, err
}
