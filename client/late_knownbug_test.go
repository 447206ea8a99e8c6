package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
)

// No node dies and no connection breaks: the answers are only late. Where full cores made them late, each handshake makes that worse.
func TestKnownBugAClientWhoseCallsAreLateDialsEveryNodeAgain(t *testing.T) {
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

	f.do(func() { f.stalled = true; clear(dials) })
	for _, n := range f.nodes {
		n.hangs.Store(true)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute) // its timers take about ten seconds
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			_, _ = w.Append(ctx, "", []byte("late"))
		}
	}()
	var broken error
	if f.await(ctx, func() bool {
		return !slices.ContainsFunc(f.profile.Addresses, func(address string) bool { return dials[address] < 2 })
	}) == nil {
		broken = errors.New("it has dialled every node twice more")
	}
	f.mu.Unlock()
	knownbug.Expect(t, broken, "dialled every node")
}
