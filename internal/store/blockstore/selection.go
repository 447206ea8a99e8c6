package blockstore

import (
	"fmt"

	"example.com/kestrel/ledger"
)

const (
	// MaxSelectedRuns bounds the runs of heights in a selection.
	MaxSelectedRuns = 1024
	// CertifiedWithin is how far above any block sound evidence has a certificate, unless it ends first.
	CertifiedWithin = 512
)

// EveryHeight is all the heights that a log can reach.
var EveryHeight = Range{Low: 1, High: 1 << 62}

// A Selection is the part of the evidence that an auditor asks for.
type Selection struct {
	Heights Ranges // the proposals and certificates of these
	Head    bool   // also the charters, and the last certified block
}

// heightsOf returns the heights that a selection asks of a store. A nil one asks for all.
func (part *Selection) heightsOf(store Inventory) Ranges {
	switch {
	case part == nil:
		return Ranges{EveryHeight}
	case part.Head:
		return part.Heights.With(Range{Low: 1, High: store.Top.Height}.Top(CertifiedWithin))
	}
	return part.Heights
}

// ReadSelection is [ReadEvidence] for a part of the evidence, or for all of it if that is nil.
func ReadSelection(dir string, log ledger.Hash, part *Selection, visit func(*Evidence) error) error {
	return newStore(dir, Options{Log: log}).readSelection(part, visit)
}

func (s *Store) readSelection(part *Selection, visit func(*Evidence) error) error {
	found, err := s.load()
	if err != nil {
		return err
	}
	if found.rebuilt && len(found.segments) == 0 && len(s.charterStore.Links()) == 0 {
		return fmt.Errorf("%s is %w", s.folder.Dir, ErrNoData)
	}
	heights := part.heightsOf(s.Inventory())
	if part == nil || part.Head {
		if err := s.EachCharter(visit); err != nil {
			return err
		}
	}
	if err := s.eachEvidence(heights, visit); err != nil {
		return err
	}
	last := new(Evidence)
	for _, u := range s.Undecided {
		if heights.Has(u.Proposal.Height) {
			last.Proposals = append(last.Proposals, u.Proposal)
		}
	}
	return visit(last)
}
