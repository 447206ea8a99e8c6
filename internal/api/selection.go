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

// SelectionOf proves some entries of one block, which are in order.
func SelectionOf(receipts []ledger.Receipt) *Selection {
	return SelectionIn(&receipts[0].Commit, receipts)
}

// SelectionIn proves some entries of a commit's blocks, which are in order.
func SelectionIn(commit *ledger.Commit, receipts []ledger.Receipt) *Selection {
	selection := &Selection{Commit: ledger.Marshal(commit)}
	var p *SelectedPack
	for i := range receipts {
		r := &receipts[i]
		if i == 0 || r.Pack != receipts[i-1].Pack {
			block := r.Commit.Proposals[0].Height - commit.Proposals[0].Height
			p = &SelectedPack{Block: uint32(block), Placement: ledger.Marshal(r.Pack)} //nolint:gosec // a commit is short
			selection.Packs = append(selection.Packs, p)
		}
		p.Indexes = append(p.Indexes, r.Index)
		p.Entries = append(p.Entries, ledger.Marshal(&r.Entry))
		p.Paths = append(p.Paths, JoinPath(r.Path))
	}
	return selection
}

// OpenSelection undoes [SelectionOf]. It requires that the commit's first block holds the entries, and that there is one. The caller must judge the commit.
func OpenSelection(s *Selection) (receipts []ledger.Receipt, _ error) {
	var commit ledger.Commit
	if err := ledger.Unmarshal(s.GetCommit(), &commit); err != nil {
		return nil, err
	}
	for _, p := range s.GetPacks() {
		more, err := OpenSelected(&commit, p)
		if err != nil {
			return nil, err
		} else if p.GetBlock() != 0 {
			return nil, errors.New("a selection has entries of a later block")
		}
		receipts = append(receipts, more...)
	}
	for i := 1; i < len(receipts); i++ {
		if receipts[i].Position <= receipts[i-1].Position {
			return nil, fmt.Errorf("position %d is out of order", receipts[i].Position)
		}
	}
	if len(receipts) == 0 {
		return nil, errors.New("a selection has no entry")
	}
	return receipts, nil
}
