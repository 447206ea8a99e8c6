package blockstore

import (
	"slices"

	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/ledger"
)

// chartersAtOnce bounds the charters in one piece of evidence, and those that one step of a scrub reads.
const chartersAtOnce = 64

// CharterStore returns the lineage on this disk. A charter that the core writes reaches it soon after it is durable.
func (s *Store) CharterStore() *charterstore.Store { return s.charterStore }

// FillCharters makes durable some charters that the caller has verified.
func (s *Store) FillCharters(charters ...*ledger.Charter) error {
	return s.withFiles(func() error { return s.charterStore.Put(charters...) })
}

// EachCharter visits every charter that the charter store or the journals hold, in pieces. It is for a store that is only read.
func (s *Store) EachCharter(visit func(*Evidence) error) error {
	for links := range slices.Chunk(s.charterStore.Links(), chartersAtOnce) {
		e := new(Evidence)
		for _, link := range links {
			if c := s.charterStore.Load(link.Hash); c != nil {
				e.Charters = append(e.Charters, c)
			}
		}
		if err := visit(e); err != nil {
			return err
		}
	}
	return visit(&Evidence{Charters: slices.DeleteFunc(slices.Clone(s.unfiled.charters), func(c *ledger.Charter) bool { return s.charterStore.Has(c.Link()) })})
}

// scrubCharters reads a few more charters, so that the charter store counts any that is damaged as lost.
func (s *Store) scrubCharters() {
	if len(s.unscrubbed) == 0 {
		s.unscrubbed = s.charterStore.Links()
	}
	n := min(len(s.unscrubbed), chartersAtOnce)
	for _, link := range s.unscrubbed[:n] {
		if s.charterStore.Load(link.Hash) == nil {
			s.logger.Warn("damage found on the disk", "what", "charter", "round", link.Round)
		}
	}
	s.unscrubbed = s.unscrubbed[n:]
}
