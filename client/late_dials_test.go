package client_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
)

// No node dies and no connection breaks: the answers are only late. Where full cores made them late, each handshake would make that worse.
func TestAClientWhoseCallsAreLateDialsNoNodeTwice(t *testing.T) {
	t.Parallel()
	f, dials := newFakeCluster(t, 3), map[string]int{}
	c, err := client.Dial(deadline(t), f.profile, client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		f.do(func() { dials[address]++ })
		return f.dialNode(ctx, network, address)
	}})
	check(t, err)
	defer c.Close()
	w, err := c.NewWriter(deadline(t))
	check(t, err)
	_, err = w.Append(deadline(t), "", []byte("in time"))
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute) // its timers take about half a minute
	defer cancel()
	err = f.await(ctx, c.IsQuiet)
	f.stalled = true
	clear(dials)
	f.mu.Unlock()
	check(t, err)
	for _, n := range f.nodes {
		n.hangs.Store(true)
	}

	go w.Append(ctx, "", []byte("late")) //nolint:errcheck // it is never answered
	err = f.await(ctx, func() bool {     // until the client has given up a call at each other node, and made another
		return !slices.ContainsFunc(f.nodes[1:], func(n *fakeNode) bool { return n.hung.Load() < 2 })
	})
	defer f.mu.Unlock()
	check(t, err)
	for _, address := range f.profile.Addresses {
		if dials[address] > 1 {
			t.Errorf("it has dialled %s %d times more", address, dials[address])
		}
	}
}
