package server_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/replicate"
	"example.com/kestrel/internal/server"
)

// laggard returns a second acceptor, which has the log as it is now, and hears no more of it.
func (n *node) laggard() replicate.Contact {
	listener, err := new(net.ListenConfig).Listen(n.Context(), "tcp", "127.0.0.1:0")
	n.must(err)
	follower := n.leader.Follow(n, 1)
	config := server.Config{
		Credentials: enroltest.Credentials(n, n.authority, enrol.Identity{Name: "n2", Hospital: "south", Node: true}),
		Lineage:     n.leader.Lineage, Gateway: follower.Gateway, Log: n.leader, Barriers: follower.Barriers, Node: n, ForkDetector: calm{n},
		Logger: slog.New(slog.DiscardHandler), Monitor: http.NotFoundHandler(), OneBranch: neverSkipped,
	}
	var serving, hearing sync.WaitGroup
	n.Cleanup(serving.Wait)
	serving.Go(func() { _ = server.Serve(n.Context(), listener, config) }) // any failure shows in the calls
	connected, cut := context.WithCancel(n.Context())
	defer hearing.Wait()
	defer cut()
	hearing.Go(func() {
		for connected.Err() == nil {
			select {
			case <-connected.Done():
			case <-follower.Sent:
				n.leader.Order(follower.Take()...)
				follower.Hear()
			}
		}
	})
	pageFrom((&node{T: n.T, url: "https://" + listener.Addr().String(), authority: n.authority}).grpc(), &api.ReadRequest{}) // a node's first read is fresh
	return replicate.Contact{Key: config.Credentials.Key, ClientAddress: listener.Addr().String()}
}

// pageFrom asks until there is an answer.
func pageFrom(c *caller, req *api.ReadRequest) *api.ReadResponse {
	for tries := 1; ; tries++ {
		if page, err := c.log.ReadPage(c.Context(), req); err == nil || tries == 30 {
			c.must(err)
			return page
		}
	}
}

// Only the first page asks to be fresh. The gateway then loses its acceptor, and moves to one that is behind.
func TestKnownBugAPagedReadEndsEarlyAtAGatewayThatMoves(t *testing.T) {
	n := start(t)
	n.fill("a")
	behind := n.laggard()
	n.fill("b", "c", "d")
	var moved atomic.Bool
	c, _ := n.front(func(c *server.Config) {
		c.Node = twoAcceptors{frozen{c.Node, c.Node.Status()}, behind}
		dial := c.Dial
		c.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == behind.ClientAddress && !moved.Load() {
				return nil, errors.New("it is out of reach")
			}
			return dial(ctx, address)
		}
	}).client("north")
	page := pageFrom(c, &api.ReadRequest{Fresh: true, Limit: 2})
	n.stop()
	for err := error(nil); err == nil; {
		_, err = n.grpc().log.ReadPage(t.Context(), &api.ReadRequest{})
	}
	moved.Store(true)
	for page.Next < page.End {
		page = pageFrom(c, &api.ReadRequest{From: page.Next, Limit: 2})
	}
	var broken error
	if page.Next < 4 {
		broken = fmt.Errorf("a read of four entries ended early, at %d, where the log was said to have %d", page.Next, page.End)
	}
	knownbug.Expect(t, broken, "ended early")
}
