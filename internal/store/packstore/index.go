package packstore

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	indexDir = "index"

	bucketHeights = 512

	// Indexes stay in memory while they are used, up to this many packs in all. That
	// covers a whole ledger.PackWindow at the peak, so a new pack never waits for a read.
	maxIndexedPacks = 1 << 19
	indexIdleTime   = 10 * time.Second // before an unused segment's index leaves memory
)

// A bucket is bucketHeights consecutive values of a pack's last height. The packs that
// arrive together have last heights close together, so a segment has few buckets.
type bucket uint64

func bucketOf(last ledger.Height) bucket { return bucket(last / bucketHeights) }

func (b bucket) heights() disk.Range {
	low := ledger.Height(b) * bucketHeights
	return disk.Range{Low: low, High: low + bucketHeights - 1}
}

// listable returns the heights that can list a pack whose last height is in the range.
func listable(last disk.Range) disk.Range {
	return disk.Range{Low: max(last.Low, ledger.PackWindow+1) - ledger.PackWindow, High: last.High}
}

// A place is where in its segment a body's record is.
type place struct {
	Offset, Length uint64
	Keep           ledger.Height // of the block that listed the pack; until that is known, the pack's last height
	unlisted       bool          // this process put it, and has seen no block list it; an index file does not say
}

// An index has the place of each body in a segment, by the pack's id.
type index map[ledger.Hash]place

type indexRow struct {
	id ledger.Hash
	place
}

// rows returns the index in the order of the segment.
func (x index) rows() []indexRow {
	rows := make([]indexRow, 0, len(x))
	for id, at := range x {
		rows = append(rows, indexRow{id, at})
	}
	slices.SortFunc(rows, func(a, b indexRow) int { return cmp.Compare(a.Offset, b.Offset) })
	return rows
}

// An indexFile is an index as it is saved.
type indexFile struct {
	segment disk.SegmentID
	rows    []indexRow
}

func (f *indexFile) Code(c *ledger.Codec) {
	f.segment.Code(c)
	ledger.Each(c, &f.rows, func(r *indexRow) {
		r.id.Code(c)
		ledger.Uint64(c, &r.Offset)
		ledger.Uint64(c, &r.Length)
		ledger.Uint64(c, &r.Keep)
	})
}

func indexName(id disk.SegmentID) string { return indexDir + "/" + id.Base() }

// A segment is one file of a journal. Its fields are under the store's lock.
type segment struct {
	entry
	index   index // nil while it is not in memory, which requires Filed
	unread  index // bodies that the disk would not read: they are not claimed, but stay in the index file, and Check tries them again
	used    time.Time
	edits   uint64 // of the index
	lowered bool   // some Keep has fallen since the segment's was worked out
	dropped bool

	unlisted []ledger.Hash // some packs that were so when the index left memory

	due     bool        // see MarkDue
	heights disk.Ranges // that may list its packs, if it is due

	loading sync.Mutex // taken before the store's lock
}

func (s *Store) addSegment(e entry) *segment {
	g := &segment{entry: e}
	for _, b := range e.Buckets {
		s.buckets[b] = append(s.buckets[b], g)
	}
	s.segments = append(s.segments, g)
	s.numbers[e.ID.Journal] = max(s.numbers[e.ID.Journal], e.ID.Number)
	return g
}

// enter adds a synced body to a segment whose index is in memory.
func (s *Store) enter(g *segment, id ledger.Hash, last ledger.Height, at place) {
	if b := bucketOf(last); !slices.Contains(s.buckets[b], g) {
		s.buckets[b] = append(s.buckets[b], g)
		g.Buckets = append(g.Buckets, b)
	}
	g.index[id] = at
	delete(g.unread, id)
	g.Bytes = max(g.Bytes, at.Offset+at.Length)
	g.High = max(g.High, min(at.Keep, s.top))
	g.Keep = max(g.Keep, at.Keep)
	s.edited(g)
}

func (s *Store) edited(g *segment) {
	g.Packs = uint64(len(g.index) + len(g.unread))
	g.Filed = false
	s.changed = true
	g.edits++
}

func (s *Store) setIndex(g *segment, x index) {
	if g.index == nil {
		s.indexed = append(s.indexed, g)
	}
	g.index = x
	g.used = time.Now()
}

// evict lets go of the indexes that have not been used since the given time, and of the
// least used while there are too many. It keeps those that are not on the disk.
func (s *Store) evict(idleSince time.Time) {
	slices.SortFunc(s.indexed, func(a, b *segment) int { return b.used.Compare(a.used) })
	packs := 0
	s.indexed = slices.DeleteFunc(s.indexed, func(g *segment) bool {
		g.settle()
		if g.dropped || g.Filed && (packs > maxIndexedPacks || g.used.Before(idleSince)) {
			g.noteUnlisted()
			g.index = nil
		}
		packs += len(g.index)
		return g.index == nil
	})
}

// maxUnlisted bounds what a segment remembers without its index. Any other pack merely may have been listed.
const maxUnlisted = 256

func (g *segment) noteUnlisted() {
	for id, at := range g.index {
		if at.unlisted && len(g.unlisted) < maxUnlisted {
			g.unlisted = append(g.unlisted, id)
		}
	}
}

// settle lowers the height that the segment is kept for, now that more of its packs are listed.
func (g *segment) settle() {
	if !g.lowered || len(g.unread) > 0 {
		return
	}
	var keep ledger.Height
	for at := range maps.Values(g.index) {
		keep = max(keep, at.Keep)
	}
	g.Keep = min(g.Keep, keep)
	g.lowered = false
}

// findInMemory returns the segment that has a pack, or else those that may have it and whose index is not in memory.
func (s *Store) findInMemory(id ledger.Hash, last ledger.Height) (found *segment, unread []*segment) {
	for _, g := range slices.Backward(s.buckets[bucketOf(last)]) {
		if _, ok := g.index[id]; ok {
			return g, nil
		} else if g.index == nil {
			unread = append(unread, g)
		}
	}
	return nil, unread
}

// find returns where a synced body is, or a nil segment. It reads the disk only for a pack that is not recent.
func (s *Store) find(id ledger.Hash, last ledger.Height) (g *segment, at place, err error) {
	var unread []*segment
	s.mu.Lock()
	g, unread = s.findInMemory(id, last)
	if g != nil {
		at = g.index[id]
		g.used = time.Now()
	}
	s.mu.Unlock()
	for _, candidate := range unread {
		err := s.withIndex(candidate, func(x index) {
			if found, ok := x[id]; ok {
				g = candidate
				at = found
			}
		})
		if g != nil || err != nil {
			return g, at, err
		}
	}
	return g, at, nil
}

// withIndex calls use, under the store's lock, with a segment's index, unless the segment has been dropped.
func (s *Store) withIndex(g *segment, use func(index)) error {
	g.loading.Lock()
	defer g.loading.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if g.index == nil && !g.dropped {
		s.mu.Unlock()
		x, scanned, err := s.readIndex(g.ID)
		s.mu.Lock()
		switch {
		case err != nil:
			return err
		case g.dropped:
		case x == nil:
			s.rebuild(g, scanned)
		default:
			s.evict(time.Time{})
			s.setIndex(g, x)
			for id := range g.unread {
				delete(x, id)
			}
			if uint64(len(x)+len(g.unread)) < g.Packs { // damage was found just before a crash
				s.loseBuckets(g)
			}
		}
	}
	if !g.dropped {
		g.used = time.Now()
		use(g.index)
	}
	return nil
}

// readIndex returns a segment's index or, if that is missing or damaged, what the segment itself holds.
func (s *Store) readIndex(id disk.SegmentID) (index, []scannedBody, error) {
	file, err := disk.ReadItem[indexFile](s.folder, indexName(id))
	if disk.UnlessUnreadable(err) != nil {
		return nil, nil, err
	} else if file == nil || file.segment != id {
		scanned, err := s.scan(id)
		return nil, scanned, err
	}
	x := make(index, len(file.rows))
	for _, row := range file.rows {
		x[row.id] = row.place
	}
	return x, nil, nil
}

// A scannedBody is a whole record that was found in a segment. Its Keep is the pack's last height.
type scannedBody = indexRow

// scan reads a whole segment. Each record stands alone, so a torn tail or rot costs only the records that it touches.
func (s *Store) scan(id disk.SegmentID) (found []scannedBody, err error) {
	records, err := s.folder.ScanSegment(id, disk.FirstOffset)
	if err != nil {
		return nil, err
	}
	for offset, record := range records {
		if r := new(stored); record.Kind == kindBody && ledger.Unmarshal(record.Body, r) == nil {
			found = append(found, scannedBody{r.id, place{Offset: uint64(offset), Length: uint64(record.Size()), Keep: r.last}})
		}
	}
	return found, nil
}

// rebuild gives a segment the index that a scan has found. If that lacks a body that the
// segment was known to have, nothing says which, so no block that could list one stays whole.
func (s *Store) rebuild(g *segment, scanned []scannedBody) {
	known := g.entry
	kept := uint64(0)
	s.setIndex(g, make(index, len(scanned)))
	g.unread = nil
	g.Bytes = 0
	for _, r := range scanned {
		s.enter(g, r.id, r.Keep, r.place)
		if r.Offset < known.Bytes { // these come first, and the catalog knows better how long to keep them
			kept++
			g.Keep = known.Keep
			g.High = known.High
		}
	}
	s.edited(g)
	if kept < known.Packs {
		s.loseBuckets(g)
	}
}

func (s *Store) loseBuckets(g *segment) {
	s.logger.Warn("damage found on the disk", "what", "packs", "file", g.ID.File())
	for _, b := range g.Buckets {
		s.noteDamage(listable(b.heights()))
	}
	s.edited(g)
}

// bodyIn returns the body of the given pack from the record at the start of data, or nil if that is damaged.
func bodyIn(data []byte, segment disk.SegmentID, id ledger.Hash) []byte {
	var r stored
	if record, ok := disk.ParseRecord(data, segment.Salt); !ok || ledger.Unmarshal(record.Body, &r) != nil || r.id != id {
		return nil
	}
	return r.body
}
