package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/light"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A lightLookups answers a light node's lookups of its hospital's patients from its store, once their charts are settled (light/charts.go).
// It refuses nothing, and has no word on any other key: those lookups are passed on, and so are limited and recorded by the acceptors.
type lightLookups struct {
	*lightReader
	pacer  *readPacer
	digest index.Digest // may be nil
	gaps   gapsWatch
}

// lookup fails with errNotHeld if the lookup is to be passed on.
func (s *lightLookups) lookup(ctx context.Context, req *api.LookupRequest) (*api.LookupResponse, error) {
	key := pack.HashKey(req.Key)
	if checkLookup(req) != nil || checkEraOfFrom(s.lineage, req) != nil || !s.mayTreat(key) {
		return nil, errNotHeld
	}
	charts, until, err := s.chartsFor(ctx, req)
	if err != nil {
		return nil, err
	}
	q := light.Query{From: ledger.Position(req.From), Before: until.Position, OwnOnly: req.Origin == s.credentials.Hospital, Limit: lookupEntries + 1}
	settled, hits, err := charts.Find(key, q)
	if errors.Is(err, light.ErrUnsettled) || err == nil && q.From < settled.Asked && settled.Own == settled.Asked {
		if err = s.settle(ctx, charts, req); err == nil {
			settled, hits, err = charts.Find(key, q)
		}
	}
	if err != nil || !describes(settled, req, until) || s.gaps.mayHave(ctx, s.host, until.Era, hits) {
		return nil, errNotHeld
	}
	held := settled.All
	if q.OwnOnly {
		held = settled.Own
	}
	if held > q.From && held < until.Position && settled.Chart == nil {
		return nil, partlyHeldError{held, until}
	} else if held > q.From {
		return nil, errNotHeld
	}
	res := &api.LookupResponse{
		CompleteFrom: min(req.From, uint64(until.Position)), Next: uint64(until.Position),
		Node: s.credentials.Name, LastBlock: nameOf(charts.Block()).String(),
	}
	if req.Links {
		res.Chart = settled.Chart
	}
	factsOf(ctx).keys = settled.Keys
	if err := s.addHits(ctx, charts, req, hits, res); err != nil {
		return nil, err
	}
	return withMark(req, res, until), s.freshness.rights.checkKey(ctx) // the node may only now have heard of a revocation
}

// mayTreat spares a stranger's lookup the wait for the feed. A patient whose first entry has yet to arrive passes for a stranger.
func (s *lightLookups) mayTreat(key pack.KeyHash) bool {
	charts := s.light.Charts()
	return charts.View() != nil && charts.Knows(key)
}

// describes reports whether a settlement's chart is the one that a lookup asks about, and is in a form that its caller follows.
func describes(settled *light.Settlement, req *api.LookupRequest, until ledger.Mark) bool {
	if !req.Links {
		return len(settled.Keys) == 1 && settled.Chart.GetChanged() <= uint64(until.Position)
	}
	return settled.Chart.GetChanged() <= max(uint64(until.Position), req.ChartAt)
}

// chartsFor returns the mark that a lookup is as of, and charts that reach it.
func (s *lightLookups) chartsFor(ctx context.Context, req *api.LookupRequest) (_ *light.Charts, until ledger.Mark, err error) {
	if req.AsOf != "" {
		if until, err = ledger.ParseMark(req.AsOf); err != nil || req.Fresh {
			return nil, until, errNotHeld
		}
		until = until.Plain()
	}
	if req.Fresh || req.AsOf != "" { // a Go client's mark is that of a head which it has just been given
		s.light.Hurry()
	}
	var fresh *ledger.Header
	if req.Fresh || !s.storeCaughtUp.Load() {
		asking, cancel := context.WithTimeoutCause(ctx, quorumTimeout, errNoQuorum)
		defer cancel()
		if fresh, err = s.freshness.askFresh(asking); err != nil {
			return nil, until, err
		}
	}
	charts, v := s.awaitCharts(ctx, max(until.Position, ledger.Position(req.ChartAt)), fresh)
	if v == nil {
		return nil, until, errNotHeld
	}
	if req.AfterBlock != "" {
		after, err := parseBlockName(req.AfterBlock)
		if own := v.Header(after.height); err != nil || own == nil || nameOf(own) != after {
			return nil, until, errNotHeld
		}
	}
	if req.AsOf == "" {
		until = charts.End()
	}
	if until.Era != v.Root.Era || req.From > uint64(charts.End().Position) {
		return nil, until, errNotHeld
	}
	return charts, until, nil
}

// awaitCharts waits for charts that reach a position, and whose chain has a fresh block unless that is nil. It returns no view if none come in time.
func (s *lightLookups) awaitCharts(ctx context.Context, end ledger.Position, fresh *ledger.Header) (*light.Charts, *light.View) {
	for late := time.Now().Add(storeWithin); ; {
		charts := s.light.Charts()
		v := charts.View()
		switch {
		case v == nil:
			return nil, nil
		case v.Block().End() < end || fresh != nil && v.Root.Height < fresh.Height:
		case fresh == nil:
			return charts, v
		default:
			if own := v.Header(fresh.Height); own == nil || *own != *fresh {
				return nil, nil
			}
			s.storeCaughtUp.Store(true)
			return charts, v
		}
		select {
		case <-charts.Moved():
		case <-time.After(time.Until(late)):
			return nil, nil
		case <-ctx.Done():
			return nil, nil
		}
	}
}

// An earlierWord is what one acceptor says of a chart, set against the store.
type earlierWord struct {
	reach light.Reach
	chart *api.Chart
}

// settle asks most acceptors, in the caller's name, for a patient's chart and for its positions from before the feed had them all.
func (s *lightLookups) settle(ctx context.Context, charts *light.Charts, req *api.LookupRequest) error {
	care, err := charts.CareOf(pack.HashKey(req.Key))
	if err != nil {
		return err
	}
	end, from := charts.End(), ledger.Position(req.From)
	if from > end.Position {
		return light.ErrUnsettled
	}
	same := func(a, b earlierWord) bool { return a.reach == b.reach && proto.Equal(a.chart, b.chart) }
	word, err := mostAgree(ctx, s.host, same, func(ctx context.Context, a *acceptor) (w earlierWord, _ error) {
		asked := &api.LookupRequest{Key: req.Key, From: req.From, Links: true, ChartAt: uint64(end.Position), User: req.User, Purpose: req.Purpose}
		w.reach = light.Reach{All: from, Own: from}
		for stop := ledger.Position(0); stop == 0 || asked.From < uint64(stop); {
			stop = max(from, care.Since, stop)
			page, err := positionsAt(ctx, a, asked, ledger.Mark{Era: end.Era, Position: stop})
			if err != nil {
				return w, err
			} else if err := care.Narrow(&w.reach, page.Chart, page.Positions); err != nil {
				return w, err
			}
			if complete := ledger.Position(page.CompleteFrom); page.CompleteFrom > asked.From {
				w.reach = light.Reach{All: max(w.reach.All, complete), Own: max(w.reach.Own, complete)}
			}
			w.chart, asked.From = page.Chart, page.Next
			stop = max(stop, min(ledger.Position(page.Chart.GetChanged()), end.Position))
		}
		return w, nil
	})
	if err != nil {
		return err
	}
	return care.Settle(from, word.reach, word.chart)
}

// addHits adds the entries in the form that was asked for. If it leaves some for the next page, it lowers Next.
func (s *lightLookups) addHits(ctx context.Context, charts *light.Charts, req *api.LookupRequest, hits []light.Hit, res *api.LookupResponse) error {
	if len(hits) > lookupEntries {
		res.Next, hits = uint64(hits[lookupEntries].Position), hits[:lookupEntries]
	}
	if req.Selections && req.Origin == "" && (req.Positions || wantsSigned(req)) {
		for _, hit := range hits {
			res.Positions = append(res.Positions, uint64(hit.Position))
		}
		return nil
	}
	return s.quotas.allowance(ctx, heldPages).during(ctx, func() error {
		groups, err := charts.Receipts(hits, pageBytes)
		if err != nil {
			return errNotHeld
		}
		for _, receipts := range groups {
			hits = hits[len(receipts):]
			receipts = slices.DeleteFunc(receipts, func(r ledger.Receipt) bool { return req.Origin != "" && r.Entry.Origin != req.Origin })
			if err := s.addReceipts(req, receipts, res); err != nil {
				return err
			}
		}
		if len(hits) > 0 {
			res.Next = uint64(hits[0].Position)
		}
		size := proto.Size(res)
		return s.pacer.payBytes(ctx, pageCost+size, size)
	})
}

// addReceipts takes entries that share the end of the first one's commit.
func (s *lightLookups) addReceipts(req *api.LookupRequest, receipts []ledger.Receipt, res *api.LookupResponse) (err error) {
	briefs := req.Briefs != api.Briefs_BRIEFS_UNSPECIFIED && s.digest != nil
	if req.Selections && !briefs && len(receipts) > 0 {
		res.Selections = append(res.Selections, api.SelectionOf(receipts))
	}
	for i := range receipts {
		r := &receipts[i]
		if briefs {
			res.Briefs = append(res.Briefs, s.briefOf(req, r, len(res.Chart.GetKeys()) > 0))
			continue
		} else if !req.Selections {
			res.Entries = append(res.Entries, plainEntry(&r.Entry, r.Position, &r.Commit.Proposals[0].Header))
		}
		if req.WithReceipts {
			document, failed := s.document(r, false)
			res.Receipts, err = append(res.Receipts, document), cmp.Or(err, failed)
		}
	}
	return err
}

func (s *lightLookups) briefOf(req *api.LookupRequest, r *ledger.Receipt, linked bool) *api.Brief {
	brief := &api.Brief{Position: uint64(r.Position), Origin: r.Entry.Origin}
	if req.Briefs == api.Briefs_BRIEFS_DIGESTS {
		brief.Digest = s.digest(r.Entry.Payload, r.Entry.Origin == s.credentials.Hospital)
	}
	if linked {
		key := pack.HashKey(r.Entry.Key)
		brief.Key = key[:]
	}
	return brief
}
