package main

import (
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// The bridges find discarded notes by the first, and judge a request's age by the second.
func TestALookupEndsWhereAskedAndATimeHasAPosition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	c.run("a\nb\nc\n", "append --key ann").exits(0)
	log := c.dialAs("south")
	history, err := log.Lookup(deadline(t), "ann", client.LookupOptions{Fresh: true, Before: 2})
	if check(t, err); len(history.Entries) != 2 || history.AsOf.Position != 2 {
		t.Fatalf("the lookup has %d entries, as of %v", len(history.Entries), history.AsOf)
	}
	first := history.Entries[0].Time
	for at, want := range map[time.Time]ledger.Position{first: 0, first.Add(time.Hour): 3} {
		if position, err := log.PositionAt(deadline(t), at); position != want || err != nil {
			t.Errorf("the position at %v is %d, want %d: %v", at, position, want, err)
		}
	}
}
