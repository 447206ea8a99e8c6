package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/light"
)

// gapsFor is how long a light node goes on what it was told of the log's discards and losses. It asks again after half of that.
const gapsFor = 5 * time.Second

// A gapsWatch knows which entries the log has given up. It asks only while there are lookups, since each question costs a block.
// One acceptor's word is enough: a false one can only have lookups passed on, or let the node give entries that were in the log.
// The zero value is ready.
type gapsWatch struct {
	mu      sync.Mutex
	gaps    *api.GapsResponse // nil until an acceptor has answered
	askedAt time.Time
	asking  chan struct{} // closed at the end of the latest question
	stale   bool          // that question was overdue, so lookups wait for it
}

// mayHave reports whether the log may have given up any of some entries. A node that is cut off goes on what it last heard.
func (w *gapsWatch) mayHave(ctx context.Context, s *host, era uint64, hits []light.Hit) bool {
	if len(hits) == 0 {
		return false
	}
	gaps := w.latest(ctx, s, era)
	return gaps == nil || gaps.Era != era || slices.ContainsFunc(hits, func(hit light.Hit) bool {
		at := uint64(hit.Position)
		return at < gaps.DiscardedBefore || slices.ContainsFunc(gaps.Lost, func(run *api.Positions) bool { return run.GetFrom() <= at && at < run.GetBefore() })
	})
}

func (w *gapsWatch) latest(ctx context.Context, s *host, era uint64) *api.GapsResponse {
	w.mu.Lock()
	defer w.mu.Unlock()
	if age := time.Since(w.askedAt); age > gapsFor/2 {
		w.askedAt, w.asking, w.stale = time.Now(), make(chan struct{}), age > gapsFor || w.gaps == nil || w.gaps.Era != era
		go w.ask(s.ownCall(s.upstream.open), s.upstream, w.asking)
	}
	if asking := w.asking; w.stale {
		w.mu.Unlock()
		select {
		case <-asking:
		case <-time.After(passedLookupHedge):
		case <-ctx.Done():
		}
		w.mu.Lock()
		w.stale = w.stale && (w.asking != asking || ctx.Err() != nil)
	}
	return w.gaps
}

func (w *gapsWatch) ask(ctx context.Context, u *upstream, done chan struct{}) {
	defer close(done)
	ctx, cancel := context.WithTimeout(ctx, gapsFor)
	defer cancel()
	gaps, err := forward(ctx, u, upstreamTimeout, func(ctx context.Context, a *acceptor) (*api.GapsResponse, error) {
		return a.Gaps(ctx, new(api.GapsRequest))
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		w.gaps = gaps
	}
}
