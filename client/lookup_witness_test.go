package client_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

// witnessed has a page carry some positions, under a node's signature.
func witnessed(by *fakeNode, req *api.LookupRequest, page *api.LookupResponse, positions ...uint64) {
	page.Witness = &api.LookupResponse{CompleteFrom: page.CompleteFrom, Next: page.Next, Positions: positions}
	api.SignPositions(by.log.Lineage.ID(), by.key, req, page.Witness)
}

func TestALookupWithAWitnessAsksOnlyItsOwnNode(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	others := 0
	f.do(func() {
		f.nodes[0].onWitness = func(req *api.LookupRequest, page *api.LookupResponse) error {
			witnessed(f.nodes[2], req, page, 0, 1)
			return nil
		}
		for _, n := range f.nodes[1:] {
			n.onLookup = func(*api.LookupResponse) { others++ }
		}
	})
	c := f.dial(client.Options{})
	for ctx, alone := deadline(t), false; !alone; { // on a busy machine the client may ask more nodes
		f.do(func() { others = 0 })
		h, err := c.Lookup(ctx, "ann", client.LookupOptions{})
		if check(t, err); len(h.Entries) != 2 {
			t.Fatalf("it found %d of 2 orders, on the word of %v", len(h.Entries), h.Sources)
		}
		f.do(func() { alone = others == 0 && slices.Equal(h.Sources, []string{"n1", "n3"}) })
	}
}

func TestAnOwnNodeCannotHideAnEntryBehindAWitness(t *testing.T) {
	for name, lie := range map[string]func(*fakeCluster, *api.LookupRequest, *api.LookupResponse){
		"it passes on the truth": func(f *fakeCluster, q *api.LookupRequest, p *api.LookupResponse) { witnessed(f.nodes[1], q, p, 0, 1) },
		"it signs for itself":    func(f *fakeCluster, q *api.LookupRequest, p *api.LookupResponse) { witnessed(f.nodes[0], q, p, 0) },
		"it cuts the positions": func(f *fakeCluster, q *api.LookupRequest, p *api.LookupResponse) {
			witnessed(f.nodes[1], q, p, 0, 1)
			p.Witness.Positions = p.Witness.Positions[:1]
		},
		"it asked of another key": func(f *fakeCluster, q *api.LookupRequest, p *api.LookupResponse) {
			q.Key = "bob"
			witnessed(f.nodes[1], q, p, 0)
		},
		"no member signed": func(f *fakeCluster, q *api.LookupRequest, p *api.LookupResponse) {
			witnessed(&fakeNode{fakeCluster: f, key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, q, p, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := withOrders(t)
			f.do(func() {
				f.nodes[0].onWitness = func(req *api.LookupRequest, page *api.LookupResponse) error {
					page.Selections = page.Selections[:1]
					lie(f, req, page)
					return nil
				}
			})
			c := f.dial(client.Options{})
			for ctx, asked := deadline(t), false; !asked; { // on a busy machine the client may pass n1 over
				h, err := c.Lookup(ctx, "ann", client.LookupOptions{})
				if check(t, err); len(h.Entries) != 2 {
					t.Fatalf("it found %d of 2 orders, on the word of %v", len(h.Entries), h.Sources)
				}
				asked = slices.Contains(h.Sources, "n1")
			}
		})
	}
}

func TestALookupThatMustWaitStaysWithItsOwnNode(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	busy := connect.NewError(connect.CodeResourceExhausted, errors.New(api.LookupsWait))
	detail, err := connect.NewErrorDetail(&api.Failure{Reason: api.Reason_REASON_BUSY, Message: api.LookupsWait})
	check(t, err)
	busy.AddDetail(detail)
	f.do(func() { f.nodes[0].onWitness = func(*api.LookupRequest, *api.LookupResponse) error { return busy } })
	c := f.dial(client.Options{})
	for ctx := deadline(t); !errors.Is(err, client.ErrBusy) || ctx.Err() != nil; { // on a busy machine the client may pass n1 over
		check(t, ctx.Err())
		_, err = c.Lookup(ctx, "ann", client.LookupOptions{})
	}
}

// The own node chooses the signer, and could choose one whose index does not reach the hidden entry.
func TestAWitnessThatBeginsLaterLeavesNoEntryToTheOwnNodesWord(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	f.do(func() {
		f.nodes[0].onWitness = func(req *api.LookupRequest, page *api.LookupResponse) error {
			page.Selections = page.Selections[:1]
			page.Witness = &api.LookupResponse{CompleteFrom: page.Next, Next: page.Next}
			api.SignPositions(f.log.Lineage.ID(), f.nodes[1].key, req, page.Witness)
			return nil
		}
	})
	c := f.dial(client.Options{})
	for ctx, asked := deadline(t), false; !asked; { // on a busy machine the client may pass n1 over
		h, err := c.Lookup(ctx, "ann", client.LookupOptions{})
		if check(t, err); len(h.Entries) != 2 {
			t.Fatalf("it found %d of 2 orders from position %d, on the word of %v", len(h.Entries), h.CompleteFrom, h.Sources)
		}
		asked = slices.Contains(h.Sources, "n1")
	}
}
