package server_test

import (
	"context"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// A rosterScene is three acceptors and a spare, as a roster hears them.
type rosterScene struct {
	*testing.T
	*ledgertest.Log
	roster *server.Roster
}

func newRosterScene(t *testing.T) *rosterScene {
	l := ledgertest.New(1, 3, 1)
	return &rosterScene{t, l, server.NewRoster(l.Lineage, func() []follow.Contact { return nil })}
}

// hear gives the roster one node's list of every founder, of which some are barred.
func (s *rosterScene) hear(from int, barred ...int) {
	var members []*api.Member
	for i, f := range s.Genesis.Founders {
		members = append(members, &api.Member{NodeInfo: ledger.Marshal(new(f.NodeInfo())), Barred: slices.Contains(barred, i)})
	}
	s.roster.Hear(s.Seat(from).Node, members)
}

// want requires that just the given founders may be sent orders, at their own addresses.
func (s *rosterScene) want(when string, nodes ...int) {
	s.Helper()
	var got, want []string
	for _, c := range s.roster.Contacts() {
		if c.ClientAddress != "" {
			got = append(got, c.ClientAddress)
		}
	}
	for _, i := range nodes {
		want = append(want, s.Genesis.Founders[i].ClientAddress)
	}
	if !slices.Equal(got, want) {
		s.Errorf("%s, orders may go to %v, want %v", when, got, want)
	}
}

func TestAGatewayOnlyNodeTakesNoOneNodesWordOnTheAcceptors(t *testing.T) {
	s := newRosterScene(t)
	s.hear(0)
	s.hear(3)
	s.want("on the word of one acceptor and a spare")
	s.hear(1)
	s.want("on the word of two acceptors", 0, 1, 2)

	s.hear(0, 1, 2)
	s.hear(3, 1, 2)
	s.want("when one acceptor and a spare accuse the rest", 0, 1, 2)

	moved := s.Genesis.Founders[1].NodeInfo()
	moved.Serial++
	moved.ClientAddress = "thief.invalid:1"
	s.roster.Hear(s.Seat(0).Node, []*api.Member{{NodeInfo: ledger.Marshal(new(moved.Sign(s.ID, s.Nodes[0].Private)))}})
	s.want("when one says that another has moved", 0, 1, 2)

	s.hear(1, 0)
	s.hear(2, 0)
	s.hear(0, 1)
	s.hear(2, 1)
	s.want("when two hospitals have barred the first, and it has joined in accusing the second", 1, 2)
}

func TestAGatewayOnlyNodeDropsAnAcceptorWithItsSeat(t *testing.T) {
	s := newRosterScene(t)
	s.hear(0)
	s.hear(1)
	old := s.Head()
	s.Command(ledger.Replacing("n2=n4"))
	s.Reconcile()
	s.roster.Seat(new(s.Head().Header))
	s.want("after the replacement", 0, 3, 2)
	s.roster.Seat(&old.Header)
	s.hear(1, 0)
	s.hear(2, 0)
	s.want("when the leaver shows an old block, and joins in an accusation", 0, 3, 2)
}

// An impostor answers on a client port with a node's key, and counts the requests that reach it.
type impostor struct {
	credentials *enrol.Credentials
	address     string
	requests    atomic.Int64
}

func (n *node) impostor() *impostor {
	i := &impostor{credentials: enroltest.Credentials(n, n.authority, enrol.Identity{Name: "n9", Hospital: "west", Node: true})}
	listener, err := new(net.ListenConfig).Listen(n.Context(), "tcp", "127.0.0.1:0")
	n.must(err)
	i.address = listener.Addr().String()
	web := &http.Server{
		Handler:   http.HandlerFunc(func(http.ResponseWriter, *http.Request) { i.requests.Add(1) }),
		TLSConfig: i.credentials.ServerTLS(), ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: time.Minute,
	}
	go func() { _ = web.ServeTLS(listener, "", "") }()
	n.Cleanup(func() { _ = web.Close() })
	return i
}

// Whoever is on the way to an acceptor can answer at its address.
func TestOnlyTheAcceptorsOwnKeyIsSentAnything(t *testing.T) {
	n := start(t)
	thief := n.impostor()
	var dials atomic.Int64
	f := n.front(func(c *server.Config) {
		c.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			dials.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", thief.address)
		}
	})
	c, _ := f.client("north")
	for _, call := range []func(context.Context){
		func(ctx context.Context) { _, _ = c.log.Lookup(ctx, &api.LookupRequest{Key: "patient 7"}) },
		func(ctx context.Context) {
			_, _ = c.log.Append(ctx, &api.AppendRequest{Writer: "ward", Sequence: 1, Payload: []byte("5 mg")})
		},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		var calling sync.WaitGroup
		calling.Go(func() {
			for ctx.Err() == nil {
				call(ctx)
			}
		})
		for until := dials.Load() + 3; dials.Load() < until && thief.requests.Load() == 0; {
			time.Sleep(time.Millisecond)
		}
		cancel()
		calling.Wait()
	}
	if thief.requests.Load() > 0 {
		t.Error("another key was sent a request")
	}
}

// A thief's server does not hang up when its key is revoked.
func TestAnOpenConnectionToAnAcceptorEndsWithItsKey(t *testing.T) {
	n := start(t)
	thief := n.impostor()
	transport := server.NewTransport(&server.Config{
		Credentials: enroltest.Credentials(t, n.authority, enrol.Identity{Name: "front", Hospital: "north", Node: true}),
		Node:        n, ForkDetector: calm{n}, Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	}, thief.credentials.Key)
	defer transport.CloseIdleConnections()
	send := func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+thief.address, strings.NewReader("5 mg"))
		n.must(err)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	n.must(send())
	n.revoke(thief.credentials.Key)
	if send() == nil || thief.requests.Load() > 1 {
		t.Error("a revoked key was sent a request")
	}
}
