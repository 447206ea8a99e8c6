package server

import (
	"context"
	"testing"

	"example.com/kestrel/internal/api"
)

func TestAWitnessBearsOutNoMarkBeyondItsPage(t *testing.T) {
	first, second := new(acceptor), new(acceptor)
	first.hospital.Store(new("south"))
	second.hospital.Store(new("east"))
	w := &witness{from: second, asOf: "9", done: make(chan struct{}), page: &api.LookupResponse{Next: 9, AsOf: "9", Positions: []uint64{2}}}
	close(w.done)
	ctx := context.WithValue(t.Context(), witnessKey{}, w)
	for _, c := range []struct {
		asked, mark string
		next        uint64
		holds       bool
	}{{"9", "9", 9, true}, {"5", "5", 5, true}, {"9", "20", 9, false}, {"9", "9", 5, false}} {
		page := &api.LookupResponse{Next: c.next, AsOf: c.mark, Entries: []*api.Entry{{Position: 2}}}
		if got := borneOutByWitness(ctx, &api.LookupRequest{AsOf: c.asked}, first, page); got != c.holds {
			t.Errorf("asked as of %s, a page up to %d with the mark %s is borne out: %v", c.asked, c.next, c.mark, got)
		}
	}
}
