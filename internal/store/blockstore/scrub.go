package blockstore

import (
	"fmt"
	"path"
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Check takes out of the inventory whatever was in files that have vanished or
// shrunk. It lists the folder, and reads only what the disk would not read before.
func (s *Store) Check() error {
	s.filing.Lock()
	defer s.filing.Unlock()
	if err := s.failure.Err(); err != nil {
		return err
	}
	s.reread(s.provenClaim(), s.unreadPages)
	s.reread(s.heldClaim(), nil)
	// The files must hold all that the saved catalog says, since it is saved last.
	sizes := map[string]int64{}
	for _, dir := range []string{disk.SegmentsDir, indexDir, evidenceDir} {
		found, err := s.folder.List(dir)
		if err != nil {
			return err
		}
		for base, size := range found {
			sizes[path.Join(dir, base)] = size
		}
	}
	for _, held := range s.saved.Held {
		for p := pageOf(held.Low); p <= pageOf(held.High); p++ {
			s.lose(&s.Held, "index", held.Overlap(s.index.beyond(p, sizes[s.index.file(p)])))
		}
	}
	for _, proven := range s.saved.Proven {
		for p := pageOf(proven.Low); p <= pageOf(proven.High); p++ {
			size := sizes[s.proposals.file(p)]
			if sizes[certificatesFile(p)] < int64(disk.LabelBytes) {
				size = 0
			}
			s.lose(&s.Proven, "evidence", proven.Overlap(s.proposals.beyond(p, size)))
		}
	}
	for _, segment := range s.saved.Segments {
		if size := uint64(sizes[segment.ID.File()]); size < segment.Bytes {
			if err := s.loseTail(segment, size); err != nil {
				return err
			}
		}
	}
	return s.failure.Note(s.file())
}

// loseTail makes holes of the records of a segment that lay beyond size.
func (s *Store) loseTail(lost segment, size uint64) error {
	gone := func(at location) bool { return at.Segment == lost.ID && at.end() > size }
	s.mu.Lock()
	i := slices.IndexFunc(s.Segments, func(segment segment) bool { return segment.ID == lost.ID })
	writing := s.Cursors[disk.LiveJournal].Segment == lost.ID || slices.ContainsFunc(s.Undecided, func(u undecided) bool {
		return gone(u.At) && u.Proposal.Height > s.Top.Tip.Height
	})
	if i >= 0 && !writing {
		s.Segments[i].Bytes = size
		s.changed = true
	}
	s.mu.Unlock()
	switch {
	case i < 0: // retention dropped it
		return nil
	case writing:
		return s.failure.Note(fmt.Errorf("%s was removed or cut short while in use", lost.ID.File()))
	case s.fill.Segment() == lost.ID:
		s.fill.Close()
	}
	for rest := lost.Heights; rest.Len() > 0; rest.Low += maxReadBlocks {
		places, err := s.places(rest.Bottom(maxReadBlocks))
		if err != nil {
			return err
		}
		var damaged Ranges
		for i, p := range places {
			if h := rest.Low + ledger.Height(i); p != nil && (gone(p.Block) || gone(p.Commit)) {
				damaged = damaged.With(Range{Low: h, High: h})
			}
		}
		s.lose(&s.Held, "entries", damaged...)
	}
	return nil
}

// Scrub reads about maxBytes of what the disk holds at and below a height, and
// makes holes of what is damaged. It returns the height to go on from, 0 at the
// end of a pass, and how much it read.
func (s *Store) Scrub(from ledger.Height, maxBytes int) (next ledger.Height, bytes int, err error) {
	heights := Range{Low: 1, High: from}.Top(MaxEvidenceBlocks)
	for _, held := range slices.Backward(s.Inventory().Held) {
		if part := held.Overlap(heights); part.Len() > 0 {
			if heights.Low, bytes, err = s.scrubBlocks(part, maxBytes); err != nil {
				return from, 0, err
			}
			break
		}
	}
	if _, err := s.readProposals(heights); err != nil {
		return from, 0, err
	}
	for p := pageOf(heights.Low); p <= pageOf(heights.High); p++ {
		if heights.Has(p.heights().Low) {
			if err := s.withFiles(func() error { return s.scrubCertificates(p) }); err != nil {
				return from, 0, err
			}
		}
	}
	next = s.nextToScrub(heights.Low - 1)
	if next == 0 {
		err = s.withFiles(s.mendSmallFiles)
	} else {
		err = s.withFiles(func() error { s.scrubCharters(); return nil })
	}
	return next, bytes + heights.Len()*proposalBytes, err
}

// nextToScrub passes over the pages, from a height down, of which the disk has nothing. So a pass does not grow with the log's age.
func (s *Store) nextToScrub(from ledger.Height) (next ledger.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, run := range slices.Concat(s.Held, s.Proven, s.unreadProven) {
		if pageOf(run.Low) <= pageOf(from) {
			next = max(next, min(from, pageOf(run.High).heights().High))
		}
	}
	return next
}

func (s *Store) scrubBlocks(heights Range, maxBytes int) (low ledger.Height, bytes int, err error) {
	read, err := s.readDown(heights, maxBytes)
	for i := 0; i < len(read.blocks) && err == nil; i++ {
		if read.blocks[i] == nil {
			continue
		}
		bytes += int(read.places[i].Block.Length)
		if read.places[i].certified() {
			_, err = s.readCertificate(&read, i)
			bytes += certificateCost
		}
	}
	return read.low, bytes, err
}

// certificateCost is what the separate read of one certificate counts for in a scrub's pace.
const certificateCost = 32 << 10

// scrubCertificates has a page's evidence fetched again if one of its
// certificates is damaged, since nothing says which it was.
func (s *Store) scrubCertificates(p page) error {
	certificates, whole, err := disk.ReadItems[ledger.Certificate](s.folder, certificatesFile(p))
	expected := slices.ContainsFunc(s.saved.Proven, func(r Range) bool { return r.Overlap(p.heights()).Len() > 0 })
	if disk.Unreadable(err) {
		// The file stays, and what is fetched is added to it. Once is enough.
		if !s.unreadPages[p] {
			s.unreadPages[p] = true
			s.unclaim(s.provenClaim(), p.heights())
		}
		return nil
	} else if err != nil {
		return err
	}
	delete(s.unreadPages, p)
	if whole || !expected {
		return nil
	}
	s.lose(&s.Proven, "certificates", p.heights())
	s.mu.Lock()
	s.unreadProven = s.unreadProven.Without(p.heights())
	s.changed = true
	s.mu.Unlock()
	if err := s.file(); err != nil {
		return err
	}
	return disk.ReplaceItems(s.folder, certificatesFile(p), certificates...)
}

// mendSmallFiles writes again, if they are damaged, the files whose content is also in memory.
func (s *Store) mendSmallFiles() error {
	if saved, err := disk.ReadItem[catalog](s.folder, catalogFile); disk.UnlessUnreadable(err) != nil {
		return err
	} else if saved == nil {
		s.logger.Warn("damage found on the disk", "what", catalogFile)
		if err := disk.ReplaceItems(s.folder, catalogFile, s.saved); err != nil {
			return err
		}
	}
	if err := s.file(); err != nil {
		return err
	}
	s.scrubCharters()
	return s.mendSnapshot()
}
