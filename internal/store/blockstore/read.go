package blockstore

import (
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	firstReadBlocks = 16
	maxReadBlocks   = 1024     // looked up in the index at a time
	maxGapBytes     = 64 << 10 // between two records that one read may cover
)

// Read returns committed blocks from the given height. They end on a certified
// block, and pass maxBytes only to reach one. They must not be changed.
// They are outlines, with whichever bodies rode in them. They are for a node to
// keep, so they end at the last certificate of a round.
func (s *Store) Read(from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, err := s.ReadBy(AsStored, from, maxBytes)
	if err != nil {
		return nil, err
	}
	inRound := slices.IndexFunc(span.Blocks, func(b *ledger.Block) bool { return b.Round != span.Blocks[0].Round })
	if inRound < 0 {
		return span, nil
	}
	return s.read(from, allowance{AsStored, maxBytes, maxSpanWeight, inRound})
}

// ReadBy is Read with a choice of what counts against maxBytes. It goes on from one round to the next.
func (s *Store) ReadBy(m Measure, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	return s.read(from, allowance{m, maxBytes, maxSpanWeight, maxSpanBlocks})
}

// An allowance is how much more a read may take.
type allowance struct {
	measure               Measure
	bytes, weight, blocks int
}

// take reports whether some more blocks fit.
func (a *allowance) take(blocks, stored, whole, weight int) bool {
	a.bytes -= a.measure.pick(stored, whole)
	a.weight -= weight
	a.blocks -= blocks
	return min(a.bytes, a.weight, a.blocks) >= 0
}

func (s *Store) read(from ledger.Height, a allowance) (*ledger.Span, error) {
	for {
		s.mu.Lock()
		span := s.recent.read(from, a)
		held, ok := s.Held.Around(from)
		s.mu.Unlock()
		if span != nil {
			return span, nil
		} else if !ok {
			return nil, ErrMissing
		}
		// Damage becomes a hole, so each turn has less to read than the last.
		if span, err := s.readUp(Range{Low: from, High: held.High}, a); span != nil || err != nil {
			return span, err
		}
	}
}

// ReadBlock returns one committed block, which must not be changed.
func (s *Store) ReadBlock(h ledger.Height) (*ledger.Block, error) {
	s.mu.Lock()
	span := s.recent.read(h, allowance{})
	held := s.Held.Has(h)
	s.mu.Unlock()
	if span != nil {
		return span.Blocks[0], nil
	} else if !held {
		return nil, ErrMissing
	}
	read, err := s.readDown(Range{Low: h, High: h}, 0)
	if err != nil {
		return nil, err
	} else if read.blocks[0] == nil {
		return nil, ErrMissing
	}
	return read.blocks[0], nil
}

// readUp returns nothing if it met damage.
func (s *Store) readUp(heights Range, a allowance) (*ledger.Span, error) {
	places, err := s.placesToCertificate(heights, a)
	if err != nil {
		return nil, err
	}
	read, err := s.readPlaces(heights.Low, places)
	if err != nil || slices.Contains(read.blocks, nil) {
		return nil, err
	}
	certificate, err := s.readCertificate(&read, len(places)-1)
	if certificate == nil {
		return nil, err
	}
	return &ledger.Span{Blocks: read.blocks, Certificate: *certificate}, nil
}

// placesToCertificate returns the places from heights.Low up to a certified
// block, or up to damage in the index if that comes first.
func (s *Store) placesToCertificate(heights Range, a allowance) ([]*place, error) {
	var places []*place
	certified := 0
	// A few large blocks fill a read, so the first look at the index is a short one.
	for n := firstReadBlocks; heights.Len() > 0; n = maxSpanBlocks {
		more, err := s.places(heights.Bottom(n))
		heights.Low += ledger.Height(len(more))
		if err != nil {
			return nil, err
		}
		for _, p := range more {
			if p == nil && certified == 0 {
				return append(places, nil), nil
			}
			if p == nil {
				return places[:certified], nil
			}
			fits := a.take(1, int(p.Block.Length), int(p.Block.Whole), int(p.Block.Weight))
			if !fits && certified > 0 {
				return places[:certified], nil
			}
			places = append(places, p)
			if p.certified() {
				certified = len(places)
			}
		}
	}
	if certified == 0 {
		return nil, ErrMissing
	}
	return places[:certified], nil
}

// A stretch is consecutive committed blocks as read from the disk, nil where damaged.
type stretch struct {
	low    ledger.Height
	places []*place
	blocks []*ledger.Block
}

// readDown reads at least one block from the top of heights, which must be held.
func (s *Store) readDown(heights Range, maxBytes int) (stretch, error) {
	places, err := s.places(heights.Top(maxReadBlocks))
	if err != nil {
		return stretch{}, err
	}
	n := 0
	for ; n < len(places) && (n == 0 || maxBytes > 0); n++ {
		if p := places[len(places)-1-n]; p != nil {
			maxBytes -= int(p.Block.Length)
		}
	}
	return s.readPlaces(heights.Top(n).Low, places[len(places)-n:])
}

// readPlaces makes a hole of each block that it cannot read.
func (s *Store) readPlaces(low ledger.Height, places []*place) (stretch, error) {
	locations := make([]location, len(places))
	for i, p := range places {
		if p != nil {
			locations[i] = p.Block
		}
	}
	blocks, err := s.readBlocks(locations)
	if disk.UnlessUnreadable(err) != nil {
		return stretch{}, err
	}
	var damaged Ranges
	for i, b := range blocks {
		if h := low + ledger.Height(i); b == nil || b.Height != h {
			blocks[i] = nil
			damaged = damaged.With(Range{Low: h, High: h})
		}
	}
	s.suspect(s.heldClaim(), damaged...)
	return stretch{low, places, blocks}, nil
}

// readCertificate makes a hole of a certified block whose certificate it cannot read.
func (s *Store) readCertificate(read *stretch, i int) (*ledger.Certificate, error) {
	h := read.low + ledger.Height(i)
	certificate, err := s.certificateAt(read.places[i].Commit, h)
	if certificate == nil && err == nil && s.readOnly {
		return s.salvageCertificate(h, read.places[i].Block)
	}
	if certificate == nil && disk.UnlessUnreadable(err) == nil {
		s.suspect(s.heldClaim(), Range{Low: h, High: h})
		return nil, nil
	}
	return certificate, err
}

// certificateAt returns nil unless a sound commit of the given height is there.
func (s *Store) certificateAt(at location, h ledger.Height) (*ledger.Certificate, error) {
	bodies, err := s.readBodies([]location{at})
	if disk.UnlessUnreadable(err) != nil {
		return nil, err
	}
	if commit := new(ledger.Commit); ledger.Unmarshal(bodies[0], commit) == nil && commit.Certificate.Tip.Height == h {
		return &commit.Certificate, nil
	}
	return nil, err
}

// lose takes heights out of Held or Proven, so that they are no longer claimed and get repaired.
func (s *Store) lose(set *Ranges, what string, damaged ...Range) {
	for _, r := range damaged {
		s.mu.Lock()
		before := *set
		*set = before.Without(r)
		lost := !slices.Equal(before, *set) // retention may have dropped them in the meantime
		s.changed = s.changed || lost
		s.mu.Unlock()
		if lost {
			s.logger.Warn("damage found on the disk", "what", what, "from", r.Low, "through", r.High)
		}
	}
}

// places returns nil for each that is damaged or cannot be read.
func (s *Store) places(heights Range) ([]*place, error) {
	places, err := lookUp(s, s.index, s.unfiled.places, heights)
	if err == nil && s.readOnly {
		err = s.salvagePlaces(heights.Low, places)
	}
	return places, disk.UnlessUnreadable(err)
}

// lookUp reads a table, with the values that are still to be filed in it.
func lookUp[T any, P ledger.CoderOf[T]](s *Store, t table[T, P], unfiled map[ledger.Height]*T, heights Range) ([]*T, error) {
	// In this order, a value that is filed meanwhile is seen in one place or the other.
	newer := make([]*T, heights.Len())
	s.mu.Lock()
	for i := range newer {
		newer[i] = unfiled[heights.Low+ledger.Height(i)]
	}
	s.mu.Unlock()
	values, err := t.read(heights)
	for i := range values {
		if newer[i] != nil {
			values[i] = newer[i]
		}
	}
	return values, err
}

func (s *Store) readBlocks(locations []location) ([]*ledger.Block, error) {
	bodies, err := s.readBodies(locations)
	blocks := make([]*ledger.Block, len(bodies))
	for i, body := range bodies {
		blocks[i] = decodeBlock(body)
	}
	return blocks, err
}

// readBodies returns the body of each record, nil where it is damaged. It reads
// past the page cache, so that old data evicts nothing and a scrub sees the disk itself.
// The bodies may come with a [disk.UnreadableError].
func (s *Store) readBodies(locations []location) (_ [][]byte, unreadable error) {
	bodies := make([][]byte, 0, len(locations))
	for len(locations) > 0 {
		first := locations[0]
		n := 1
		for n < len(locations) && locations[n].Segment == first.Segment && locations[n].Offset-locations[n-1].end() <= maxGapBytes {
			n++
		}
		data, err := s.pool.Read(first.Segment, int(first.Offset), int(locations[n-1].end()-first.Offset))
		if disk.Unreadable(err) {
			unreadable = err
		} else if err != nil {
			return nil, err
		}
		for _, at := range locations[:n] {
			r, ok := disk.ParseRecord(data[min(int(at.Offset-first.Offset), len(data)):], at.Segment.Salt)
			if !ok {
				r.Body = nil
			}
			bodies = append(bodies, r.Body)
		}
		locations = locations[n:]
	}
	return bodies, unreadable
}
