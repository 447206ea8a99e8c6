package holder

import (
	"context"
	"sync"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A duplicate lookup may take many calls. The holder keeps its place between them, and not the caller: a caller
// could not check a place that it was told, and one that gives up and tries again would start from the top each time.

const (
	maxWaypoints = 1 << 13 // one for each entry of the calls that a packer has open at once
	maxSlowReads = 8
)

// A waypoint says that a writer's entries before a sequence number are at or below a height.
// It comes from a committed block, so it is true whoever asked.
type waypoint struct {
	writer state.Writer
	before uint64 // 0 if the height is only the caller's word
	height ledger.Height
	blocks int           // that were read to get here
	stride ledger.Height // of the last step
}

// waypoints is what is kept for one hospital's calls, so that no other's can crowd it out.
type waypoints struct {
	mu     sync.Mutex
	places []waypoint // oldest first
	reads  map[readKey]*slowRead
}

type readKey struct {
	height ledger.Height
	packs  string // whose bodies are needed
}

type slowRead struct {
	done chan struct{}
	end  context.CancelFunc
	span *ledger.Span
	err  error
}

func (h *Holder) waypointsOf(hospital string) *waypoints {
	kept, _ := h.waypoints.LoadOrStore(hospital, &waypoints{reads: map[readKey]*slowRead{}})
	return kept.(*waypoints)
}

// add keeps the places that a call has reached.
func (k *waypoints) add(reached []waypoint) {
	k.mu.Lock()
	defer k.mu.Unlock()
	added := map[waypoint]bool{}
	for _, b := range reached {
		if b.before > 0 && !added[b] {
			added[b] = true
			k.places = append(k.places, b)
		}
	}
	k.places = k.places[max(0, len(k.places)-maxWaypoints):]
}

// resume moves each entry's start to the lowest place that is known not to be past the entry.
func (k *waypoints) resume(asked []*api.Resent, starts []waypoint) {
	byWriter := map[state.Writer][]int{}
	for i, start := range starts {
		byWriter[start.writer] = append(byWriter[start.writer], i)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, b := range k.places {
		for _, i := range byWriter[b.writer] {
			if asked[i].GetSequence() < b.before && b.height < starts[i].height {
				starts[i] = b
			}
		}
	}
}

// read returns what fetch does. If ctx ends first, fetch goes on, and a later call gets its result.
// So a read that takes longer than a call still ends.
func (k *waypoints) read(ctx context.Context, key readKey, fetch func(context.Context) (*ledger.Span, error)) (*ledger.Span, error) {
	r := k.start(ctx, key, fetch)
	if r == nil {
		return fetch(ctx)
	}
	select {
	case <-r.done:
		k.forget(key, r)
		return r.span, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// start returns the read with the given key, which it begins if need be. It returns nil if too many are running.
func (k *waypoints) start(ctx context.Context, key readKey, fetch func(context.Context) (*ledger.Span, error)) *slowRead {
	k.mu.Lock()
	defer k.mu.Unlock()
	if r := k.reads[key]; r != nil || len(k.reads) >= maxSlowReads {
		return r
	}
	ctx, end := context.WithTimeout(context.WithoutCancel(ctx), archive.ReadTimeout)
	r := &slowRead{done: make(chan struct{}), end: end}
	k.reads[key] = r
	go func() {
		r.span, r.err = fetch(ctx)
		close(r.done)
		context.AfterFunc(ctx, func() { k.forget(key, r) })
	}()
	return r
}

func (k *waypoints) forget(key readKey, r *slowRead) {
	r.end()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.reads[key] == r {
		delete(k.reads, key)
	}
}
