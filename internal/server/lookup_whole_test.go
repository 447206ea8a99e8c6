package server_test

import (
	"context"
	"fmt"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// A shortIndex has dropped all before position 2, and has no key.
type shortIndex struct{ server.Index }

func (shortIndex) SoFar() ledger.Position { return 0 }

func (shortIndex) Find(_ context.Context, _ pack.KeyHash, from ledger.Position, _ ledger.Mark, _ int) ([]index.Hit, ledger.Position, error) {
	return nil, max(from, 2), nil
}

func TestHalfAHistoryGivesNoMarkUnasked(t *testing.T) {
	n := start(t, func(c *server.Config) { c.Index = shortIndex{} })
	n.fill("a", "b", "c")
	gateway, _ := n.front().client("north")
	for _, c := range []*caller{n.grpc(), gateway} {
		_, err := patiently(c, api.LogClient.Lookup, &api.LookupRequest{Key: "ann", Fresh: true})
		if n.wantReason(err, api.Reason_REASON_GONE); api.FailureOf(err).FirstPosition != 2 {
			t.Errorf("the refusal is %v", api.FailureOf(err))
		}
		for _, req := range []*api.LookupRequest{{Key: "ann", Fresh: true, From: 2}, {Key: "ann", Fresh: true, Partial: true}} {
			if page, err := patiently(c, api.LogClient.Lookup, req); page.GetAsOf() != "3" || page.GetCompleteFrom() != 2 {
				t.Errorf("%v gets %v, %v", req, page, err)
			}
		}
	}
}

func TestALookupDoesNotGoOnFromAnAbandonedPage(t *testing.T) {
	atEachKindOfNode(t, func(w *wards, url string) {
		var rival string
		w.lead(func(l *holdertest.Leader) {
			abandoned := l.Fork()
			abandoned.Append("given up")
			rival = blockName(new(abandoned.Head().Header))
		})
		w.add([]ledger.Entry{{Origin: "south"}})
		c := w.keyAt(url, "north", "reader,scoped")
		page, err := patiently(c, api.LogClient.Lookup, &api.LookupRequest{Key: "ann", From: 1})
		if w.must(err); page.LastBlock == "" {
			w.Fatal("the page names no block")
		}
		page, err = patiently(c, api.LogClient.Lookup, &api.LookupRequest{Key: "ann", From: 3, AfterBlock: page.LastBlock})
		if got := fmt.Sprint(positionsIn(page.GetEntries())); got != "[4]" {
			w.Errorf("the next page has %s: %v", got, err)
		}
		_, err = patiently(c, api.LogClient.Lookup, &api.LookupRequest{Key: "ann", From: 3, AfterBlock: rival})
		w.wantReason(err, api.Reason_REASON_ABANDONED)
	})
}

// A page of era 0 ended at position 8, which the recovery has given to another entry.
func TestALookupWithNoAfterBlockDoesNotJoinTwoEras(t *testing.T) {
	atEachKindOfNode(t, func(w *wards, url string) {
		w.lead(func(l *holdertest.Leader) {
			group := l.Group(0, 1, 2)
			l.Open(l.ByRecovery(nil, l.Seat(1), group, group))
		})
		w.list([]ledger.Entry{{Origin: "south", Key: "dan"}, {Origin: "south", Key: "dan"}})
		c := w.keyAt(url, "north", "reader,scoped")
		lookUp := func(req *api.LookupRequest) (*api.LookupResponse, error) {
			req.Key, req.User, req.Purpose = "dan", "nurse", "admission"
			return patiently(c, api.LogClient.Lookup, req)
		}
		whole, err := lookUp(&api.LookupRequest{Fresh: true})
		w.must(err)
		for _, fresh := range []bool{true, false} {
			_, err := lookUp(&api.LookupRequest{From: 8, Fresh: fresh})
			w.wantReason(err, api.Reason_REASON_ABANDONED)
		}
		for _, req := range []*api.LookupRequest{{From: 7, Fresh: true}, {From: 8, AsOf: whole.AsOf}, {From: 8, Fresh: true, AfterBlock: whole.LastBlock}} {
			if page, err := lookUp(req); page.GetAsOf() != whole.AsOf {
				w.Errorf("%v gets %v, %v", req, page, err)
			}
		}
	})
}
