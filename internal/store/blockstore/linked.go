package blockstore

import (
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// linkedFile has the hashes of the blocks below holes that were shown to be ancestors of the blocks above. If it is lost, that is shown again.
const linkedFile = "linked"

// Linked reports whether AddLinked has saved a block.
func (s *Store) Linked(block ledger.Hash) bool {
	saved, _, _ := disk.ReadItems[ledger.Hash](s.folder, linkedFile)
	return slices.ContainsFunc(saved, func(h *ledger.Hash) bool { return *h == block })
}

// AddLinked saves that hashes lead down to a block below a hole. It forgets the blocks whose holes have closed.
func (s *Store) AddLinked(block ledger.Hash) error {
	linked := []*ledger.Hash{&block}
	for _, height := range s.BelowHoles() {
		if h, err := s.Header(height); err == nil && s.Linked(h.Hash()) {
			linked = append(linked, new(h.Hash()))
		}
	}
	return s.withFiles(func() error { return disk.ReplaceItems(s.folder, linkedFile, linked...) })
}
