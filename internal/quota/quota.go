// Package quota bounds the memory that unanswered work takes, and shares that memory among those who send the work.
package quota

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A Quota admits in order of asking, and no holder can have or ask for more than half of
// it. So a holder that floods lengthens the others' wait by that half at most.
type Quota struct {
	bytes  int64
	all    *semaphore.Weighted
	shares sync.Map // of *semaphore.Weighted, by holder
}

// New returns a quota of which nothing is taken.
func New(bytes int64) *Quota { return &Quota{bytes: bytes, all: semaphore.NewWeighted(bytes)} }

// A Share is one holder's part of a quota.
type Share struct{ own, all *semaphore.Weighted }

// Share returns the holder's share, which is kept for good. So a holder must be a name that the root key has certified.
func (q *Quota) Share(holder string) Share {
	own, _ := q.shares.LoadOrStore(holder, semaphore.NewWeighted(q.bytes/2))
	return Share{own.(*semaphore.Weighted), q.all}
}

// Take waits until the bytes are free, or until ctx ends.
func (s Share) Take(ctx context.Context, bytes int) error {
	if s.own.Acquire(ctx, int64(bytes)) != nil {
		return context.Cause(ctx)
	}
	if s.all.Acquire(ctx, int64(bytes)) != nil {
		s.own.Release(int64(bytes))
		return context.Cause(ctx)
	}
	return nil
}

// Free gives bytes back.
func (s Share) Free(bytes int) {
	s.all.Release(int64(bytes))
	s.own.Release(int64(bytes))
}
