package client_test

import (
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
)

// With a sync for each, a slow disk would use up every attempt, and the history could never be had.
func TestALookupDoesNotWaitForTheDiskAtEachEntry(t *testing.T) {
	t.Parallel()
	const entries = 100
	f := newFakeCluster(t, 1)
	f.do(func() {
		for i := range uint64(entries) {
			e := ledgertest.Entry(i+1, "5 mg")
			e.Key = "ann"
			f.log.Add(state.Controls{}, e)
		}
	})
	c := f.dial(client.Options{Node: "n1"})
	h, err := c.Lookup(deadline(t), "ann", client.LookupOptions{})
	check(t, err)
	if waits := c.DiskWaits(); len(h.Entries) != entries || waits >= entries {
		t.Errorf("it found %d entries, and waited %d times", len(h.Entries), waits)
	}
}
