package server

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/ledger"
)

// A scoped node lacks a patient's entries from before its hospital's care. It passes on only that part of a lookup.
// An acceptor keeps no charts, and would read each of the later entries from the archive.

// A partlyHeldError is errNotHeld, for a lookup as of a mark whose entries the node keeps from some position on.
type partlyHeldError struct {
	from ledger.Position
	asOf ledger.Mark
}

func (partlyHeldError) Error() string { return errNotHeld.Error() }
func (partlyHeldError) Unwrap() error { return errNotHeld }

// notHeld says where the node's charts take over, after an entry of the lookup that the node lacks.
func (s *lookupServer) notHeld(l *chartLookup, hits []index.Hit, asOf ledger.Mark) error {
	if s.charts == nil || len(l.chart.Pairs) > 0 { // the earlier part may be of another chart
		return errNotHeld
	}
	for i := 1; i < len(hits); i++ {
		if hit := hits[i]; hit.Height > l.lacked && hit.Height > hits[i-1].Height && s.charts.Receipts(l.era, hit.Height, []ledger.Position{hit.Position}) != nil {
			return partlyHeldError{hit.Position, asOf}
		}
	}
	return errNotHeld
}

// passWorking is passLookup. It tells the caller that it is working, since the caller would otherwise ask most of the acceptors itself.
func (f forwarder) passWorking(ctx context.Context, req *api.LookupRequest) (*api.LookupResponse, error) {
	far := &f.lookups.far
	if c := callOf(ctx); req.SayWorking && !c.passedOn() {
		defer far.tell(c.sayWorking)()
	}
	res, err := f.passLookup(ctx, req)
	if err == nil {
		far.noteRead()
	}
	return res, err
}

// passEarlier passes on the part of a lookup that this node lacks, and adds its own part if both fit in a page.
func (f forwarder) passEarlier(ctx context.Context, req *api.LookupRequest, held partlyHeldError) (*api.LookupResponse, error) {
	earlier, later := proto.CloneOf(req), proto.CloneOf(req)
	earlier.Fresh, earlier.AsOf, earlier.ChartAt = false, ledger.Mark{Era: held.asOf.Era, Position: held.from}.String(), 0
	later.Fresh, later.AsOf, later.From = false, held.asOf.String(), uint64(held.from)
	later.Positions, later.SignedPositions = false, false // positions stand for all of a page's entries, and the earlier part has none
	page, err := f.passWorking(ctx, earlier)
	if err != nil {
		return nil, err
	}
	page.AsOf = "" // it is not the lookup's last
	if page.Next != uint64(held.from) || page.Chart != nil || proto.Size(page) > pageBytes/2 {
		return page, nil
	}
	rest, err := f.lookUpHere(ctx, later)
	if err != nil {
		return page, nil //nolint:nilerr // the caller meets the failure with its next page
	} else if rest.CompleteFrom > later.From {
		return rest, nil
	}
	rest.CompleteFrom = page.CompleteFrom
	rest.Entries = slices.Concat(page.Entries, rest.Entries)
	rest.Receipts = slices.Concat(page.Receipts, rest.Receipts)
	rest.Selections = slices.Concat(page.Selections, rest.Selections)
	return rest, nil
}

// borneOutByWitness reports whether the lookup's witness is of another hospital than an acceptor, and bears that acceptor's page out.
func borneOutByWitness(ctx context.Context, passed *api.LookupRequest, first *acceptor, page *api.LookupResponse) bool {
	w := witnessOf(ctx)
	positions := w.await()
	if positions == nil || !differ(first, w.from) {
		return false
	} else if passed.AsOf != w.asOf { // the page is of the lookup's earlier part, and its mark is dropped
		page = &api.LookupResponse{CompleteFrom: page.CompleteFrom, Next: page.Next, Chart: page.Chart, Entries: page.Entries, Selections: page.Selections}
	}
	return bearsOut(positions, page)
}
