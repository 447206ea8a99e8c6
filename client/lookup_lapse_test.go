package client_test

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

// withLongerMemory has only the own node keep the first of two orders.
func withLongerMemory(t *testing.T) *fakeCluster {
	f := withOrders(t)
	f.do(func() {
		for _, n := range f.nodes[1:] {
			n.onLookup = func(r *api.LookupResponse) { r.CompleteFrom, r.Selections = 1, r.Selections[1:] }
		}
	})
	return f
}

func TestAClientThatWakesStillGetsWhatOnlyItsOwnNodeKeeps(t *testing.T) {
	t.Parallel()
	c := withLongerMemory(t).dial(client.Options{})
	for ctx, woken := deadline(t), 0; woken < 2; { // the second comes before an acceptor may be asked again
		c.AgeEndorsements(api.EndorsementLasts)
		began := time.Now()
		h, err := c.Lookup(ctx, "ann", client.LookupOptions{})
		// On a busy machine the client may pass n1 over, or give up waiting.
		if check(t, err); !slices.Contains(h.Sources, "n1") || time.Since(began) > client.RenewalPatience {
			continue
		} else if len(h.Entries) != 2 || h.CompleteFrom != 0 {
			t.Fatalf("it found %d of 2 orders, from position %d", len(h.Entries), h.CompleteFrom)
		}
		woken++
	}
}

func TestBriefsAreNotLostIfTheOwnNodesWordLapsesAndReturnsInALookup(t *testing.T) {
	t.Parallel()
	f := withLongerMemory(t)
	c, lapsed := f.dial(client.Options{}), false
	f.do(func() {
		f.nodes[0].onLookup = func(r *api.LookupResponse) {
			if !lapsed {
				lapsed, r.Selections, r.Briefs = true, r.Selections[1:], []*api.Brief{{Position: 0}}
				c.AgeEndorsements(time.Hour)
			}
		}
		for _, n := range f.nodes[1:] {
			discard := n.onLookup
			n.onLookup = func(r *api.LookupResponse) {
				discard(r)
				c.AgeEndorsements(0)
			}
		}
	})
	for ctx, done := deadline(t), false; !done; f.do(func() { done = lapsed }) {
		h, err := c.Lookup(ctx, "ann", client.LookupOptions{OwnWord: true, Briefs: client.BriefOrigins})
		if check(t, err); len(h.Entries)+len(h.Briefs) != 2-int(h.CompleteFrom) {
			t.Fatalf("of 2 orders it has %d entries and %d briefs, from position %d", len(h.Entries), len(h.Briefs), h.CompleteFrom)
		}
	}
}
