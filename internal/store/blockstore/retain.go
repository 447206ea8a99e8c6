package blockstore

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// RetainFrom returns the lowest height that the node must keep in order to have the
// newest retainBytes, or else all that it wrote since the given time, and to start
// from its snapshot. A zero limit is no limit. The pack store's segments count too.
func (s *Store) RetainFrom(retainBytes int64, since time.Time, packs ...disk.Extent) ledger.Height {
	s.mu.Lock()
	extents := slices.Grow(slices.Clone(packs), len(s.Segments))
	start := s.start
	for _, segment := range s.Segments {
		extents = append(extents, disk.Extent{High: segment.Heights.High, Bytes: segment.Bytes, Written: segment.Written})
	}
	s.mu.Unlock()
	slices.SortFunc(extents, func(a, b disk.Extent) int { return cmp.Compare(b.High, a.High) })
	var newer int64
	for _, e := range extents {
		if retainBytes > 0 && newer >= retainBytes || int64(e.Written) < since.Unix() {
			return min(e.High+1, start)
		}
		newer += int64(e.Bytes)
	}
	return 1
}

// Start returns the height from which the next start would replay. It needs every block from there up, wherever else they are kept.
func (s *Store) Start() ledger.Height {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.start
}

// Bytes returns what counts against retainBytes in [Store.RetainFrom].
func (s *Store) Bytes(packs ...disk.Extent) (bytes int64) {
	for _, e := range packs {
		bytes += int64(e.Bytes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, segment := range s.Segments {
		bytes += int64(segment.Bytes)
	}
	return bytes
}

// Drop frees the segments whose blocks are all below the given height, except
// any that the next start needs or that have a block to be kept. It leaves their evidence.
func (s *Store) Drop(below ledger.Height, kept ...Range) error {
	return s.withFiles(func() error {
		dropped, heights := s.forgetSegments(below, kept)
		if len(dropped) > 0 {
			// The catalog goes first: a block that it lists and that is gone counts as damage.
			if err := s.file(); err != nil {
				return err
			}
		}
		for _, segment := range dropped {
			if s.fill.Segment() == segment.ID {
				s.fill.Close()
			}
			if err := s.pool.Release(segment.ID, segment.Bytes); err != nil {
				return err
			}
		}
		if err := s.pool.MakeUpFor(s.largestSegment()); err != nil {
			return err
		}
		for p := pageOf(heights.Low); p.heights().High <= heights.High; p++ {
			if Ranges(kept).Overlaps(p.heights()) {
				continue
			}
			if err := s.folder.Remove(s.index.file(p)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Store) largestSegment() (bytes uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, segment := range s.Segments {
		bytes = max(bytes, segment.Bytes)
	}
	return bytes
}

// Due returns the blocks that [Store.Drop] would take off the disk.
func (s *Store) Due(below ledger.Height) (heights Ranges) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, segment := range s.Segments {
		if s.passed(segment, below) && segment.Heights.High > 0 {
			heights = heights.With(segment.Heights)
		}
	}
	return heights
}

// passed reports, under the store's lock, whether a segment's blocks are all below a height, and the next start can do without it.
func (s *Store) passed(g segment, below ledger.Height) bool {
	replayed := g.ID.Journal == disk.LiveJournal && g.ID.Number >= s.saved.Cursors[disk.LiveJournal].Segment.Number
	return !replayed && g.Heights.High < min(below, s.start)
}

// forgetSegments returns the segments that it took out of the catalog, and the heights that they span.
func (s *Store) forgetSegments(below ledger.Height, kept Ranges) (dropped map[disk.SegmentID]segment, heights Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	dropped = map[disk.SegmentID]segment{}
	heights.Low = below
	s.Segments = slices.DeleteFunc(s.Segments, func(segment segment) bool {
		if !s.passed(segment, below) || kept.Overlaps(segment.Heights) {
			return false
		}
		dropped[segment.ID] = segment
		if segment.Heights.High > 0 {
			heights = Range{Low: min(heights.Low, segment.Heights.Low), High: max(heights.High, segment.Heights.High)}
		}
		return true
	})
	if len(dropped) > 0 {
		gone := kept.Holes(Range{Low: 1, High: heights.High})
		s.Held = s.Held.Minus(gone)
		s.unreadHeld = s.unreadHeld.Minus(gone)
		s.changed = true
		s.recent.trim(heights.High)
		s.Undecided = slices.DeleteFunc(s.Undecided, func(u undecided) bool {
			_, gone := dropped[u.At.Segment]
			return gone
		})
	}
	return dropped, heights
}

// FreeSpares deletes the files that hold nothing, and only wait to be used.
func (s *Store) FreeSpares() error { return s.withFiles(s.pool.FreeSpares) }
