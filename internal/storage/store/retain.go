package store

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// RetainFrom returns the lowest height that the node must keep in order to have the
// newest retainBytes, or else all that it wrote since the given time, and to start
// from its snapshot. A zero limit is no limit.
func (s *Store) RetainFrom(retainBytes int64, since time.Time) ledger.Height {
	s.mu.Lock()
	segments, start := slices.Clone(s.Segments), s.start
	s.mu.Unlock()
	slices.SortFunc(segments, func(a, b segment) int { return cmp.Compare(b.Heights.High, a.Heights.High) })
	var newer int64
	for _, segment := range segments {
		if retainBytes > 0 && newer >= retainBytes || int64(segment.Written) < since.Unix() {
			return min(segment.Heights.High+1, start)
		}
		newer += int64(segment.Bytes)
	}
	return 1
}

// Drop frees the segments whose blocks are all below the given height, except
// any that the next start needs. It leaves their evidence.
func (s *Store) Drop(below ledger.Height) error {
	return s.withFiles(func() error {
		dropped, heights := s.forgetSegments(below)
		for _, segment := range dropped {
			if err := s.release(segment); err != nil {
				return err
			}
		}
		if err := s.makeUpForOverrun(); err != nil {
			return err
		}
		for p := pageOf(heights.Low); p.heights().High <= heights.High; p++ {
			if err := s.folder.remove(s.index.file(p)); err != nil {
				return err
			}
		}
		return nil
	})
}

// release keeps a dropped segment's file for reuse, or deletes it. One that ran
// well over its size is deleted, for a reused file never shrinks.
func (s *Store) release(dropped segment) error {
	if s.fill.file != nil && s.fill.file.id == dropped.ID {
		s.fill.close()
	}
	if int(dropped.Bytes) <= s.segmentBytes+s.segmentBytes/8 {
		select {
		case s.free <- dropped.ID:
			return nil
		default:
		}
	}
	return s.folder.remove(dropped.ID.file())
}

// makeUpForOverrun deletes the files that are kept for reuse while some segment takes their room.
func (s *Store) makeUpForOverrun() error {
	s.mu.Lock()
	overran := slices.ContainsFunc(s.Segments, func(held segment) bool { return int(held.Bytes) > maxFreeSegments*s.segmentBytes })
	s.mu.Unlock()
	for overran {
		select {
		case id := <-s.free:
			if err := s.folder.remove(id.file()); err != nil {
				return err
			}
		default:
			return nil
		}
	}
	return nil
}

// forgetSegments returns the segments that it took out of the catalog, and the heights that they span.
func (s *Store) forgetSegments(below ledger.Height) (dropped map[segmentID]segment, heights Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	dropped, heights.Low = map[segmentID]segment{}, below
	s.Segments = slices.DeleteFunc(s.Segments, func(segment segment) bool {
		replayed := segment.ID.Journal == liveJournal && segment.ID.Number >= s.saved.Cursors[liveJournal].Segment.Number
		if replayed || segment.Heights.High >= min(below, s.start) {
			return false
		}
		dropped[segment.ID] = segment
		if segment.Heights.High > 0 {
			heights = Range{min(heights.Low, segment.Heights.Low), max(heights.High, segment.Heights.High)}
		}
		return true
	})
	if len(dropped) > 0 {
		s.Held, s.changed = s.Held.without(Range{1, heights.High}), true
		s.recent.trim(heights.High)
		s.Undecided = slices.DeleteFunc(s.Undecided, func(u undecided) bool {
			_, gone := dropped[u.At.Segment]
			return gone
		})
	}
	return dropped, heights
}
