package server

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
)

const (
	// At most so many lookups at once read blocks that have left this disk.
	// All nodes share the stores, so each halves its places when a lookup's reads take farReadTime, and adds one when they take half of that.
	// Otherwise the reads would outlast their callers, and all that the stores gave would be thrown away.
	maxFarLookups = 32
	farReadTime   = time.Second
	// Others wait in order. A lookup is refused at once while the first in line has waited for farQueueTime, and once it has waited for twice that.
	// So each that is let in can still end within the Go client's limit on one attempt.
	farQueueTime = time.Second

	// A lookup says that it is working this often, as long as any far read has ended within workingWithin. A node whose stores hang is silent.
	workingEvery  = 250 * time.Millisecond
	workingWithin = time.Second
)

var (
	errLookupsWait = fmt.Errorf("%w: %s", errBusy, api.LookupsWait)
	errFarLookups  = fmt.Errorf("%w: the archive is slow, and %s", errBusy, api.LookupsWait)
)

// farLookups admits the lookups that need blocks which have left this disk. No other lookup waits for it. The zero value is ready.
type farLookups struct {
	readAt atomic.Pointer[time.Time]

	mu      sync.Mutex
	reading int
	extra   int       // places besides the one that there always is
	line    list.List // of *farWaiter
}

type farWaiter struct {
	since time.Time
	turn  chan struct{} // closed, under the lock, when it is given a place
}

func (q *farLookups) noteRead() { q.readAt.Store(new(time.Now())) }

// enter waits for a place. If the caller has allowed it, it is told until leave that the node is working.
func (q *farLookups) enter(ctx context.Context, mayTell bool) (leave func(), _ error) {
	quiet := func() {}
	if c := callOf(ctx); mayTell {
		quiet = q.tell(c.sayWorking)
	}
	if err := q.await(ctx); err != nil {
		quiet()
		return nil, err
	}
	began := time.Now()
	return func() {
		q.release(time.Since(began))
		quiet()
	}, nil
}

// tell calls say now and then, until the function that it returns has returned.
func (q *farLookups) tell(say func()) (quiet func()) {
	done := make(chan struct{})
	var telling sync.WaitGroup
	telling.Go(func() {
		for ticks := time.Tick(workingEvery); ; {
			select {
			case <-done:
				return
			case <-ticks:
			}
			if at := q.readAt.Load(); at != nil && time.Since(*at) < workingWithin {
				say()
			}
		}
	})
	return func() {
		close(done)
		telling.Wait()
	}
}

func (q *farLookups) await(ctx context.Context) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.reading <= q.extra {
		q.reading++
		return nil
	} else if first := q.line.Front(); first != nil && time.Since(first.Value.(*farWaiter).since) >= farQueueTime {
		return errFarLookups
	}
	w := &farWaiter{time.Now(), make(chan struct{})}
	place := q.line.PushBack(w)
	q.mu.Unlock()
	select {
	case <-w.turn:
	case <-time.After(2 * farQueueTime):
	case <-ctx.Done():
	}
	q.mu.Lock()
	select {
	case <-w.turn:
		return nil
	default:
		q.line.Remove(place)
		return errFarLookups
	}
}

// release frees a place that was held for some time, and hands the free places to the first in line.
func (q *farLookups) release(held time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if held >= farReadTime {
		q.extra /= 2
	} else if held <= farReadTime/2 {
		q.extra = min(q.extra+1, maxFarLookups-1)
	}
	for q.reading--; q.reading <= q.extra && q.line.Len() > 0; q.reading++ {
		close(q.line.Remove(q.line.Front()).(*farWaiter).turn)
	}
}
