package blockstore

import (
	"fmt"
	"path"
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// DropEvidence frees the proposals, certificates and places of some heights, which the archive has taken over.
// It stops below the lowest block that is still here, or that the next start needs.
func (s *Store) DropEvidence(heights Range) error {
	return s.withFiles(func() error {
		dropped := s.forgetEvidence(heights)
		if dropped.Len() == 0 {
			return nil
		}
		// The catalog goes first: evidence that it lists and that is gone counts as damage.
		if err := s.file(); err != nil {
			return err
		}
		claimed := Inventory{Held: s.saved.Held, Proven: s.saved.Proven}.Runs()
		for _, dir := range []string{evidenceDir, indexDir} {
			if err := s.removePages(dir, dropped.High, claimed); err != nil {
				return err
			}
		}
		for _, p := range slices.Compact([]page{pageOf(dropped.Low), pageOf(dropped.High)}) {
			if !claimed.Overlaps(p.heights()) {
				continue
			}
			if err := s.trimPage(p, dropped.Overlap(p.heights())); err != nil {
				return err
			}
		}
		return nil
	})
}

// forgetEvidence returns the heights that it took out of the catalog.
func (s *Store) forgetEvidence(heights Range) Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	heights.High = min(heights.High, s.start-1)
	for _, held := range slices.Concat(s.Held, s.unreadHeld) {
		heights.High = min(heights.High, held.Low-1)
	}
	if heights.Len() == 0 {
		return heights
	}
	s.Proven = s.Proven.Without(heights)
	s.unreadProven = s.unreadProven.Without(heights)
	for i := range s.Cursors {
		if heights.Has(s.Cursors[i].Last.Tip.Height) {
			s.Cursors[i].Last = ledger.Certificate{} // or it would be filed later
		}
	}
	s.changed = true
	return heights
}

// removePages deletes the files of the pages, up to a height, of which nothing is claimed.
// It goes by the listing, so it also finds those that a crash left behind.
func (s *Store) removePages(dir string, through ledger.Height, claimed Ranges) error {
	files, err := s.folder.List(dir)
	if err != nil {
		return err
	}
	for base := range files {
		var p page
		if _, err := fmt.Sscanf(base, "%d.", &p); err != nil || p > pageOf(through) || claimed.Overlaps(p.heights()) {
			continue
		}
		if err := s.folder.Remove(path.Join(dir, base)); err != nil {
			return err
		}
		delete(s.unreadPages, p)
	}
	return nil
}

// trimPage frees part of a page whose files must stay.
func (s *Store) trimPage(p page, part Range) error {
	s.index.punch(part)
	s.proposals.punch(part)
	certificates, whole, err := disk.ReadItems[ledger.Certificate](s.folder, certificatesFile(p))
	if err != nil || !whole {
		return disk.UnlessUnreadable(err) // a new file would hide the damage from the scrub
	}
	rest := slices.DeleteFunc(certificates, func(c *ledger.Certificate) bool { return part.Has(c.Tip.Height) })
	return disk.ReplaceItems(s.folder, certificatesFile(p), rest...)
}

// punch gives back the space of some slots of one page. Where the file system cannot, they go with the rest of the page.
func (t table[T, P]) punch(heights Range) {
	file, err := t.folder.FS.Open(t.folder.Path(t.file(pageOf(heights.Low))), vfs.Write)
	if err != nil {
		return
	}
	defer file.Close()
	if sparse, ok := file.(vfs.Puncher); ok {
		_ = sparse.Punch(int64(t.offset(heights.Low)), int64(heights.Len()*t.slotBytes()))
	}
}
