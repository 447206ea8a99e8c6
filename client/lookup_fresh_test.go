package client_test

import (
	"testing"
	"time"

	"example.com/kestrel/client"
)

// The bridges look a patient up in this way before a write.
func TestALookupOnTheOwnNodesWordIsStillProvedFresh(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	fresh := client.LookupOptions{Fresh: true, OwnWord: true}
	_, err := f.dial(client.Options{}).Lookup(deadline(t), "ann", fresh)
	check(t, err)
	c := f.dial(client.Options{Timeout: time.Second})
	f.do(func() {
		for _, n := range f.nodes {
			n.stale = true
		}
	})
	if h, err := c.Lookup(deadline(t), "ann", fresh); !client.Retryable(err) {
		t.Errorf("with no proof that it is fresh, the lookup gives %v, %v", h, err)
	}
}
