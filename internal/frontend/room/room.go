// Package room bounds the memory that unanswered work takes, and shares that memory among those who send the work.
package room

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A Room admits in order of asking, and no holder can have or ask for more than half of
// it. So a holder that floods lengthens the others' wait by that half at most.
type Room struct {
	bytes  int64
	all    *semaphore.Weighted
	shares sync.Map // of *semaphore.Weighted, by holder
}

// New returns an empty room.
func New(bytes int64) *Room { return &Room{bytes: bytes, all: semaphore.NewWeighted(bytes)} }

// A Share is one holder's way into a room.
type Share struct{ own, all *semaphore.Weighted }

// Share returns the holder's share, which is kept for good. So a holder must be a name that the root key has certified.
func (r *Room) Share(holder string) Share {
	own, _ := r.shares.LoadOrStore(holder, semaphore.NewWeighted(r.bytes/2))
	return Share{own.(*semaphore.Weighted), r.all}
}

// Take waits for room, until ctx ends.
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

// Free gives room back.
func (s Share) Free(bytes int) {
	s.all.Release(int64(bytes))
	s.own.Release(int64(bytes))
}
