package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
)

// The client waits for a second hospital's word, which never comes. So a slower machine ends this test in the same way.
func TestKnownBugALookupWaitsForASecondHospital(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	c := f.dial(client.Options{})
	named := f.dial(client.Options{Node: "n1"})
	f.nodes[1].kill()
	f.nodes[2].kill()
	h, err := named.Lookup(deadline(t), "ann", client.LookupOptions{})
	if check(t, err); len(h.Entries) != 2 {
		t.Errorf("the named node found %d of 2 orders", len(h.Entries))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err = c.Lookup(ctx, "ann", client.LookupOptions{}); err != nil {
		err = fmt.Errorf("its own node has the orders, and the lookup gives no answer: %w", err)
	}
	knownbug.Expect(t, err, "gives no answer")
}
