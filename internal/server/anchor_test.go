package server

import (
	"context"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A learner is a node that has only a lineage.
type learner struct {
	Node
	lineage *ledger.Lineage
}

func (l learner) Learn(_ context.Context, charters []*ledger.Charter, _ []ledger.Proposal) error {
	return l.lineage.Add(charters...)
}

// A teacher is another node, which has the whole lineage.
type teacher struct {
	api.LogClient
	lineage *ledger.Lineage
}

func (t teacher) Lineage(_ context.Context, req *api.LineageRequest) (*api.LineageResponse, error) {
	var after ledger.Round
	if err := ledger.Unmarshal(req.After, &after); err != nil {
		return nil, err
	}
	res := new(api.LineageResponse)
	page, _ := t.lineage.Page(ledger.Hash(req.Charter), after, maxLineageBytes, req.Whole)
	for _, c := range page {
		res.Charters = append(res.Charters, ledger.Marshal(c))
	}
	return res, nil
}

func TestANodeThatPassesOnACommitFetchesTheChartersBelowAnAnchor(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	for range 2 {
		l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
	}
	l.Anchor()
	commit := l.Commit(1, l.Head().Height)
	lineage := ledger.NewLineage(l.Genesis)
	s := &commitKeeper{host: &host{lineage: lineage, node: learner{lineage: lineage}}}
	if err := s.fetchLineage(t.Context(), teacher{lineage: l.Lineage}, commit); err != nil {
		t.Fatal(err)
	}
	if err := lineage.JudgeCommit(commit); err != nil {
		t.Error(err)
	}
}
