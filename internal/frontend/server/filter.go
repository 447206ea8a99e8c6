package server

import (
	"fmt"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// A filter picks entries by origin and key. An empty field picks any.
type filter struct{ origin, key string }

// receipts proves each entry that the filter picks, from one position up to another. They have no lineage.
func (f filter) receipts(span *ledger.Span, from, stop ledger.Position) ([]*ledger.Receipt, error) {
	var receipts []*ledger.Receipt
	var e ledger.Entry
	commit := span.Commit(0)
	for i, b := range span.Blocks {
		var tree ledger.Tree // most blocks need none
		for position := max(from, b.First); position < min(stop, b.End()); position++ {
			index := int(position - b.First)
			e = ledger.Entry{Origin: e.Origin, Writer: e.Writer}
			if err := ledger.Unmarshal(b.Entries[index], &e); err != nil {
				return nil, fmt.Errorf("entry at position %d: %w", position, err)
			}
			if f.origin != "" && e.Origin != f.origin || f.key != "" && e.Key != f.key {
				continue
			}
			if tree == nil && b.Leaves != nil {
				tree = ledger.NewTree(b.Leaves)
			} else if tree == nil {
				tree = ledger.NewTree(ledger.LeafHashes(b.Entries))
			}
			receipts = append(receipts, &ledger.Receipt{
				Position: position, Entry: e, Path: tree.Path(index),
				Commit: ledger.Commit{Proposals: commit.Proposals[i:], Certificate: commit.Certificate},
			})
		}
	}
	return receipts, nil
}

// fill completes a response with the entries that the filter picks of those that it covers.
func (f filter) fill(res *api.ReadResponse, span *ledger.Span, proofs bool) error {
	receipts, err := f.receipts(span, ledger.Position(res.From), ledger.Position(res.Next))
	if proofs {
		res.Selection = &api.Selection{Commit: ledger.Marshal(new(span.Commit(0)))}
	}
	for _, r := range receipts {
		if s := res.Selection; s == nil {
			res.Entries = append(res.Entries, apiEntry(r.Position, &r.Entry))
		} else {
			path := make([]byte, 0, len(r.Path)*len(ledger.Hash{}))
			for _, hash := range r.Path {
				path = append(path, hash[:]...)
			}
			s.Positions, s.Entries, s.Paths = append(s.Positions, uint64(r.Position)), append(s.Entries, ledger.Marshal(&r.Entry)), append(s.Paths, path)
		}
	}
	return err
}
