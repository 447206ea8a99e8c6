package packstore

import (
	"fmt"
	"maps"
	"slices"
)

// Check stops claiming whatever was in segments that have vanished or shrunk. It reads only those,
// and the bodies that the disk would not read before.
func (s *Store) Check() error {
	s.filing.Lock()
	defer s.filing.Unlock()
	s.mu.Lock()
	segments := slices.Clone(s.segments)
	current := s.current
	bytes := make([]uint64, len(segments))
	for i, g := range segments {
		bytes[i] = g.Bytes
	}
	s.mu.Unlock()
	if err := s.failure.Err(); err != nil {
		return err
	}
	for _, g := range segments {
		s.reread(g)
	}
	sizes, err := s.folder.Segments()
	if err != nil {
		return err
	}
	for i, g := range segments {
		if uint64(sizes[g.ID]) >= bytes[i] {
			continue
		} else if g == current[g.ID.Journal] {
			return s.failure.Note(fmt.Errorf("%s was removed or cut short while in use", g.ID.File()))
		}
		if err := s.rescan(g); err != nil {
			return err
		}
	}
	return nil
}

// maxFailedRereads bounds what one Check asks of a segment that is still failing.
const maxFailedRereads = 4

// reread claims again the segment's unread bodies that can now be read, and forgets those that are then found damaged.
func (s *Store) reread(g *segment) {
	s.mu.Lock()
	unread := maps.Clone(g.unread)
	s.mu.Unlock()
	failures := 0
	for id, at := range unread { // in no order, so that a bad sector does not hide the rest for good
		data, err := s.pool.Read(g.ID, int(at.Offset), int(at.Length))
		if err == nil {
			sound := bodyIn(data, g.ID, id) != nil
			err = s.withIndex(g, func(x index) {
				delete(g.unread, id)
				if sound {
					x[id] = at
				}
				s.edited(g)
			})
		}
		if err != nil {
			failures++
		}
		if failures == maxFailedRereads {
			return
		}
	}
}

func (s *Store) rescan(g *segment) error {
	g.loading.Lock()
	defer g.loading.Unlock()
	scanned, err := s.scan(g.ID)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.rebuild(g, scanned)
	}
	return err
}

// A scrubCursor is what is left of one pass over the store.
type scrubCursor struct {
	segments []*segment // the last is being read
	rows     []indexRow // of that one; nil until it is begun
}

// Scrub reads about maxBytes more of the bodies, newest segment first, and stops claiming
// those that are damaged. It returns how much it read, and whether that ended a pass.
func (s *Store) Scrub(maxBytes int) (bytes int, done bool, err error) {
	s.filing.Lock()
	defer s.filing.Unlock()
	c := &s.scrubbed
	if len(c.segments) == 0 {
		s.mu.Lock()
		c.segments = slices.Clone(s.segments)
		s.changed = true // saving the catalog again mends it
		s.mu.Unlock()
		if len(c.segments) == 0 {
			return 0, true, nil
		}
	}
	g := c.segments[len(c.segments)-1]
	if c.rows == nil {
		var copied index
		if err := s.withIndex(g, func(x index) { copied = maps.Clone(x) }); err != nil {
			c.segments = c.segments[:len(c.segments)-1] // until the next pass
			return 0, false, err
		}
		c.rows = copied.rows()
	}
	var reads []read
	for ; len(c.rows) > 0 && bytes < maxBytes; c.rows = c.rows[1:] {
		reads = append(reads, read{c.rows[0], new([]byte)})
		bytes += int(c.rows[0].Length)
	}
	if len(c.rows) == 0 {
		c.segments = c.segments[:len(c.segments)-1]
		c.rows = nil
	}
	return bytes, len(c.segments) == 0, s.readBodies(g, reads)
}
