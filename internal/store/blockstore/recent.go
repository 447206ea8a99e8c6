package blockstore

import (
	"context"
	"math"
	"sort"

	"example.com/kestrel/ledger"
)

// maxRecentBytes bounds the commits kept in memory for followers and readers near the tip. It is some seconds of the peak's outlines.
const maxRecentBytes = 24 << 20

// recent is the newest commits, in order. It has every one that is not yet durable.
type recent struct {
	spans    []sizedSpan
	bytes    int
	unsynced int // how many of the last spans
}

type sizedSpan struct {
	*ledger.Span
	bytes, whole, weight int
}

func (r *recent) add(span *ledger.Span) {
	sized := sizedSpan{Span: span}
	for _, b := range span.Blocks {
		sized.bytes += ledger.Size(b)
		sized.whole += WholeBytes(b)
		sized.weight += b.Weight()
	}
	r.spans = append(r.spans, sized)
	r.bytes += sized.bytes
	r.unsynced++
}

// synced notes that one more commit is durable.
func (r *recent) synced() {
	r.unsynced--
	r.trim(0)
}

// AwaitSynced returns once the certificate of a committed block is durable.
func (s *Store) AwaitSynced(ctx context.Context, height ledger.Height) error {
	s.mu.Lock()
	r := &s.recent
	durable := r.unsynced == 0 || height < r.spans[len(r.spans)-r.unsynced].Blocks[0].Height
	s.mu.Unlock()
	if durable {
		return nil
	}
	synced := make(chan struct{})
	s.Write(nil, func() { close(synced) })
	select {
	case <-synced:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// trim lets go of durable commits that end at or below dropped, or that are over the bound.
func (r *recent) trim(dropped ledger.Height) {
	for len(r.spans) > r.unsynced && (r.bytes > maxRecentBytes || r.spans[0].Certificate.Tip.Height <= dropped) {
		r.bytes -= r.spans[0].bytes
		r.spans[0], r.spans = sizedSpan{}, r.spans[1:]
	}
}

// Forget lets go of the commits that are in memory only to save reading them. Tests call it to reach the disk.
func (s *Store) Forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent.trim(math.MaxUint64)
}

func (r *recent) read(from ledger.Height, a allowance) *ledger.Span {
	var read *ledger.Span
	first := sort.Search(len(r.spans), func(i int) bool { return r.spans[i].Certificate.Tip.Height >= from })
	for _, s := range r.spans[first:] {
		heights := Range{Low: s.Blocks[0].Height, High: s.Certificate.Tip.Height}
		fits := a.take(Range{Low: from, High: heights.High}.Len(), s.bytes, s.whole, s.weight)
		if !heights.Has(from) || read != nil && !fits {
			break
		}
		if read == nil {
			read = new(ledger.Span)
		}
		read.Blocks = append(read.Blocks, s.Blocks[from-heights.Low:]...)
		read.Certificate = s.Certificate
		from = heights.High + 1
	}
	return read
}

func (r *recent) locate(p ledger.Position) (ledger.Height, bool) {
	i := sort.Search(len(r.spans), func(i int) bool {
		blocks := r.spans[i].Blocks
		return blocks[len(blocks)-1].End() > p
	})
	if i < len(r.spans) {
		for _, b := range r.spans[i].Blocks {
			if b.First <= p && p < b.End() {
				return b.Height, true
			}
		}
	}
	return 0, false
}
