package blockstore

import (
	"slices"

	"example.com/kestrel/ledger"
)

// BeforeEra has save called before the first commit of each later era is written, with the undecided blocks of earlier eras that
// the commit leaves out. Within an era such a block was never committed. Across a recovery it may have been acknowledged.
// No write is made until save returns, and if it fails so does the store.
func (s *Store) BeforeEra(save func(era uint64, pending []*ledger.Block) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beforeEra = save
}

// enterEra does nothing unless the commit is the first of its era.
func (w *writer) enterEra(commit *ledger.Span) error {
	era := commit.Certificate.Tip.Round.Generation.Era()
	if era <= w.era {
		return nil
	}
	w.era = era
	if err := w.sync(nil); err != nil { // so that every block written so far can be read
		return err
	}
	s := w.store
	s.mu.Lock()
	save := s.beforeEra
	undecided := slices.Clone(s.Undecided)
	s.mu.Unlock()
	var locations []location
	for _, u := range undecided {
		committed := slices.ContainsFunc(commit.Blocks, func(b *ledger.Block) bool { return b.Header == u.Proposal.Header })
		if !committed && u.Proposal.Round.Generation.Era() < era {
			locations = append(locations, u.At)
		}
	}
	if save == nil || len(locations) == 0 {
		return nil
	}
	blocks, err := s.readBlocks(locations)
	if err != nil && (len(blocks) == 0 || slices.Contains(blocks, nil)) {
		return err
	}
	if slices.Contains(blocks, nil) {
		s.logger.Warn("a pending block that a recovery may have given up is damaged, and cannot be saved", "era", era)
	}
	return save(era, slices.DeleteFunc(blocks, func(b *ledger.Block) bool { return b == nil }))
}
