package gateway

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxHeldBytes bounds the unanswered entries. An acceptor's pool has room
	// for this much from ten gateways at once.
	maxHeldBytes = 24 << 20
	// maxOriginBytes is one hospital's share of that, however many streams it opens.
	maxOriginBytes = maxHeldBytes / 2
	// entryOverheadBytes stands for an entry's bookkeeping, here and in a batch.
	entryOverheadBytes = 256
	// maxRoomWait is how long a single append waits for room. A stream waits for as long
	// as it takes: it holds back its own sender, and refusals would only bring resends.
	maxRoomWait = time.Second
)

// cost is the room that an entry takes.
func cost(entry []byte) int { return len(entry) + entryOverheadBytes }

// A room is where unanswered entries wait. It admits in order of asking, and no
// hospital can hold or ask for more than its share. So one that floods lengthens
// the others' wait by that share at most.
type room struct {
	all    *semaphore.Weighted
	shares *sync.Map // of *semaphore.Weighted, by origin; only the root key makes those
}

func newRoom() room { return room{semaphore.NewWeighted(maxHeldBytes), new(sync.Map)} }

// A share is one origin's way into the room.
type share struct{ own, all *semaphore.Weighted }

func (r room) share(origin string) share {
	own, _ := r.shares.LoadOrStore(origin, semaphore.NewWeighted(maxOriginBytes))
	return share{own.(*semaphore.Weighted), r.all}
}

func (s share) take(ctx context.Context, bytes int) error {
	if err := s.own.Acquire(ctx, int64(bytes)); err != nil {
		return err
	}
	if err := s.all.Acquire(ctx, int64(bytes)); err != nil {
		s.own.Release(int64(bytes))
		return err
	}
	return nil
}

func (s share) free(bytes int) {
	s.all.Release(int64(bytes))
	s.own.Release(int64(bytes))
}
