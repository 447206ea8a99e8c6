package server_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/lab/thinlink"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// A farConn delays all that is written to it by the same time.
type farConn struct {
	net.Conn
	delay *atomic.Int64
	sent  chan struct{} // closed once the last write has gone; TLS makes one at a time
}

func (c *farConn) Write(p []byte) (int, error) {
	data, earlier, sent := string(p), c.sent, make(chan struct{})
	c.sent = sent
	time.AfterFunc(time.Duration(c.delay.Load()), func() {
		defer close(sent)
		if earlier != nil {
			<-earlier
		}
		_, _ = c.Conn.Write([]byte(data)) // a read shows any failure
	})
	return len(p), nil
}

func TestAFarGatewayGivesTheLastSequence(t *testing.T) {
	var roundTrip atomic.Int64
	f, _ := start(t).frontOfTwoHospitals(func(c *server.Config) {
		dial := c.Dial
		c.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dial(ctx, address)
			return &farConn{Conn: conn, delay: &roundTrip}, err
		}
	})
	c, _ := f.client("east")
	roundTrip.Store(int64(1200 * time.Millisecond))
	c.eventually("two hospitals' word", func() bool {
		_, err := c.log.LastSequence(t.Context(), &api.LastSequenceRequest{Writer: "w@0"})
		return err == nil
	})
}

// southWith starts a second hospital's acceptor.
func (n *node) southWith(adjust func(*server.Config)) follow.Contact {
	listener, err := new(net.ListenConfig).Listen(n.Context(), "tcp", "127.0.0.1:0")
	n.must(err)
	config := server.Config{
		Credentials: enroltest.Credentials(n, n.authority, enrol.Identity{Name: "n2", Hospital: "south", Node: true}),
		Lineage:     n.leader.Lineage, Holder: n.holder.Holder, Log: n.leader, Barriers: n.holder.Barriers, Node: n, ForkDetector: calm{n},
		Logger: slog.New(slog.DiscardHandler), Monitor: http.NotFoundHandler(), OneBranch: neverSkipped,
	}
	adjust(&config)
	var running sync.WaitGroup
	n.Cleanup(running.Wait)
	running.Go(func() { _ = server.Serve(n.Context(), listener, config) }) // any failure shows in the calls
	return follow.Contact{Key: config.Credentials.Key, ClientAddress: listener.Addr().String()}
}

func TestAGatewayOnAThinLinkGivesALargeHistory(t *testing.T) {
	slowtest.Mark(t)
	var height ledger.Height
	indexed := func(c *server.Config) { c.Index = oneBlock{height: &height} }
	n, link := start(t, indexed), thinlink.New()
	n.lead(func(l *holdertest.Leader) {
		var entries []ledger.Entry
		for i := range uint64(5) {
			entries = append(entries, ledger.Entry{Origin: "hospital-0", System: "pharmacy", Writer: "w", Sequence: i + 1, Key: "ann", Payload: make([]byte, 100_000)})
		}
		height = l.Add(state.Controls{}, entries...).Height
	})
	south := n.southWith(indexed)
	f := n.front(func(c *server.Config) {
		c.Node = twoAcceptors{frozen{c.Node, c.Node.Status()}, south}
		c.Dial = func(ctx context.Context, address string) (net.Conn, error) { return link.Dial(ctx, "tcp", address) }
	})
	c, _ := f.client("east")
	link.Narrow(100_000)
	c.eventually("the history", func() bool {
		page, err := c.log.Lookup(t.Context(), &api.LookupRequest{Key: "ann", Fresh: true})
		return err == nil && len(page.Entries) == 5
	})
}

func TestALongRequestThatKeepsComingIsNotCutOff(t *testing.T) {
	const stall, pieces = 2 * time.Second, 12
	n := start(t, func(c *server.Config) { c.SetStallTimeout(stall) })
	c, piece := n.system("north"), strings.Repeat(" ", 256<<10)
	n.eventually("an answer", func() bool {
		conn := c.begin(postHead("Log/Members", 2+pieces*len(piece)) + "{}")
		defer conn.Close()
		for range pieces {
			time.Sleep(stall / 8)
			if _, err := conn.Write([]byte(piece)); err != nil {
				return false
			}
		}
		return answer(conn) == 200
	})
}
