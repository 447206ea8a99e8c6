package api

import (
	"errors"
	"fmt"

	"example.com/kestrel/ledger"
)

// OpenSelected returns a receipt, with no lineage, for each entry that a node has picked from one pack.
// It requires that the commit's blocks hold the entries. The caller must judge the commit.
func OpenSelected(commit *ledger.Commit, s *SelectedPack) ([]ledger.Receipt, error) {
	n := len(s.GetIndexes())
	if len(s.GetEntries()) != n || len(s.GetPaths()) != n || int(s.GetBlock()) >= len(commit.Proposals) {
		return nil, errors.New("the lists of a selection do not go together")
	}
	rest := ledger.Commit{Proposals: commit.Proposals[s.GetBlock():], Certificate: commit.Certificate}
	placement := new(ledger.Placement)
	if err := ledger.Unmarshal(s.GetPlacement(), placement); err != nil {
		return nil, err
	}
	first, err := placement.Locate(&rest.Proposals[0].Header)
	if err != nil {
		return nil, err
	}
	var receipts []ledger.Receipt
	for i, index := range s.GetIndexes() {
		encoded := s.GetEntries()[i]
		offset, skip := placement.Skips.Find(index)
		r := ledger.Receipt{Position: first + ledger.Position(offset), Index: index, Path: hashesOf(s.GetPaths()[i]), Pack: placement, Commit: rest}
		switch {
		case skip != nil || !placement.Holds(index, ledger.LeafHash(encoded), r.Path) || r.Entry.Decode(encoded) != nil:
			return nil, fmt.Errorf("the log does not hold the entry that is given for position %d", r.Position)
		case !placement.SpeaksFor(&r.Entry):
			return nil, fmt.Errorf("%s may not sign for the entry at position %d", placement.Signer.Name, r.Position)
		}
		receipts = append(receipts, r)
	}
	return receipts, nil
}

// hashesOf ignores a last hash that is cut short.
func hashesOf(path []byte) []ledger.Hash {
	hashes := make([]ledger.Hash, len(path)/len(ledger.Hash{}))
	for i := range hashes {
		copy(hashes[i][:], path[i*len(ledger.Hash{}):])
	}
	return hashes
}
