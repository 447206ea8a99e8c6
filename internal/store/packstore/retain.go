package packstore

import (
	"errors"
	"math"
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
//
// It returns about how many bytes the other bodies take, of those that have not lately been put.
func (s *Store) Listed(b *ledger.Block) (lackingBytes int) {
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
	s.listings.noteBlock(b.Height)
	for i, id := range ids {
		if g, _ := s.findInMemory(id, b.Packs[i].Last); g != nil {
			at := g.index[id]
			at.Keep, at.unlisted = b.Height, false
			g.index[id] = at
			g.High = max(g.High, b.Height)
			g.lowered = true
		} else if s.pending[id] == nil {
			lackingBytes += int(b.Packs[i].Bytes) //nolint:gosec // at most MaxPackBytes
		}
		s.listings.add(id, b.Height)
	}
	return lackingBytes
}

// listings remembers, for a while, the heights that listed packs. That includes those that are here, since a pack can be dropped and put again.
// A pack whose height is forgotten is merely kept until its last height.
type listings struct {
	newer, older map[ledger.Hash]ledger.Height
	olderThrough ledger.Height // older has no higher listing
	complete     disk.Range    // every one of these blocks has been seen, and none of their listings forgotten
}

const maxListings = 1 << 15 // in each of the two maps

func (l *listings) noteBlock(height ledger.Height) {
	if l.complete.High == 0 || height > l.complete.High+1 {
		l.complete.Low = height
	}
	l.complete.High = max(l.complete.High, height)
}

// ruleOut reports whether no block can have listed a pack.
func (l *listings) ruleOut(id ledger.Hash, last ledger.Height) bool {
	heights := listable(disk.Range{Low: last, High: last})
	return l.complete.Has(heights.Low) && l.complete.Has(heights.High) && l.of(id) == 0
}

func (l *listings) add(id ledger.Hash, height ledger.Height) {
	if l.newer == nil || len(l.newer) >= maxListings {
		if len(l.older) > 0 {
			l.complete.Low = max(l.complete.Low, l.olderThrough+1)
		}
		l.older, l.olderThrough = l.newer, l.complete.High
		l.newer = map[ledger.Hash]ledger.Height{}
	}
	l.newer[id] = height
}

// of returns the height that listed a pack, or 0 if none is remembered.
func (l *listings) of(id ledger.Hash) ledger.Height { return max(l.newer[id], l.older[id]) }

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

// Damaged returns the committed blocks that may have lost a body to damage since the store was opened. Those that are mended are in Whole again.
func (s *Store) Damaged() disk.Ranges {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.damaged
}

func (s *Store) noteDamage(heights disk.Range) {
	s.doubt(heights)
	s.damaged = s.damaged.With(heights.Overlap(disk.Range{Low: 1, High: s.top}))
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
	return s.drop(below, nil, func(*segment) bool { return true })
}

// DropDue is Drop, for only the segments that [Store.Due] has told of, and that have no body of a block to be kept.
func (s *Store) DropDue(below ledger.Height, kept ...disk.Range) error {
	return s.drop(below, kept, func(g *segment) bool { return g.due && !slices.ContainsFunc(kept, g.heights.Overlaps) })
}

func (s *Store) drop(below ledger.Height, kept disk.Ranges, may func(*segment) bool) error {
	return s.withFiles(func() error {
		var largest uint64
		dropped := s.forgetSegments(func(g *segment) bool {
			if s.passed(g, below) && may(g) {
				for _, run := range kept.Holes(disk.Range{Low: 1, High: g.Keep}) {
					s.doubt(run)
				}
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

// passed reports, under the store's lock, whether a segment is finished and has no pack to be kept from a height up.
func (s *Store) passed(g *segment, below ledger.Height) bool {
	g.settle()
	return g.Keep < below && g != s.current[g.ID.Journal]
}

// MarkDue works out which blocks have bodies in the segments that Drop would free. The outlines cannot tell, since they may be lost.
func (s *Store) MarkDue(below ledger.Height) {
	s.mu.Lock()
	fresh := slices.DeleteFunc(slices.Clone(s.segments), func(g *segment) bool { return g.due || !s.passed(g, below) })
	s.mu.Unlock()
	for _, g := range fresh {
		listing := disk.Ranges{{Low: 1, High: math.MaxInt64}} // without the index, only the buckets are known
		_ = s.withIndex(g, func(index) { listing = s.listingHeights(g) })
		s.mu.Lock()
		for _, b := range g.Buckets {
			for _, run := range listing {
				run.High = min(run.High, g.Keep)
				g.heights = g.heights.With(listable(b.heights()).Overlap(run))
			}
		}
		g.due = true
		s.mu.Unlock()
	}
}

// listingHeights returns heights outside which no block lists a pack of a segment whose index is in memory.
// A leader's segment can have a few packs that lie hours apart. So there is a run for each bucket's worth of heights, and not one for all.
func (s *Store) listingHeights(g *segment) (heights disk.Ranges) {
	runs := map[bucket]disk.Range{}
	for _, x := range []index{g.index, g.unread} {
		for id, at := range x {
			run := s.mayList(g, id, at)
			if other, ok := runs[bucketOf(run.High)]; ok && run.Len() > 0 {
				runs[bucketOf(run.High)] = disk.Range{Low: min(run.Low, other.Low), High: max(run.High, other.High)}
			} else if run.Len() > 0 {
				runs[bucketOf(run.High)] = run
			}
		}
	}
	for _, run := range runs {
		heights = heights.With(run)
	}
	return heights
}

// mayList returns the blocks that may list one of a segment's packs.
// A pack that expired unlisted has none, or the node would read back the thousands of blocks that could have listed it.
func (s *Store) mayList(g *segment, id ledger.Hash, at place) disk.Range {
	keep := disk.Range{Low: at.Keep, High: at.Keep}
	switch {
	case s.listings.of(id) == at.Keep:
		return keep
	case (at.unlisted || slices.Contains(g.unlisted, id)) && s.listings.ruleOut(id, at.Keep):
		return disk.Range{Low: 1}
	case slices.Contains(g.Buckets, bucketOf(at.Keep)): // it may be the pack's last height, and not that of its block
		return listable(keep)
	}
	return keep
}

// Due returns the blocks that may have a body in the segments that MarkDue has marked.
func (s *Store) Due() (heights disk.Ranges) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.segments {
		for _, run := range g.heights {
			heights = heights.With(run)
		}
	}
	return heights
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

// FreeSpares deletes the files that hold nothing, and only wait to be used.
func (s *Store) FreeSpares() error { return s.withFiles(s.pool.FreeSpares) }
