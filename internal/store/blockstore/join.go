package blockstore

import (
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// The rule: a height has one committed block on this disk, and of two neighbours the lower is the parent of the higher.
//
// A node may commit a block that was certified and then left out, and skip to the true log with a snapshot.
// The hole between the two is then all that keeps the block from being served, and that has other nodes compare it.
// So nothing may close that hole, or write over the block's evidence.

// Runs returns the committed heights of which the disk has the block or the evidence.
func (i Inventory) Runs() Ranges {
	runs := i.Proven
	for _, held := range i.Held {
		runs = runs.With(held)
	}
	return runs
}

// checkJoin requires that consecutive proposals agree with the committed blocks among them and on either side.
// The highest block of a run stands for the rest of it.
func (s *Store) checkJoin(proposals []ledger.Proposal) error {
	heights := heightsOf(proposals)
	around := Range{Low: heights.Low - 1, High: heights.High + 1}
	for _, run := range s.Inventory().Runs() {
		shared := run.Overlap(around)
		if shared.Len() == 0 {
			continue
		}
		own, err := s.Header(shared.High)
		if err != nil {
			continue // it is damaged, and is now a hole
		}
		var joins bool
		switch own.Height {
		case around.Low:
			joins = proposals[0].Parent == own.Hash()
		case around.High:
			joins = proposals[len(proposals)-1].Hash() == own.Parent
		default:
			joins = proposals[own.Height-heights.Low].Header == *own
		}
		if !joins {
			return fmt.Errorf("they are of another branch than this node's block %d: the log has forked; run an audit", own.Height)
		}
	}
	return nil
}

// withAdopted puts before some proposals the undecided ones that a commit of them would adopt.
func (s *Store) withAdopted(proposals []ledger.Proposal) []ledger.Proposal {
	s.mu.Lock()
	defer s.mu.Unlock()
	var adopted []ledger.Proposal
	for lowest := proposals[0]; !s.Held.Has(lowest.Height - 1); {
		u := s.findNamed(lowest.Height-1, lowest.Parent)
		if u == nil {
			break
		}
		lowest = u.Proposal
		adopted = append(adopted, lowest)
	}
	slices.Reverse(adopted)
	return append(adopted, proposals...)
}
