package packstore

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	catalogFile = "catalog"

	// filingInterval bounds how much a start has to scan. A large catalog is saved less often.
	filingInterval = time.Second
	restFactor     = 20
)

// A catalog says what the segments held a moment ago. It speaks only of synced records.
type catalog struct {
	Entries []entry
	Numbers [disk.Journals]uint64 // a segment up to these that has no entry has been dropped
	Top     ledger.Height
	Whole   disk.Ranges
}

// An entry is what is known of a segment without reading its index.
type entry struct {
	ID disk.SegmentID
	disk.Extent
	Keep    ledger.Height // the greatest Keep of its packs
	Packs   uint64
	Buckets []bucket // only ever appended to, so a copy may share them
	Filed   bool     // its index file is complete
}

func (c *catalog) Code(codec *ledger.Codec) {
	ledger.Each(codec, &c.Entries, func(e *entry) {
		e.ID.Code(codec)
		ledger.Uint64(codec, &e.High)
		ledger.Uint64(codec, &e.Bytes)
		ledger.Uint64(codec, &e.Written)
		ledger.Uint64(codec, &e.Keep)
		ledger.Uint64(codec, &e.Packs)
		ledger.Each(codec, &e.Buckets, func(b *bucket) { ledger.Uint64(codec, b) })
		codec.Bool(&e.Filed)
	})
	for j := range c.Numbers {
		ledger.Uint64(codec, &c.Numbers[j])
	}
	ledger.Uint64(codec, &c.Top)
	c.Whole.Code(codec)
}

func (s *Store) keepFiling() {
	timer := time.NewTimer(filingInterval)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-s.closing:
			return
		}
		began := time.Now()
		if s.withFiles(s.fileIndexes) != nil {
			return
		}
		indexed := time.Now()
		if s.withFiles(s.saveCatalog) != nil {
			return
		}
		timer.Reset(max(filingInterval, min(restFactor*time.Since(indexed), indexIdleTime)))
		s.mu.Lock()
		s.evict(began.Add(-indexIdleTime))
		s.recent.trim(began)
		s.mu.Unlock()
	}
}

func (s *Store) file() error {
	if err := s.fileIndexes(); err != nil {
		return err
	}
	return s.saveCatalog()
}

// fileIndexes saves the index of each segment that is no longer being written.
func (s *Store) fileIndexes() error {
	s.mu.Lock()
	unfiled := slices.DeleteFunc(slices.Clone(s.indexed), func(g *segment) bool { return g.Filed || g == s.current[g.ID.Journal] })
	s.mu.Unlock()
	for _, g := range unfiled {
		s.mu.Lock()
		x := maps.Clone(g.index)
		maps.Copy(x, g.unread)
		edits := g.edits
		s.mu.Unlock()
		if err := disk.ReplaceItems(s.folder, indexName(g.ID), &indexFile{g.ID, x.rows()}); err != nil {
			return err
		}
		s.mu.Lock()
		g.Filed = g.edits == edits
		s.changed = true
		s.mu.Unlock()
	}
	return nil
}

func (s *Store) saveCatalog() error {
	s.mu.Lock()
	if !s.changed {
		s.mu.Unlock()
		return nil
	}
	s.evict(time.Time{})
	c := &catalog{Entries: make([]entry, len(s.segments)), Numbers: s.numbers, Top: s.top, Whole: s.whole}
	for i, g := range s.segments {
		c.Entries[i] = g.entry
	}
	s.changed = false
	s.mu.Unlock()
	return disk.ReplaceItems(s.folder, catalogFile, c)
}

// load reads the catalog, and scans the segments that it does not fully describe. With no catalog
// that is all of them.
func (s *Store) load() error {
	c, err := disk.ReadItem[catalog](s.folder, catalogFile)
	if err != nil {
		return err
	}
	c = cmp.Or(c, new(catalog))
	sizes, err := s.folder.Segments()
	if err != nil {
		return err
	}
	s.numbers = c.Numbers
	s.top = c.Top
	s.whole = c.Whole
	for j, number := range c.Numbers {
		s.pool.NumberAfter(disk.JournalID(j), number)
	}
	for _, e := range c.Entries {
		if g := s.addSegment(e); !e.Filed || uint64(sizes[e.ID]) < e.Bytes {
			if err := s.recover(g); err != nil {
				return err
			}
		}
		delete(sizes, e.ID)
	}
	var unused []disk.SegmentID
	for id := range sizes {
		if id.Number <= c.Numbers[id.Journal] {
			unused = append(unused, id)
			continue
		}
		s.pool.NumberAfter(id.Journal, id.Number)
		g := s.addSegment(entry{ID: id, Extent: disk.Extent{Written: uint64(time.Now().Unix())}})
		if err := s.recover(g); err != nil {
			return err
		}
	}
	if s.readOnly {
		return nil
	}
	return s.tidy(unused)
}

// recover scans a segment at a start, and claims what it holds.
func (s *Store) recover(g *segment) error {
	scanned, err := s.scan(g.ID)
	if err != nil {
		return err
	}
	uncatalogued := g.Packs == 0
	s.rebuild(g, scanned)
	if uncatalogued {
		s.recallListings(g)
	}
	if len(scanned) == 0 || s.readOnly {
		return nil
	}
	if err := s.folder.SyncScanned(g.ID); err != nil {
		return err
	}
	// A start with no catalog would otherwise hold every index at once.
	if err := s.folder.FS.MkdirAll(s.folder.Path(indexDir)); err != nil {
		return err
	}
	defer s.evict(time.Time{})
	return s.fileIndexes()
}

// recallListings takes from a scanned segment's index file, if it has one, the heights that listed its packs.
// Without them its bytes would not count against the retention, and each pack would be kept until its last height.
func (s *Store) recallListings(g *segment) {
	file, err := disk.ReadItem[indexFile](s.folder, indexName(g.ID))
	if err != nil || file == nil || file.segment != g.ID {
		return
	}
	for _, row := range file.rows {
		if at, ok := g.index[row.id]; ok && row.Keep < at.Keep {
			at.Keep = row.Keep
			g.index[row.id] = at
			g.High = max(g.High, row.Keep)
			g.lowered = true
		}
	}
}

// tidy deletes the segments that were dropped or hold nothing.
func (s *Store) tidy(unused []disk.SegmentID) error {
	for _, dir := range []string{disk.SegmentsDir, indexDir} {
		if err := s.folder.FS.MkdirAll(s.folder.Path(dir)); err != nil {
			return err
		}
	}
	for _, g := range s.forgetSegments(func(g *segment) bool { return g.Packs == 0 }) {
		unused = append(unused, g.ID)
	}
	for _, id := range unused {
		if err := errors.Join(s.folder.Remove(indexName(id)), s.folder.Remove(id.File())); err != nil {
			return err
		}
	}
	return s.file()
}
