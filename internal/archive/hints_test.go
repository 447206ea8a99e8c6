package archive

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"example.com/kestrel/ledger"
)

type listCounter struct {
	bucket
	listings atomic.Int64
}

func (c *listCounter) list(ctx context.Context, dir, after string, limit int) ([]listed, error) {
	c.listings.Add(1)
	return c.bucket.list(ctx, dir, after, limit)
}

func TestASegmentIsListedOnlyUntilItsNameIsKnownOrIsWrong(t *testing.T) {
	const first, last = 21, 21 + keptOutlines + 2 // more segments than the cache holds
	s := unsyncedSample(t).fill(first - 1)
	for h := ledger.Height(first); h <= last; h++ {
		s.store(s.log, h, h)
	}
	r := s.reader()
	p, err := r.Find(t.Context(), first, WithOutlines)
	check(t, err)
	hinted := s.file(p.Name.path(Evidence))
	s.store(s.log, first, first+1)
	counter := &listCounter{bucket: r.archive.bucket}
	r.archive.bucket = counter
	for range 2 {
		counter.listings.Store(0)
		for h := ledger.Height(first); h <= last; h++ {
			check(t, s.lookUp(r, h))
		}
	}
	if got := counter.listings.Load(); got != 0 {
		t.Errorf("the second lookup took %d listings", got)
	}
	check(t, os.Remove(hinted))
	check(t, s.lookUp(r, first))
}
