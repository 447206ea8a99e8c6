package history

import (
	"context"
	"sync"
	"time"
)

// archiveStart is how long the archive is asked alone for what peers need not keep. A client gives a node five seconds for a call.
const archiveStart = 2 * time.Second

// A source is a way to get something.
type source[T any] = func(context.Context) (T, error)

// peersOrArchive returns the first answer of either, so that neither a dead peer nor a hung archive holds up what the other has.
// The peers get a start of hedgeTime, unless the archive gave the last answer. If both fail, the error is the archive's.
func peersOrArchive[T any](ctx context.Context, h *History, fromPeers, fromArchive source[T]) (T, error) {
	if h.archive == nil {
		return fromPeers(ctx)
	}
	start := hedgeTime
	if h.archiveWon.Load() {
		start = 0
	}
	peers, archived := either(ctx, fromPeers, fromArchive, start)
	if peers.err == nil {
		h.archiveWon.Store(false)
		return peers.value, nil
	} else if archived.err == nil {
		h.archiveWon.Store(true)
	}
	return archived.value, archived.err
}

// archiveOrPeers is peersOrArchive, but the archive gets the start, unless the peers have outrun it since it last answered.
func archiveOrPeers[T any](ctx context.Context, h *History, fromArchive, fromPeers source[T]) (T, error) {
	start := archiveStart
	if h.archiveOutrun.Load() {
		start = hedgeTime
	}
	archived, peers := either(ctx, fromArchive, fromPeers, start)
	h.archiveOutrun.Store(archived.err != nil)
	if peers.err == nil {
		return peers.value, nil
	}
	return archived.value, archived.err
}

type result[T any] struct {
	value T
	err   error
}

// either asks one source, and another too once that has failed or has had its start. It returns when one has answered, or both have failed.
func either[T any](ctx context.Context, first, second source[T], start time.Duration) (ofFirst, ofSecond result[T]) {
	var sources sync.WaitGroup
	defer sources.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	begin := func(get source[T]) <-chan result[T] {
		done := make(chan result[T], 1)
		sources.Go(func() {
			value, err := get(ctx)
			done <- result[T]{value, err}
		})
		return done
	}
	hedge := time.NewTimer(start)
	defer hedge.Stop()
	ofFirst.err, ofSecond.err = context.Canceled, context.Canceled
	var later <-chan result[T]
	for earlier, due := begin(first), hedge.C; (earlier != nil || due != nil || later != nil) && ofFirst.err != nil && ofSecond.err != nil; {
		select {
		case <-due:
			due, later = nil, begin(second)
		case ofFirst = <-earlier:
			earlier = nil
			if due != nil && ofFirst.err != nil {
				due, later = nil, begin(second)
			}
		case ofSecond = <-later:
			later = nil
		}
	}
	return ofFirst, ofSecond
}
