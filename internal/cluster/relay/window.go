package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A window that holds this much is full. It must cover the log for as long as a block takes to go down a tree.
const (
	maxWindowSpans  = 64
	maxWindowBlocks = 1024
	maxWindowBytes  = 96 << 20
)

// A window is the spans that have been named, with a sound certificate, and that the
// core has yet to take. Children are fed from it, so a stripe does not wait for the others.
type window struct {
	mu      sync.Mutex
	spans   []*span
	taken   ledger.Tip
	changed chan struct{} // closed and replaced when there is more, here or in the core
}

// A span is what a parent named, and the blocks that have come. Only they change, under the window's lock.
type span struct {
	ledger.Commit
	snapshot *state.Snapshot
	from     ledger.Key
	bytes    int // by its word
	namedAt  time.Duration
	blocks   []*block // one for each proposal; nil if it is missing
}

func (s *span) first() ledger.Height { return s.Proposals[0].Height }

func (s *span) has(h ledger.Height) bool { return s.first() <= h && h <= s.Certificate.Tip.Height }

func (s *span) lacks() bool { return slices.Contains(s.blocks, nil) }

// put keeps a block that the span has, and returns the span if it was missing.
func (s *span) put(b *block) (*span, error) {
	switch i := b.Height - s.first(); {
	case b.Proposal != s.Proposals[i]:
		return nil, fmt.Errorf("its block %d is not the one that was certified", b.Height)
	case s.blocks[i] != nil:
		return nil, nil
	default:
		s.blocks[i] = b
		return s, nil
	}
}

// change runs f under the lock, and then wakes all who wait.
func (w *window) change(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
	close(w.changed)
	w.changed = make(chan struct{})
}

// await reports whether ready came true before quit or late.
func (w *window) await(quit <-chan struct{}, late <-chan time.Time, ready func() bool) bool {
	for {
		w.mu.Lock()
		changed := w.changed
		w.mu.Unlock()
		if ready() {
			return true
		}
		select {
		case <-changed:
		case <-late:
			return false
		case <-quit:
			return false
		}
	}
}

func (w *window) add(s *span) { w.change(func() { w.spans = append(w.spans, s) }) }

func (w *window) empty() { w.change(func() { w.spans = nil }) }

// from returns the spans from the one that has the height. The caller must hold the lock.
func (w *window) from(h ledger.Height) []*span {
	if i := slices.IndexFunc(w.spans, func(s *span) bool { return s.has(h) }); i >= 0 {
		return w.spans[i:]
	}
	return nil
}

// put keeps a block if it was named and is missing, and then returns its span.
func (w *window) put(b *block) (in *span, err error) {
	w.change(func() {
		if spans := w.from(b.Height); spans != nil {
			in, err = spans[0].put(b)
		}
	})
	return in, err
}

// block returns nil unless it has come.
func (w *window) block(h ledger.Height) *block {
	w.mu.Lock()
	defer w.mu.Unlock()
	if spans := w.from(h); spans != nil {
		return spans[0].blocks[h-spans[0].first()]
	}
	return nil
}

// join returns a copy of what is named from the height on, as one span of about maxBytes at most, or nil.
func (w *window) join(from ledger.Height, maxBytes int) *span {
	w.mu.Lock()
	defer w.mu.Unlock()
	var all *span
	for _, s := range w.from(from) {
		if all == nil {
			all = new(span)
		} else if !s.has(from) || all.bytes+s.bytes > maxBytes {
			break
		}
		skip := from - s.first()
		all.Proposals, all.blocks = append(all.Proposals, s.Proposals[skip:]...), append(all.blocks, s.blocks[skip:]...)
		all.Certificate, all.bytes, from = s.Certificate, all.bytes+s.bytes, s.Certificate.Tip.Height+1
	}
	return all
}

// missing lists the blocks that have yet to come, by stripe.
func (w *window) missing() (missing [stripes][]want) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.spans {
		for i, b := range s.blocks {
			if h := s.Proposals[i].Height; b == nil {
				missing[stripeOf(h)] = append(missing[stripeOf(h)], want{h, max(s.bytes/len(s.blocks), leastBlockBytes)})
			}
		}
	}
	return missing
}

func (w *window) full() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	blocks, bytes := 0, 0
	for _, s := range w.spans {
		blocks, bytes = blocks+len(s.blocks), bytes+s.bytes
	}
	return len(w.spans) >= maxWindowSpans || blocks >= maxWindowBlocks || bytes >= maxWindowBytes
}

// clogged reports whether the window is full, and at least its first half waits only for the core.
func (w *window) clogged() bool {
	if !w.full() {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return !slices.ContainsFunc(w.spans[:(len(w.spans)+1)/2], (*span).lacks)
}

// reached returns the last block that this node has heard named.
func (r *Relay) reached() ledger.Tip {
	w := &r.window
	w.mu.Lock()
	defer w.mu.Unlock()
	tip := w.taken
	if n := len(w.spans); n > 0 {
		tip = w.spans[n-1].Certificate.Tip
	}
	if committed := &r.status.Load().Committed; committed.Height > tip.Height {
		return committed.Tip()
	}
	return tip
}

// whole returns the first span if it has all its blocks.
func (w *window) whole() *span {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.spans) == 0 || w.spans[0].lacks() {
		return nil
	}
	return w.spans[0]
}

// deliver hands the core each span when it is whole, until ctx ends.
func (r *Relay) deliver(ctx context.Context) {
	w := &r.window
	var s *span
	for w.await(ctx.Done(), nil, func() bool { s = w.whole(); return s != nil }) {
		blocks := &paxos.Blocks{Snapshot: s.snapshot, Certificate: s.Certificate}
		for _, b := range s.blocks {
			blocks.Committed = append(blocks.Committed, b.Block)
		}
		taken, err := r.config.Take(ctx, s.from, blocks)
		if ctx.Err() != nil {
			return
		}
		if err == nil && taken.Height < s.Certificate.Tip.Height {
			err = errAstray
		}
		w.mu.Lock()
		if w.taken = taken; err != nil {
			w.spans = nil
		} else if len(w.spans) > 0 && w.spans[0] == s {
			w.spans = slices.Delete(w.spans, 0, 1)
		}
		w.mu.Unlock()
		if err != nil {
			r.arrive(arrival{from: s.from, err: err})
		}
	}
}

var errAstray = errors.New("its blocks do not follow this node's")
