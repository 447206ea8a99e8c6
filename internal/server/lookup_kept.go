package server

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// Charts is the entries that a node keeps of its hospital's patients, as scope.Keeper is.
type Charts interface {
	// Receipts returns those of some ascending positions of a block of an era's log, or nil unless it has them all.
	Receipts(era uint64, height ledger.Height, positions []ledger.Position) []ledger.Receipt
	// Grants requires that a scoped hospital may be given those entries now.
	Grants(ctx context.Context, hospital string, receipts []ledger.Receipt) error
	// MayHaveMet returns a test of whether a hospital may have written on a key, at or before a position.
	MayHaveMet(hospital string, key pack.KeyHash) func(ledger.Position) bool
	CopyCharts(context.Context, *api.CopyChartsRequest) (*api.CopyChartsResponse, error)
}

// keptHits is readBlockHits for entries that the node keeps with their proofs. It returns nil if the block must be read.
// That is so unless the caller is plainly owed them all, so refusals and the records of lookups out of scope have one path.
func (s *lookupServer) keptHits(ctx context.Context, l *chartLookup, hits []index.Hit) (*api.LookupResponse, error) {
	if s.charts == nil {
		return nil, nil
	}
	res := new(api.LookupResponse)
	if len(hits) > lookupEntries {
		res.Next, hits = uint64(hits[lookupEntries].Position), hits[:lookupEntries]
	}
	receipts := s.charts.Receipts(l.era, hits[0].Height, hitPositions(hits))
	ofOtherKey := func(r ledger.Receipt) bool { return pack.HashKey(r.Entry.Key) != l.keyAt[r.Position] }
	if receipts == nil || slices.ContainsFunc(receipts, ofOtherKey) || judgesOthers(ctx, l.LookupRequest) && !s.grantsKept(ctx, receipts) {
		return nil, nil
	}
	f := l.filter()
	receipts = slices.DeleteFunc(receipts, func(r ledger.Receipt) bool { return !f.picks(&r.Entry) })
	if len(receipts) == 0 {
		return res, nil
	}
	block := &receipts[0].Commit.Proposals[0].Header
	if l.Selections {
		res.Selections = []*api.Selection{api.SelectionOf(receipts)}
	} else if err := s.reads.commits.cover.awaitOwnAt(ctx, block.Height); err != nil {
		return nil, err
	}
	for i := range receipts {
		if !l.Selections {
			res.Entries = append(res.Entries, plainEntry(&receipts[i].Entry, receipts[i].Position, block))
		}
		if l.WithReceipts {
			document, err := s.document(&receipts[i], false)
			if err != nil {
				return nil, err
			}
			res.Receipts = append(res.Receipts, document)
		}
	}
	l.keptBytes += proto.Size(res)
	return res, nil
}

func (s *lookupServer) grantsKept(ctx context.Context, receipts []ledger.Receipt) bool {
	ctx, cancel := context.WithTimeout(ctx, lookupTime)
	defer cancel()
	return s.charts.Grants(ctx, caller(ctx).Hospital, receipts) == nil
}

// withoutOthers spares a lookup of this hospital's own entries from reading the blocks of a patient's earlier visits elsewhere.
func (s *lookupServer) withoutOthers(ctx context.Context, l *chartLookup, hits []index.Hit) []index.Hit {
	if s.charts == nil || len(hits) == 0 || l.Origin != s.credentials.Hospital || judgesOthers(ctx, l.LookupRequest) {
		return hits
	}
	mayBeOwn := map[pack.KeyHash]func(ledger.Position) bool{}
	for _, key := range l.chart.Keys {
		mayBeOwn[key] = s.charts.MayHaveMet(l.Origin, key)
	}
	return slices.DeleteFunc(hits, func(h index.Hit) bool { return !mayBeOwn[l.keyAt[h.Position]](h.Position) })
}

func (f forwarder) CopyCharts(ctx context.Context, req *api.CopyChartsRequest) (*api.CopyChartsResponse, error) {
	if caller(ctx).Hospital != f.credentials.Hospital {
		return nil, errNotOwnNode
	} else if f.charts == nil {
		return nil, wire(errNoLog)
	}
	return copyPage(ctx, f.pacer, f.charts.CopyCharts, req)
}
