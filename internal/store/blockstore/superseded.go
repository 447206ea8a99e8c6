package blockstore

import (
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Superseded returns the blocks, from a height up, that the journal still holds and in whose place another was committed.
// That is routine after a change of leader. After a fork, such a block may have been acknowledged. None is verified.
func (s *Store) Superseded(from ledger.Height) (blocks []*ledger.Block, _ error) {
	s.mu.Lock()
	segments := slices.Clone(s.Segments)
	heights := Range{Low: from, High: s.Top.Tip.Height}
	s.mu.Unlock()
	for _, segment := range segments {
		if segment.ID.Journal != disk.LiveJournal || segment.Heights.Overlap(heights).Len() == 0 {
			continue
		}
		records, err := s.folder.ScanSegment(segment.ID, disk.FirstOffset)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			var head blockHead
			if record.Kind != kindBlock || ledger.Unmarshal(record.Body[:min(blockHeadBytes, len(record.Body))], &head) != nil || !heights.Has(head.proposal.Height) {
				continue
			}
			if committed, err := s.Header(head.proposal.Height); err == nil && *committed == head.proposal.Header {
				continue
			}
			if b := decodeBlock(slices.Clone(record.Body)); b != nil {
				blocks = append(blocks, b)
			}
		}
	}
	return blocks, nil
}
