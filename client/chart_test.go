package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

func chartOf(old, survivor string, position uint64) *api.Chart {
	a, b := pack.HashKey(old), pack.HashKey(survivor)
	return &api.Chart{Keys: [][]byte{a[:], b[:]}, Links: []*api.ChartLink{{Old: a[:], Survivor: b[:], Position: position}}, Changed: position + 2}
}

// withStranger has two orders for ann, and then one for bo. The function that it returns has a node say that they are linked.
func withStranger(t *testing.T) (_ *fakeCluster, addStranger func(*fakeNode, *api.LookupResponse)) {
	f := withOrders(t)
	var height ledger.Height
	f.do(func() {
		e := ledgertest.Entry(3, "insulin")
		e.Key = "bo"
		height = f.log.Add(state.Controls{}, e).Height
	})
	return f, func(n *fakeNode, r *api.LookupResponse) {
		r.Chart, r.Selections = chartOf("ann", "bo", 0), append(r.Selections, n.selection(height, 0, 3))
	}
}

func TestOneHospitalCannotChangeAChart(t *testing.T) {
	t.Parallel()
	for _, linked := range []bool{false, true} {
		for _, liarsTurn := range []int{1, 2} {
			f, addStranger := withStranger(t)
			var asked []*fakeNode
			f.do(func() {
				for _, n := range f.nodes {
					n.onLookup = func(r *api.LookupResponse) {
						if !slices.Contains(asked, n) {
							asked = append(asked, n)
						}
						if lies := slices.Index(asked, n)+1 == liarsTurn; lies != linked {
							addStranger(n, r)
						}
					}
				}
			})
			h, err := f.elsewhere().dial(client.Options{}).Lookup(deadline(t), "ann", client.LookupOptions{})
			check(t, err)
			if h.Chart.Has("bo") != linked || len(h.Entries) == 3 != linked || h.AsOf.Flags() == ledger.WholeChart != linked || len(h.Sources) != 2 {
				t.Errorf("linked %v, and node %d lies: %d entries as of %v, on the word of %v", linked, liarsTurn, len(h.Entries), h.AsOf, h.Sources)
			}
		}
	}
}

func TestNoChartIsGivenThatNoSecondHospitalBearsOut(t *testing.T) {
	t.Parallel()
	f, _ := withStranger(t)
	heard := map[*fakeNode]bool{}
	ctx, cancel := context.WithCancel(deadline(t))
	f.do(func() {
		for i, n := range f.nodes {
			n.onLookup = func(r *api.LookupResponse) {
				r.Chart = chartOf("ann", "bo", uint64(i))
				if heard[n] = true; len(heard) == len(f.nodes) {
					time.AfterFunc(time.Second, cancel)
				}
			}
		}
	})
	if h, err := f.dial(client.Options{}).Lookup(ctx, "ann", client.LookupOptions{}); err == nil {
		t.Errorf("it gave %+v", h.Chart)
	}
}

func TestALookupDoesNotGoOnAcrossALinkUnasked(t *testing.T) {
	t.Parallel()
	f, _ := withStranger(t)
	f.do(func() {
		for _, n := range f.nodes {
			n.onLookup = func(r *api.LookupResponse) { r.Chart = chartOf("ann", "bo", 1) }
		}
	})
	c := f.dial(client.Options{})
	if _, err := c.Lookup(deadline(t), "ann", client.LookupOptions{From: 1}); !errors.Is(err, client.ErrChartChanged) {
		t.Errorf("from before the link it gave %v", err)
	}
	for _, options := range []client.LookupOptions{{From: 1, AcrossLinks: true}, {From: 3}} { // the second is from the log's end
		h, err := c.Lookup(deadline(t), "ann", options)
		if check(t, err); h.AsOf.String() != "L3" || h.Chart.Changed != 3 {
			t.Errorf("from %d it is as of %v, with %+v", options.From, h.AsOf, h.Chart)
		}
	}
}

func TestALinksKeysComeFromItsEntriesAndNotFromItsPayload(t *testing.T) {
	half := func(position ledger.Position, sequence uint64, key string) client.Entry {
		mark := ledger.Mark{}.With(ledger.WholeChart | ledger.Joins)
		payload := `{"kestrel":"undo","old":"x","survivor":"y","user":"clerk"}`
		return client.Entry{Position: position, Entry: ledger.Entry{Sequence: sequence, Key: key, Condition: &mark, Payload: []byte(payload)}}
	}
	a, b, c := half(0, 1, "a"), half(1, 2, "b"), half(2, 3, "c")
	if link, ok := client.LinkOf(a, b); !ok || link != (client.Link{Old: "a", Survivor: "b", User: "clerk"}) {
		t.Errorf("the pair is %+v, %v", link, ok)
	}
	for _, pair := range [][2]client.Entry{{b, c}, {b, a}, {a, a}, {a, {Position: 1}}} {
		if link, ok := client.LinkOf(pair[0], pair[1]); ok {
			t.Errorf("positions %d and %d pass for %+v", pair[0].Position, pair[1].Position, link)
		}
	}
}
