package server

import (
	"context"
	"errors"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// A hospital's systems take their light node's word that no entry is left out. So that node gives an acceptor's page only if the acceptor
// is the hospital's own, or if most of the acceptors, of two hospitals, know of no further entry among the page's positions.

var errLeftOut = errors.New("it left out an entry that another acceptor gives")

// bearOutOwed is that check, for a page that has been through takePage. At any other node it does nothing.
func (s *commitKeeper) bearOutOwed(ctx context.Context, first *acceptor, req *api.ReadRequest, page *api.ReadResponse) error {
	if s.light == nil {
		return nil
	}
	given, ok := positionsIn(page)
	if !ok {
		return errors.New("it sent a bad selection")
	} else if uint64(len(given)) == page.Next-page.From || s.upstream.believedAlone(ctx, first) {
		return nil
	}
	owedAt := func(ctx context.Context, a *acceptor) (all []uint64, _ error) {
		for from := page.From; from < page.Next; {
			part, err := s.provedPage(a, ctx, &api.ReadRequest{From: from, Limit: page.Next - from, Follow: true, Origin: req.Origin, Key: req.Key, Whole: req.Whole})
			if err != nil {
				return nil, err
			} else if part.Next == from || part.Next > page.Next {
				return nil, errors.New("it answered for other positions than were asked for")
			}
			positions, _ := positionsIn(part)
			all, from = append(all, positions...), part.Next
		}
		return all, nil
	}
	seats := s.latestCharter().Acceptors.Nodes()
	agreed, twoHospitals := map[ledger.Key]bool{first.Key: true}, false
	for second := range opinions(ctx, s.upstream.besides(first), upstreamTimeout, logTimeout, owedAt) {
		switch {
		case second.Err != nil:
			continue
		case slices.ContainsFunc(second.Value, func(p uint64) bool { _, found := slices.BinarySearch(given, p); return !found }):
			return errLeftOut
		}
		agreed[second.From.Key], twoHospitals = true, twoHospitals || differ(first, second.From)
		if silent := slices.DeleteFunc(slices.Clone(seats), func(k ledger.Key) bool { return agreed[k] }); twoHospitals && 2*len(silent) < len(seats) {
			return nil
		}
	}
	return errUnconfirmed
}

// positionsIn returns those of a page's entries, in order. It checks the proofs of a selection, or a false entry could stand in for a true one.
func positionsIn(page *api.ReadResponse) (positions []uint64, ok bool) {
	entries, err := choice{from: 0, stop: 1<<64 - 1}.proved(slices.Clip(page.Entries), page.Selection)
	for _, e := range entries {
		positions = append(positions, e.Position)
	}
	inside := len(positions) == 0 || positions[0] >= page.From && positions[len(positions)-1] < page.Next
	return positions, err == nil && inside && len(page.Span) == 0
}
