package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/ledger"
)

// The duplicate lookup goes down the log, and learns each height only from the block before. A segment takes three
// requests, one after another. So the outlines of the segments below such a reader are fetched before it asks for them.

const (
	// segmentsBehind more are fetched whenever fewer than that lie below the reader. All of a node's readers together may have maxBehind.
	segmentsBehind = 32
	maxBehind      = 4 * segmentsBehind
	maxBehindBytes = 1 << 20 // of one object
	// A reader that passes over more segments than this at each step would use too few of them.
	maxStrideSegments = 16
)

type strideKey struct{}

// Descending returns a context for a reader of outlines that is going down the log, and whose last step was of so many blocks.
func Descending(ctx context.Context, stride ledger.Height) context.Context {
	return context.WithValue(ctx, strideKey{}, stride)
}

// readBehind starts on the segments below one that a descending reader has come to. Like readAhead, it goes by names alone.
func (r *Reader) readBehind(ctx context.Context, s *slot, stride ledger.Height) {
	low, blocks, due := r.cache.descend(s, stride)
	if !due {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ReadTimeout)
		defer cancel()
		var names []Name
		_ = r.each(ctx, Evidence, low-min(low, segmentsBehind*blocks), func(n Name) bool { // the reader will meet any failure itself
			if n.Low < low && n.Bytes <= maxBehindBytes && !r.givenUp(n) {
				names = append(names[max(0, len(names)+1-segmentsBehind):], n)
			}
			return n.High+1 < low
		})
		var downloads sync.WaitGroup
		for _, reserved := range r.cache.reserveBehind(names) {
			downloads.Go(func() { r.downloadBehind(ctx, reserved) })
		}
		downloads.Wait()
	}()
}

func (r *Reader) downloadBehind(ctx context.Context, s *slot) {
	defer close(s.ready)
	p, err := r.Get(ctx, s.name, EvidenceOnly)
	if err != nil || p.Evidence.Bare() || p.outlines.Bytes > maxBehindBytes || r.getOutlines(ctx, p, WithOutlines) != nil {
		r.cache.remove(s)
		return
	}
	s.segment = p
}

// descend lets go of the segments that a reader has stepped over on its way to s. It returns the lowest block of the unbroken
// row of slots from s down, their mean length, and whether to list the segments below. If so, reserveBehind must follow.
func (c *cache) descend(s *slot, stride ledger.Height) (low, blocks ledger.Height, due bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slots = slices.DeleteFunc(c.slots, func(other *slot) bool {
		passed := other.behind && other.name.Low > s.name.High && other.name.High < s.name.High+stride
		return !other.used && (passed || time.Since(other.began) > ReadTimeout)
	})
	if s.descended || c.listing >= maxSearches {
		return 0, 0, false
	}
	s.descended = true
	last, row := s, ledger.Height(1)
	for {
		i := slices.IndexFunc(c.slots, func(other *slot) bool { return other.depth >= WithOutlines && other.name.Has(last.name.Low-1) })
		if i < 0 {
			break
		}
		last = c.slots[i]
		row++
	}
	low = last.name.Low
	blocks = (s.name.High-low)/row + 1
	if low <= 1 || row > segmentsBehind || stride > maxStrideSegments*blocks || time.Since(last.listedAt) < relistAfter {
		return 0, 0, false
	}
	last.listedAt = time.Now()
	c.listing++
	return low, blocks, true
}

// relistAfter is how long a listing of the segments below a slot is given before another is begun.
const relistAfter = time.Second

// staleAfter is how long a segment that no reader has used is safe from making room. Its search has then probably ended.
const staleAfter = 3 * time.Second

// reserveBehind returns new slots for the highest of the segments that have none, as far as there is room.
func (c *cache) reserveBehind(names []Name) (reserved []*slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.listing--
	room := maxBehind
	for _, s := range c.slots {
		if s.behind && !s.used {
			room--
		}
	}
	for i := len(c.slots) - 1; i >= 0 && room < len(names); i-- { // the oldest first
		if s := c.slots[i]; s.behind && !s.used && time.Since(s.began) > staleAfter {
			c.slots = slices.Delete(c.slots, i, i+1)
			room++
		}
	}
	for _, n := range slices.Backward(names) {
		if len(reserved) < room && !slices.ContainsFunc(c.slots, func(s *slot) bool { return s.name == n && s.depth >= WithOutlines }) {
			reserved = append(reserved, &slot{name: n, depth: WithOutlines, ready: make(chan struct{}), began: time.Now(), behind: true})
		}
	}
	c.slots = slices.Insert(c.slots, 0, reserved...)
	return reserved
}
