package server_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/cluster/relay"
	"example.com/kestrel/internal/frontend/server"
	"example.com/kestrel/ledger"
)

func contacts(count int) (all []relay.Contact) {
	for i := range count {
		all = append(all, relay.Contact{ClientAddress: fmt.Sprint("acceptor:", 1+i)})
	}
	return all
}

func TestNodesAreDealtEvenlyAndTryEveryAcceptor(t *testing.T) {
	const firstRank, nodes = 9, 60
	for count := 1; count <= 9; count++ {
		all := contacts(count)
		for _, dead := range append(contacts(count)[1:], relay.Contact{}) {
			served := map[relay.Contact]int{}
			for rank := firstRank; rank < firstRank+nodes; rank++ {
				var order []relay.Contact
				for left := range count {
					if next := server.Choice(all, rank, left); slices.Contains(order, next) {
						t.Fatalf("node %d tries %v twice among %d", rank, next, count)
					} else if next != dead {
						order = append(order, next)
					}
				}
				served[order[0]]++
			}
			if shares := slices.Collect(maps.Values(served)); slices.Max(shares)-slices.Min(shares) > 2 {
				t.Errorf("without %v, %d acceptors serve %v", dead, count, shares)
			}
		}
	}
}

// A twoWays gives a front two names for its one acceptor, and counts the writes to each.
type twoWays struct {
	server.Node
	homeIsUp    atomic.Bool
	home, other atomic.Int64
}

func (*twoWays) Acceptors() []relay.Contact { return contacts(2) }

type countedConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestAStreamGoesHomeWithoutLosingAnAnswer(t *testing.T) {
	n, ways := start(t), new(twoWays)
	f := n.front(func(c *server.Config) {
		home := server.Choice(contacts(2), n.Status().Membership.Index(c.Credentials.Key), 0)
		dial, address := c.Dial, c.Node.Acceptors()[0].ClientAddress
		ways.Node, c.Node = c.Node, ways
		c.SetAwayFor(10 * time.Millisecond)
		c.Dial = func(ctx context.Context, name string) (net.Conn, error) {
			writes := &ways.other
			if name == home.ClientAddress {
				if writes = &ways.home; !ways.homeIsUp.Load() {
					return nil, errors.New("it is down")
				}
			}
			conn, err := dial(ctx, address)
			return countedConn{conn, writes}, err
		}
	})
	c, _ := f.client("north")
	stream, sent := c.open(), uint64(0)
	appendOne := func() {
		sent++
		entry := ledger.Marshal(&ledger.Entry{Origin: "north", Writer: "w@0", Sequence: sent, Payload: []byte("5 mg")})
		n.must(stream.Send(&api.AppendStreamRequest{Entries: [][]byte{entry}}))
		var acks []*api.Acknowledgement
		for len(acks) == 0 {
			res, err := stream.Receive()
			n.must(err)
			acks = res.Acknowledgements
		}
		if acks[0].Indexes[0] != sent-1 || acks[0].Positions[0] != sent-1 {
			t.Fatalf("entry %d has the answer %v", sent, acks[0])
		}
	}
	const enough = 50
	for range enough {
		appendOne()
	}
	ways.homeIsUp.Store(true)
	n.eventually("the appends go to the home alone", func() bool {
		home, other := ways.home.Load(), ways.other.Load()
		for range enough {
			appendOne()
		}
		return ways.home.Load() > home && ways.other.Load() == other
	})
}
