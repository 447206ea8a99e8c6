package blockstore

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// filingInterval bounds how much of the journals a start has to replay.
const filingInterval = 250 * time.Millisecond

func (s *Store) keepFiling() {
	ticker := time.NewTicker(filingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-s.closing:
			return
		}
		if s.withFiles(s.file) != nil {
			return
		}
		ticker.Reset(s.stretch(filingInterval))
	}
}

// withFiles runs a change of files. If it fails, so does the store.
func (s *Store) withFiles(change func() error) error {
	s.filing.Lock()
	defer s.filing.Unlock()
	if err := s.failure.Err(); err != nil {
		return err
	}
	return s.failure.Note(change())
}

// file brings the index and the evidence up to date, and then saves the catalog.
func (s *Store) file() error {
	s.mu.Lock()
	if !s.changed {
		s.mu.Unlock()
		return nil
	}
	catalog := s.clone()
	for _, r := range s.unreadHeld {
		catalog.Held = catalog.Held.With(r)
	}
	for _, r := range s.unreadProven {
		catalog.Proven = catalog.Proven.With(r)
	}
	work := s.unfiled.clone()
	s.changed = false
	s.mu.Unlock()

	if err := s.fileAway(&work); err != nil {
		return err
	}
	if err := disk.ReplaceItems(s.folder, catalogFile, catalog); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.saved = catalog
	return nil
}

func (s *Store) fileAway(work *unfiled) error {
	if len(work.charters) > 0 {
		if err := s.charterStore.Put(work.charters...); err != nil {
			return err
		}
	}
	if err := s.fileEvidence(work.proposals, work.certificates); err != nil {
		return err
	}
	if err := s.index.write(work.places); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unfiled.forget(work)
	return nil
}

func certificatesFile(p page) string { return p.file(evidenceDir, "certificates") }

// fileEvidence makes a page's certificates file along with its proposals, even
// an empty one, so that a missing file is known to be a loss.
func (s *Store) fileEvidence(proposals map[ledger.Height]*ledger.Proposal, certificates []*ledger.Certificate) error {
	byPage := map[page][]*ledger.Certificate{}
	for h := range proposals {
		byPage[pageOf(h)] = nil
	}
	for _, c := range certificates {
		byPage[pageOf(c.Tip.Height)] = append(byPage[pageOf(c.Tip.Height)], c)
	}
	for _, p := range slices.Sorted(maps.Keys(byPage)) {
		if err := disk.AppendItems(s.folder, certificatesFile(p), byPage[p]...); err != nil {
			return err
		}
	}
	return s.proposals.write(proposals)
}
