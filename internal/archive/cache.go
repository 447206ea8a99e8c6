package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// Readers take a segment in small steps, so the last few that were used stay in memory.
	keptWhole    = 4
	keptOutlines = 16

	// A segment takes three requests and its transfer, which is about a quarter of a second from a remote store.
	// segmentsAhead of 8 MiB then make twice the peak. All of a node's readers together may have maxAhead.
	segmentsAhead = 8
	maxAhead      = 2 * segmentsAhead
)

// A slot is a segment that is in memory, or on its way.
type slot struct {
	name    Name
	depth   Depth
	ready   chan struct{}
	segment *Segment // once ready; nil if it could not be had

	// The cache's lock guards the rest.
	began time.Time
	used  bool
	run   *run // nil until a reader goes through the segment

	behind    bool      // it was fetched for a descending reader: see behind.go
	descended bool      // such a reader has come to it
	listedAt  time.Time // when the segments below it were last listed
}

// A run is segments that have been read one after another.
type run struct {
	segments int
	high     ledger.Height                 // of the last
	ahead    [WithBodies + 1]ledger.Height // of the last that was read ahead, at each depth
}

// A cache holds slots, the one that was used last at the end.
type cache struct {
	mu    sync.Mutex
	slots []*slot
	runs  []*run // the latest, in the same order; they outlast their slots, which another reader's burst may push out

	listing int // how many listings for descending readers are under way
}

// find returns a slot that claims a height at some depth or more, or nil.
func (c *cache) find(h ledger.Height, depth Depth) *slot {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range slices.Backward(c.slots) {
		if s.name.Has(h) && s.depth >= depth {
			return s
		}
	}
	return nil
}

func (c *cache) remove(s *slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slots = slices.DeleteFunc(c.slots, func(other *slot) bool { return other == s })
}

// keep adds a segment that a reader has fetched for itself.
func (c *cache) keep(p *Segment, depth Depth) *slot {
	s := &slot{name: p.Name, depth: depth, ready: make(chan struct{}), segment: p}
	close(s.ready)
	c.use(s)
	return s
}

// use moves a slot to the end, and lets go of the used slots that are too many.
func (c *cache) use(s *slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s.used = true
	room := keptOutlines
	if s.depth == WithBodies {
		room = keptWhole
	}
	c.slots = append(slices.DeleteFunc(c.slots, func(other *slot) bool { return other == s }), s)
	for i := len(c.slots) - 1; i >= 0; i-- {
		if other := c.slots[i]; !other.used || other.depth != s.depth {
			continue
		}
		room--
		if room < 0 {
			c.slots = slices.Delete(c.slots, i, i+1)
		}
	}
}

// enter notes that a reader is going through a segment, and returns how many to read ahead. That grows with the segments
// that it has read in a row, so a short read costs the store little more than it takes.
func (c *cache) enter(s *slot) (ahead int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.run != nil {
		return 0
	}
	s.run = new(run)
	for _, r := range c.runs {
		if r.high < s.name.High && r.high+1 >= s.name.Low && r.segments > s.run.segments {
			s.run = r
		}
	}
	s.run.segments++
	s.run.high = s.name.High
	c.runs = append(slices.DeleteFunc(c.runs, func(r *run) bool { return r == s.run }), s.run)
	c.runs = slices.Delete(c.runs, 0, max(0, len(c.runs)-maxAhead))
	return min(2*s.run.segments, segmentsAhead)
}

// reserve returns a new slot for a segment to be read ahead, or nil if it has one, the run has passed it, or there is no room.
// No segment is pushed out before it has had its time, so that more readers never make more downloads.
func (c *cache) reserve(after *slot, n Name, depth Depth) *slot {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slots = slices.DeleteFunc(c.slots, func(s *slot) bool { return !s.used && time.Since(s.began) > ReadTimeout })
	waiting := 0
	for _, s := range c.slots {
		if s.name == n && s.depth >= depth {
			return nil
		} else if !s.used && !s.behind {
			waiting++
		}
	}
	if waiting >= maxAhead || n.High <= max(after.run.high, after.run.ahead[depth]) {
		return nil
	}
	after.run.ahead[depth] = n.High
	s := &slot{name: n, depth: depth, ready: make(chan struct{}), began: time.Now()}
	c.slots = slices.Insert(c.slots, 0, s)
	return s
}

// At is Find, but may answer from memory. The segment must not be changed.
func (r *Reader) At(ctx context.Context, h ledger.Height, depth Depth) (*Segment, error) {
	s, err := r.slotAt(ctx, h, depth)
	if err != nil {
		return nil, err
	}
	return s.segment, nil
}

func (r *Reader) slotAt(ctx context.Context, h ledger.Height, depth Depth) (*slot, error) {
	if s := r.cache.find(h, depth); s != nil {
		select {
		case <-s.ready:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if s.segment != nil && r.accept(ctx, s.segment) == nil {
			r.cache.use(s)
			return s, nil
		}
		r.cache.remove(s)
	}
	p, err := r.findByHint(ctx, h, depth)
	if err != nil {
		return nil, err
	}
	return r.cache.keep(p, depth), nil
}

// readAhead starts on the segments after one that a reader is going through. It goes by names alone, so
// false objects can make it useless. The reader then finds each segment for itself.
func (r *Reader) readAhead(ctx context.Context, s *slot, depth Depth, needed Choice) {
	ahead := r.cache.enter(s)
	if ahead == 0 {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ReadTimeout)
		defer cancel()
		var downloads sync.WaitGroup
		defer downloads.Wait()
		next := s.name.High + 1
		_ = r.each(ctx, Evidence, next, func(n Name) bool { // the reader will meet any failure itself
			if !n.Has(next) || r.givenUp(n) {
				return n.High < next+maxSegmentBlocks
			}
			if reserved := r.cache.reserve(s, n, depth); reserved != nil {
				downloads.Go(func() { r.download(ctx, reserved, needed) })
			}
			next = n.High + 1
			ahead--
			return ahead > 0
		})
	}()
}

// download fills a slot. It takes no bodies from a segment that is past the end of the read.
func (r *Reader) download(ctx context.Context, s *slot, needed Choice) {
	defer close(s.ready)
	p, err := r.Get(ctx, s.name, WithOutlines)
	wanted := err == nil && !p.Evidence.Bare() && (s.depth < WithBodies || p.hasNeeded(needed))
	if !wanted || s.depth == WithBodies && r.archive.getBodies(ctx, p) != nil {
		r.cache.remove(s)
		return
	}
	s.segment = p
}
