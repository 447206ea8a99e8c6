package client_test

import (
	"slices"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

func TestTheSecondHospitalGivesOnlyPositions(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	pages, ofPositions := 0, 0
	f.do(func() {
		for _, n := range f.nodes {
			n.onLookup = func(*api.LookupResponse) { pages++ }
			n.onPositions = func(*api.LookupResponse) { ofPositions++ }
		}
	})
	c := f.dial(client.Options{})
	for ctx, once := deadline(t), false; !once; { // on a busy machine the client may ask more nodes
		f.do(func() { pages, ofPositions = 0, 0 })
		h, err := c.Lookup(ctx, "ann", client.LookupOptions{})
		if check(t, err); len(h.Entries) != 2 || len(h.Sources) != 2 {
			t.Fatalf("it found %d of 2 orders, on the word of %v", len(h.Entries), h.Sources)
		}
		f.do(func() { once = pages == 2 && ofPositions == 1 })
	}
}

func TestPositionsLetNoOneHospitalFalsifyALookup(t *testing.T) {
	for name, lie := range map[string]struct{ own, other func(*api.LookupResponse) }{
		"the own node hides an entry":    {own: func(r *api.LookupResponse) { r.Selections = r.Selections[:1] }},
		"the own node hides all":         {own: func(r *api.LookupResponse) { r.Selections = nil }},
		"the own node begins late":       {own: func(r *api.LookupResponse) { r.CompleteFrom, r.Selections = 1, r.Selections[1:] }},
		"the other hides a position":     {other: func(r *api.LookupResponse) { r.Positions = r.Positions[1:] }},
		"the other makes up a position":  {other: func(r *api.LookupResponse) { r.Positions = []uint64{0, 0, 1} }},
		"the other says that it is late": {other: func(r *api.LookupResponse) { r.CompleteFrom, r.Positions = 1, r.Positions[1:] }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := withOrders(t)
			f.do(func() {
				f.nodes[0].onLookup = lie.own
				for _, n := range f.nodes[1:] {
					n.onPositions = func(r *api.LookupResponse) {
						if lie.other != nil {
							lie.other(r)
						}
					}
				}
			})
			c := f.dial(client.Options{})
			for ctx, asked := deadline(t), false; !asked; { // on a busy machine the client may pass n1 over
				h, err := c.Lookup(ctx, "ann", client.LookupOptions{})
				if check(t, err); len(h.Entries) != 2 || h.CompleteFrom != 0 {
					t.Fatalf("it found %d of 2 orders from position %d, on the word of %v", len(h.Entries), h.CompleteFrom, h.Sources)
				}
				asked = slices.Contains(h.Sources, "n1")
			}
		})
	}
}
