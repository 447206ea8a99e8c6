package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

const maxLineageBytes = 1 << 20

// Lineage answers even on a released node, whose last receipts its clients must check.
func (s *headServer) Lineage(_ context.Context, req *api.LineageRequest) (*api.LineageResponse, error) {
	to := s.node.Status().Committed.Charter
	if len(req.Charter) > 0 {
		if err := ledger.Unmarshal(req.Charter, &to); err != nil {
			return nil, wire(invalid("charter: %w", err))
		}
	}
	var after ledger.Round
	if len(req.After) > 0 {
		if err := ledger.Unmarshal(req.After, &after); err != nil {
			return nil, wire(invalid("after: %w", err))
		}
	}
	if !s.lineage.Has(ledger.Link{Hash: to}) {
		return nil, wire(fmt.Errorf("%w %v: this node may be behind", ledger.ErrUnknownCharter, to))
	}
	maxBytes := int(min(cmp.Or(req.MaxBytes, maxLineageBytes), maxLineageBytes))
	if req.NewestFirst {
		return &api.LineageResponse{Charters: encodeCharters(s.lineage.Ancestors(to, maxBytes))}, nil
	}
	page, more := s.lineage.Page(to, after, maxBytes, req.Whole)
	res := &api.LineageResponse{Charters: encodeCharters(page), More: more}
	if latest := s.lineage.LatestAnchor(); latest.Anchored && !after.Less(latest.Round) && !more {
		if c := s.lineage.Charter(latest.Hash); c != nil {
			res.Anchor = ledger.Marshal(c)
		}
	}
	return res, nil
}

func encodeCharters(charters []*ledger.Charter) (encoded [][]byte) {
	for _, c := range charters {
		encoded = append(encoded, ledger.Marshal(c))
	}
	return encoded
}

// takeAnchor keeps an anchor that the registrar has sent.
func (s *headServer) takeAnchor(encoded []byte) error {
	c := new(ledger.Charter)
	err := ledger.Unmarshal(encoded, c)
	if err == nil {
		err = s.addAnchor(c)
	}
	if err != nil && !errors.Is(err, ledger.ErrUnknownCharter) {
		err = invalid("%w", err)
	}
	return wire(err)
}
