package client_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// Lookup scans the log. It takes a block's entries to have one key.
func (n *fakeNode) Lookup(_ context.Context, request *api.LookupRequest) (*api.LookupResponse, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	asOf, err := ledger.ParseMark(request.GetAsOf())
	if request.GetPartial() {
		request.From = max(request.GetFrom(), n.growingFrom)
	}
	response := &api.LookupResponse{CompleteFrom: request.GetFrom(), Next: uint64(asOf.Position)}
	for _, b := range n.log.Blocks {
		if b.Count > 0 && b.First >= ledger.Position(request.GetFrom()) && n.log.Receipt(b.First).Entry.Key == request.GetKey() {
			response.Selections = append(response.Selections, n.selection(b.Height, 0, asOf.Position))
		}
	}
	if n.onLookup != nil {
		n.onLookup(response)
	}
	if request.GetWitness() && n.onWitness != nil {
		return response, n.onWitness(request, response)
	}
	if request.GetPositions() && n.onPositions != nil {
		for _, selection := range response.GetSelections() {
			receipts, _ := api.OpenSelection(selection)
			for i := range receipts {
				response.Positions = append(response.Positions, uint64(receipts[i].Position))
			}
		}
		response.Selections = nil
		n.onPositions(response)
	}
	return response, err
}

func TestOneOtherHospitalCannotFalsifyALookup(t *testing.T) {
	for name, lie := range map[string]func(n *fakeNode, r *api.LookupResponse){
		"left out":  func(_ *fakeNode, r *api.LookupResponse) { r.Selections = r.Selections[:1] },
		"repeated":  func(_ *fakeNode, r *api.LookupResponse) { r.Selections = append(r.Selections, r.Selections[1]) },
		"altered":   func(_ *fakeNode, r *api.LookupResponse) { e := r.Selections[0].Packs[0].Entries[0]; e[len(e)-1] = 'x' },
		"other key": func(n *fakeNode, r *api.LookupResponse) { r.Selections[0] = n.selection(3, 0, 9) },
		"no end":    func(_ *fakeNode, r *api.LookupResponse) { r.Selections, r.Next = nil, 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, lied := newFakeCluster(t, 3), false
			f.do(func() {
				for i, key := range []string{"ann", "bo", "ann"} {
					e := ledgertest.Entry(uint64(i+1), string(rune('a'+i)))
					e.Key = key
					f.log.Add(state.Controls{}, e)
				}
				for _, n := range f.nodes { // whichever is asked first lies
					n.onLookup = func(r *api.LookupResponse) {
						if !lied {
							lied = true
							lie(n, r)
						}
					}
				}
			})
			h, err := f.elsewhere().dial(client.Options{}).Lookup(deadline(t), "ann", client.LookupOptions{})
			check(t, err)
			got := ""
			for _, e := range h.Entries {
				got += string(e.Payload)
			}
			if got != "ac" || h.AsOf.Position != 3 || len(h.Sources) != 2 {
				t.Errorf("it found %q as of %v, on the word of %v", got, h.AsOf, h.Sources)
			}
		})
	}
}

// withOrders returns three nodes, of which n1 is the client's own, and a log of two orders for ann.
func withOrders(t *testing.T) *fakeCluster {
	f := newFakeCluster(t, 3)
	f.do(func() {
		for i, drug := range []string{"warfarin", "heparin"} {
			e := ledgertest.Entry(uint64(i+1), drug)
			e.Key = "ann"
			f.log.Add(state.Controls{}, e)
		}
	})
	return f
}

func TestOwnNodeCannotLeaveAnEntryOutOfALookup(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	f.do(func() { f.nodes[0].onLookup = func(r *api.LookupResponse) { r.Selections = nil } })
	c := f.dial(client.Options{})
	for ctx, asked := deadline(t), false; !asked; { // on a busy machine the client may pass n1 over
		h, err := c.Lookup(ctx, "ann", client.LookupOptions{})
		if check(t, err); len(h.Entries) != 2 {
			t.Fatalf("it found %d of 2 orders, on the word of %v", len(h.Entries), h.Sources)
		}
		asked = slices.Contains(h.Sources, "n1")
	}
}

func TestOwnNodeMayReachFurtherBackThanTheOthers(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	f.do(func() {
		f.nodes[1].onLookup = func(r *api.LookupResponse) {
			r.CompleteFrom = 1
			r.Selections = r.Selections[1:]
		}
	})
	f.nodes[2].kill()
	h, err := f.dial(client.Options{}).Lookup(deadline(t), "ann", client.LookupOptions{})
	if check(t, err); len(h.Entries) != 2 || h.CompleteFrom != 0 {
		t.Errorf("it found %d of 2 orders, from position %d", len(h.Entries), h.CompleteFrom)
	}
}

func TestOneNodeCannotMakeALookupCrawl(t *testing.T) {
	t.Parallel()
	const length = 200
	f := withOrders(t)
	liar, lies := (*fakeNode)(nil), 0
	f.do(func() {
		for i := range uint64(length) {
			f.log.Add(state.Controls{}, ledgertest.Entry(i+3, "other"))
		}
		for _, n := range f.nodes[1:] { // whichever is asked first lies
			n.onLookup = func(r *api.LookupResponse) {
				if liar = cmp.Or(liar, n); n == liar {
					lies++
					r.Next = r.CompleteFrom + 1
					r.Selections = nil
				}
			}
		}
	})
	h, err := f.dial(client.Options{}).Lookup(deadline(t), "ann", client.LookupOptions{})
	check(t, err)
	f.do(func() {
		if len(h.Entries) != 2 || lies >= length {
			t.Errorf("it found %d of 2 orders, in %d pages of one position", len(h.Entries), lies)
		}
	})
}

func TestALookupOnItsOwnNodesWordNeedsNoOtherIndex(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	f.do(func() {
		for _, n := range f.nodes[1:] {
			n.onLookup = func(r *api.LookupResponse) { r.Next = 0 } // no answer
		}
	})
	h, err := f.dial(client.Options{}).Lookup(deadline(t), "ann", client.LookupOptions{OwnWord: true})
	if check(t, err); len(h.Entries) != 2 {
		t.Errorf("it found %d of 2 orders", len(h.Entries))
	}
}

func TestAnotherHospitalLooksUpInAClusterOfOne(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 1).elsewhere()
	_, err := f.dial(client.Options{}).Lookup(deadline(t), "ann", client.LookupOptions{})
	check(t, err)
}

// A caller that takes its own node's word has nothing to check that word against.
func TestLimitTheOnlyNodeAskedCanLeaveAnEntryOutOfALookup(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	f.do(func() { f.nodes[0].onLookup = func(r *api.LookupResponse) { r.Selections = nil } })
	h, err := f.dial(client.Options{Node: "n1"}).Lookup(deadline(t), "ann", client.LookupOptions{})
	var broken error
	if err == nil && len(h.Entries) == 0 {
		broken = errors.New("the lookup left an order out")
	}
	knownbug.ExpectLimit(t, broken, "left an order out")
}

// A consumer that found no record would take itself for new, and a pharmacy would find no orders.
func TestAGrowingIndexCutsNoLookupShortUnasked(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	f.do(func() { f.nodes[0].growingFrom = 1 })
	c := f.dial(client.Options{Node: "n1"})
	for partial, from := range map[bool]int{false: 0, true: 1} {
		h, err := c.Lookup(deadline(t), "ann", client.LookupOptions{Partial: partial})
		if check(t, err); int(h.CompleteFrom) != from || len(h.Entries) != 2-from {
			t.Errorf("with Partial %v it has %d entries from position %d", partial, len(h.Entries), h.CompleteFrom)
		}
	}
}
