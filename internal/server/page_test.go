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
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/server"
)

// laggard returns a second acceptor, which has the log as it is now, and hears no more of it until catchUp is called.
func (n *node) laggard() (_ follow.Contact, direct *caller, catchUp func()) {
	listener, err := new(net.ListenConfig).Listen(n.Context(), "tcp", "127.0.0.1:0")
	n.must(err)
	follower := n.leader.Follow(n, 1)
	config := server.Config{
		Credentials: enroltest.Credentials(n, n.authority, enrol.Identity{Name: "n2", Hospital: "south", Node: true}),
		Lineage:     n.leader.Lineage, Holder: follower.Holder, Log: n.leader, Barriers: follower.Barriers, Node: n, ForkDetector: calm{n},
		Logger: slog.New(slog.DiscardHandler), Monitor: http.NotFoundHandler(), OneBranch: neverSkipped,
	}
	var serving, hearing sync.WaitGroup
	n.Cleanup(serving.Wait)
	serving.Go(func() { _ = server.Serve(n.Context(), listener, config) }) // any failure shows in the calls
	hear := func(connected context.Context) {
		for connected.Err() == nil {
			n.leader.Order(follower.Take()...)
			follower.Hear()
			select {
			case <-connected.Done():
			case <-follower.Sent:
			}
		}
	}
	connected, cut := context.WithCancel(n.Context())
	defer hearing.Wait()
	defer cut()
	hearing.Go(func() { hear(connected) })
	direct = (&node{T: n.T, url: "https://" + listener.Addr().String(), authority: n.authority}).grpc()
	pageFrom(direct, &api.ReadRequest{}) // a node's first read is fresh
	catchUp = sync.OnceFunc(func() { serving.Go(func() { hear(n.Context()) }) })
	return follow.Contact{Key: config.Credentials.Key, ClientAddress: listener.Addr().String()}, direct, catchUp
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

// readOn goes on from a page as the guide says, to the fourth entry. A laggard catches up once a call has failed or been kept waiting.
func readOn(c *caller, page *api.ReadResponse, catchUp func()) {
	for page.Next < page.End {
		req := &api.ReadRequest{From: page.Next, Limit: 2}
		ctx, cancel := context.WithTimeout(c.Context(), 2*time.Second)
		next, err := c.log.ReadPage(ctx, req)
		cancel()
		if err != nil {
			catchUp()
			next = pageFrom(c, req)
		}
		if next.Next == req.From || next.Next != req.From+uint64(len(next.Entries)) {
			c.Fatalf("from %d, a page has %d entries, goes to %d, and says that the log has %d", req.From, len(next.Entries), next.Next, next.End)
		}
		page = next
	}
	if page.Next < 4 {
		c.Errorf("a read of four entries ended early, at %d, where the log was said to have %d", page.Next, page.End)
	}
}

// Only the first page asks to be fresh. The gateway then loses its acceptor, and moves to one that is behind.
func TestAPagedReadDoesNotEndEarlyAtAGatewayThatMoves(t *testing.T) {
	t.Parallel()
	entries := []string{"a", "b", "c", "d"}
	for has := 1; has < len(entries); has++ {
		t.Run(fmt.Sprint("the laggard has ", has), func(t *testing.T) {
			n := start(t)
			n.fill(entries[:has]...)
			behind, _, catchUp := n.laggard()
			n.fill(entries[has:]...)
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
			readOn(c, page, catchUp)
		})
	}
}

// The reader itself moves, to a node that has less than it has read.
func TestANodeThatIsBehindItsReaderDoesNotEndTheRead(t *testing.T) {
	n := start(t)
	n.fill("a")
	_, behind, catchUp := n.laggard()
	n.fill("b", "c", "d")
	readOn(behind, pageFrom(n.grpc(), &api.ReadRequest{Fresh: true, From: 1, Limit: 1}), catchUp)
	if page := pageFrom(behind, &api.ReadRequest{From: 9}); page.Next != 9 || page.End != 4 {
		t.Errorf("a read from beyond the end gives %v", page)
	}
}
