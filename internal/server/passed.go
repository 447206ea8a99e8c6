package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/ledger"
)

// This file finds the commits in an acceptor's responses, so that the node keeps each before it passes the response on.
// Plain entries come with no commit, and so with no evidence. A node with no log asks for proved ones, and decodes them itself.

// keepAll keeps every commit in a response, with one sync.
func (s *commitKeeper) keepAll(ctx context.Context, from api.LogClient, response any) error {
	commits, err := commitsIn(response)
	if err == nil && len(commits) > 1 {
		err = s.proveKept(ctx, from, commits...) // at once, and not one by one
	}
	for i := 0; i < len(commits) && err == nil; i++ {
		err = s.holdFrom(ctx, from, commits[i])
	}
	if len(commits) > 0 {
		err = s.synced(ctx, err)
	}
	return err
}

func commitsIn(response any) (commits []*ledger.Commit, err error) {
	add := func(encoded []byte) {
		if len(encoded) > 0 {
			commit := new(ledger.Commit)
			err = errors.Join(err, ledger.Unmarshal(encoded, commit))
			commits = append(commits, commit)
		}
	}
	addReceipt := func(document string) {
		var receipt ledger.Receipt
		err = errors.Join(err, json.Unmarshal([]byte(document), &receipt))
		commits = append(commits, &receipt.Commit)
	}
	switch res := response.(type) {
	case *api.HeadResponse:
		add(res.GetCommit())
	case *api.ReceiptResponse:
		addReceipt(res.GetReceipt())
	case *api.TraceResponse:
		for _, ack := range res.GetAcknowledgements() {
			add(ack.GetCommit())
		}
	case *api.PackStreamResponse:
		add(res.GetHead())
		for _, listed := range res.GetListed() {
			add(listed.GetCommit())
		}
	case *api.LookupResponse:
		for _, selection := range res.GetSelections() {
			add(selection.GetCommit())
		}
		for _, document := range res.GetReceipts() {
			addReceipt(document)
		}
	case *api.ReadResponse:
		add(res.GetBefore())
		add(res.GetSelection().GetCommit())
		if len(res.GetSpan()) > 0 {
			var span ledger.Span
			err = errors.Join(err, ledger.Unmarshal(res.GetSpan(), &span))
			commits = append(commits, new(span.Commit(0)))
		}
	}
	return commits, err
}

// withProofs returns the request that a node with no log makes for a client's read.
func withProofs(req *api.ReadRequest) *api.ReadRequest {
	if req.Spans {
		return req
	}
	proved := proto.CloneOf(req)
	proved.Spans = true
	proved.Selections = true
	return proved
}

// asAsked turns a response to [withProofs] into the form that the client asked for.
func asAsked(req *api.ReadRequest, res *api.ReadResponse, scoped bool) (err error) {
	if req.Spans {
		return nil
	}
	want := choice{newFilter(req.Origin, req.Key), ledger.Position(res.From), ledger.Position(res.Next)}
	res.Entries, err = want.proved(nil, res.Selection)
	if err == nil && !want.any() && !scoped && uint64(len(res.Entries)) != res.Next-res.From {
		err = errors.New("it left entries out")
	}
	res.Span = nil
	res.Selection = nil
	res.Before = nil
	return err
}

// provedPage is [api.LogClient.ReadPage] for a node with no log.
func (s *commitKeeper) provedPage(from api.LogClient, ctx context.Context, req *api.ReadRequest) (*api.ReadResponse, error) { //nolint:revive // as in a method expression
	res, err := from.ReadPage(ctx, withProofs(req))
	if err != nil {
		return nil, err
	}
	return res, s.takePage(ctx, from, req, res)
}

// continuedPage is provedPage, but a read that goes on from some position does not end below a block that this node has verified.
// The read's earlier pages, and the proof that it is fresh, may have come from an acceptor that had more.
func (s *commitKeeper) continuedPage(from api.LogClient, ctx context.Context, req *api.ReadRequest) (*api.ReadResponse, error) { //nolint:revive // as in a method expression
	highest := s.kept.Highest()
	began := time.Now()
	page, err := s.provedPage(from, ctx, req)
	if err != nil || req.From == 0 || req.Fresh || highest == nil || audit.Era(highest) != page.Era {
		return page, err
	}
	end := uint64(lastOf(highest).End())
	lacking := func() bool { return !req.Follow && page.Next == req.From && req.From < end }
	if lacking() { // an acceptor is often behind by a moment, and is not left for that
		waiting := proto.CloneOf(req)
		waiting.Follow = true
		roundTrip := time.Since(began)
		page, err = ask.Within(ctx, upstreamTimeout+2*roundTrip, func(ctx context.Context) (*api.ReadResponse, error) { return s.provedPage(from, ctx, waiting) })
	}
	if err != nil {
		return nil, err
	} else if lacking() {
		return nil, fmt.Errorf("it has nothing from position %d, and the log has %d entries", req.From, end)
	}
	page.End = max(page.End, end)
	return page, nil
}

// takePage keeps the commits of a response to [withProofs], and makes the response ready for the client.
func (s *commitKeeper) takePage(ctx context.Context, from api.LogClient, req *api.ReadRequest, res *api.ReadResponse) error {
	if res.From != req.From && req.Last == 0 && req.SinceUnixMs == 0 || res.Next < res.From {
		return fmt.Errorf("it sent positions %d up to %d, and was asked for those from %d", res.From, res.Next, req.From)
	}
	if err := cmp.Or(checkSince(req, res), s.keepAll(ctx, from, res), namePassedBlock(req, res)); err != nil {
		return err
	}
	selection := res.Selection
	if err := asAsked(req, res, caller(ctx).Scoped); err != nil || req.Spans {
		return err
	}
	return s.cover.awaitDecoded(ctx, selection)
}

// checkSince requires that a read from some time on passes over only entries that are earlier.
func checkSince(req *api.ReadRequest, res *api.ReadResponse) error {
	if req.SinceUnixMs == 0 || res.From == 0 {
		return nil
	}
	var before ledger.Commit
	if ledger.Unmarshal(res.Before, &before) != nil || len(before.Proposals) == 0 ||
		before.Proposals[0].Time >= req.SinceUnixMs || uint64(before.Proposals[0].End()) != res.From {
		return fmt.Errorf("it does not show that the entries before position %d are too early", res.From)
	}
	return nil
}

// provedReceipt is [api.LogClient.Receipt] for a node with no log.
func (s *commitKeeper) provedReceipt(from api.LogClient, ctx context.Context, req *api.ReceiptRequest) (*api.ReceiptResponse, error) { //nolint:revive // as in a method expression
	res, err := keeping(s, api.LogClient.Receipt)(from, ctx, req)
	if err != nil {
		return nil, err
	}
	return res, s.checkReceipt(res.GetReceipt(), req.Position)
}

// checkReceipt requires a receipt of the given position. A true commit says nothing of the entry that comes with it.
func (s *commitKeeper) checkReceipt(document string, position uint64) error {
	var receipt ledger.Receipt
	if err := json.Unmarshal([]byte(document), &receipt); err != nil {
		return err
	}
	if receipt.Position != ledger.Position(position) {
		return fmt.Errorf("it sent a receipt of position %d in place of %d", receipt.Position, position)
	}
	return s.lineage.Branch().CheckReceipt(&receipt)
}

// checkReceipts requires that a page has one receipt for each of its entries, if it should have any.
func (s *commitKeeper) checkReceipts(req *api.LookupRequest, res *api.LookupResponse) (err error) {
	positions, ok := positionsOf(&api.LookupResponse{Selections: res.Selections})
	if !req.WithReceipts {
		positions = nil
	}
	if !ok || len(positions) != len(res.Receipts) {
		return errors.New("it sent receipts that do not go with its entries")
	}
	for i := 0; i < len(positions) && err == nil; i++ {
		err = s.checkReceipt(res.Receipts[i], positions[i])
	}
	return err
}

// checkMark requires that the last page of a lookup is as of the mark that was asked for.
func checkMark(req *api.LookupRequest, res *api.LookupResponse) error {
	if req.AsOf == "" || res.AsOf == "" {
		return nil
	}
	mark, err := ledger.ParseMark(req.AsOf)
	if err != nil || res.AsOf != chartMark(mark, res.Chart) || res.Next != uint64(mark.Position) {
		return fmt.Errorf("it answered as of %q, and was asked as of %q", res.AsOf, req.AsOf)
	}
	return nil
}

// provedLookup is [api.LogClient.Lookup] for a node with no log. That no entry is left out is still the acceptor's word.
func (s *commitKeeper) provedLookup(from api.LogClient, ctx context.Context, req *api.LookupRequest) (*api.LookupResponse, error) { //nolint:revive // as in a method expression
	proved := proto.CloneOf(req)
	proved.Selections = true
	res, err := keeping(s, api.LogClient.Lookup)(from, ctx, proved)
	if err == nil {
		err = cmp.Or(checkMark(req, res), s.checkReceipts(req, res))
	}
	if err != nil || req.Selections {
		return res, err
	}
	want := choice{newFilter(req.Origin, req.Key), ledger.Position(req.From), ledger.Position(res.Next)}
	if keys := chartKeys(req, res); len(keys) > 1 && req.Links {
		want.filter = newChartFilter(req.Origin, keys)
	}
	res.Entries = nil
	for i := 0; i < len(res.Selections) && err == nil; i++ {
		res.Entries, err = want.proved(res.Entries, res.Selections[i])
	}
	if err == nil {
		err = s.cover.awaitDecoded(ctx, res.Selections...)
	}
	res.Selections = nil
	return res, err
}

// proved appends the entries of a selection, which may be nil. The choice must pick each, and the selection's commit must hold it.
func (c choice) proved(entries []*api.Entry, selection *api.Selection) ([]*api.Entry, error) {
	if len(selection.GetPacks()) == 0 {
		return entries, nil
	}
	var commit ledger.Commit
	if err := ledger.Unmarshal(selection.GetCommit(), &commit); err != nil {
		return nil, err
	}
	for _, selected := range selection.GetPacks() {
		if len(entries) > 0 {
			c.from = ledger.Position(entries[len(entries)-1].Position) + 1
		}
		found, err := api.OpenSelected(&commit, selected)
		if err != nil {
			return nil, err
		}
		for _, r := range found {
			if r.Position < c.from || r.Position >= c.stop || !c.picks(&r.Entry) {
				return nil, fmt.Errorf("it sent position %d out of order, or unasked", r.Position)
			}
			entries = append(entries, plainEntry(&r.Entry, r.Position, &r.Commit.Proposals[0].Header))
			c.from = r.Position + 1
		}
	}
	return entries, nil
}
