package packstore

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Listed says that a committed block lists its packs, so that they need not be kept until
// their last heights. It may come before or after their Put. It never blocks.
//
// It also puts the bodies that ride in b. Those are small, and from here they can be given to a
// peer whose copy of the block lacks them.
func (s *Store) Listed(b *ledger.Block) {
	ids := make([]ledger.Hash, len(b.Packs))
	for i := range b.Packs {
		ids[i] = b.Packs[i].ID()
		if b.Packs[i].Body != nil {
			s.Put(&b.Packs[i].Pack, nil)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.top = max(s.top, b.Height)
	for i, id := range ids {
		if g, _ := s.findInMemory(id, b.Packs[i].Last); g != nil {
			at := g.index[id]
			at.Keep = b.Height
			g.index[id] = at
			g.High = max(g.High, b.Height)
			g.lowered = true
		} else {
			s.listings.add(id, b.Height)
		}
	}
}

// listings remembers, for a while, the heights that listed packs which are not here yet.
// A pack whose height is forgotten is merely kept until its last height.
type listings struct{ newer, older map[ledger.Hash]ledger.Height }

const maxListings = 1 << 15 // in each of the two maps

func (l *listings) add(id ledger.Hash, height ledger.Height) {
	if l.newer == nil || len(l.newer) >= maxListings {
		l.older = l.newer
		l.newer = map[ledger.Hash]ledger.Height{}
	}
	l.newer[id] = height
}

func (l *listings) take(id ledger.Hash) (ledger.Height, bool) {
	height := max(l.newer[id], l.older[id])
	delete(l.newer, id)
	delete(l.older, id)
	return height, height > 0
}

// MarkWhole reports whether each body of a committed block either is synced here or rides in
// b, which must be the copy that the block store has. If so, Whole counts the block from now on.
func (s *Store) MarkWhole(b *ledger.Block) bool {
	for {
		s.mu.Lock()
		losses := s.losses
		s.mu.Unlock()
		for i := range b.Packs {
			if l := &b.Packs[i]; l.Body == nil && !s.Has(&l.PackHeader) {
				return false
			}
		}
		s.mu.Lock()
		unchanged := s.losses == losses
		if unchanged {
			s.whole = s.whole.With(disk.Range{Low: b.Height, High: b.Height})
			s.changed = true
		}
		s.mu.Unlock()
		if unchanged {
			return true
		}
	}
}

// Whole returns the heights that have been marked whole, less any that damage or a drop may
// have touched since. A crash may lose the last marks. It says nothing of the blocks' outlines.
func (s *Store) Whole() disk.Ranges {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.whole
}

// Doubt takes heights out of Whole until they are marked again. It is for blocks that the
// block store has lost, since their next copies may not carry the same bodies.
func (s *Store) Doubt(heights disk.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.doubt(heights)
}

func (s *Store) doubt(heights disk.Range) {
	rest := s.whole.Without(heights)
	s.changed = s.changed || !slices.Equal(rest, s.whole)
	s.whole = rest
	s.losses++
}

// Extents describes the segments, for retention.
func (s *Store) Extents() []disk.Extent {
	s.mu.Lock()
	defer s.mu.Unlock()
	extents := make([]disk.Extent, len(s.segments))
	for i, g := range s.segments {
		extents[i] = g.Extent
	}
	return extents
}

// Drop frees each segment, other than those being written, of which every pack was
// listed below the given height or has its last height below it.
func (s *Store) Drop(below ledger.Height) error {
	return s.withFiles(func() error {
		var largest uint64
		dropped := s.forgetSegments(func(g *segment) bool {
			g.settle()
			if g.Keep < below && g != s.current[g.ID.Journal] {
				s.doubt(disk.Range{Low: 1, High: g.Keep})
				return true
			}
			largest = max(largest, g.Bytes)
			return false
		})
		if len(dropped) > 0 {
			// The catalog goes first: a start takes a segment that is listed and gone for damage.
			if err := s.saveCatalog(); err != nil {
				return err
			}
		}
		for _, g := range dropped {
			if err := errors.Join(s.folder.Remove(indexName(g.ID)), s.pool.Release(g.ID, g.Bytes)); err != nil {
				return err
			}
		}
		return s.pool.MakeUpFor(largest)
	})
}

// forgetSegments takes out of the catalog the segments that drop picks, under the store's lock.
func (s *Store) forgetSegments(drop func(*segment) bool) (dropped []*segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = slices.DeleteFunc(s.segments, func(g *segment) bool {
		g.dropped = drop(g)
		if g.dropped {
			dropped = append(dropped, g)
		}
		return g.dropped
	})
	for _, g := range dropped {
		for _, b := range g.Buckets {
			s.buckets[b] = slices.DeleteFunc(s.buckets[b], func(g *segment) bool { return g.dropped })
			if len(s.buckets[b]) == 0 {
				delete(s.buckets, b)
			}
		}
	}
	if len(dropped) > 0 {
		s.evict(time.Time{})
		s.changed = true
	}
	return dropped
}
