package archive

import (
	"context"
	"slices"
	"sync"

	"example.com/kestrel/ledger"
)

const (
	// maxHints is 512 GB of segments of 8 MiB, and takes about 8 MB.
	maxHints = 1 << 16
	// A hint is filed under each group of so many heights that its segment reaches into.
	hintHeights = 256
)

// hints is the names of segments that a reader has found sound, so that it need not list the store for them again.
// A listing is a store's dearest request. A name is only a hint: its objects are checked as any others are, and may have gone.
type hints struct {
	mu    sync.Mutex
	names map[ledger.Height][]Name
	count int
}

func (t *hints) find(h ledger.Height) (Name, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range slices.Backward(t.names[h/hintHeights]) {
		if n.Has(h) {
			return n, true
		}
	}
	return Name{}, false
}

func (t *hints) add(n Name) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.names == nil {
		t.names = map[ledger.Height][]Name{}
	}
	for group, names := range t.names { // in no order
		if t.count < maxHints {
			break
		}
		delete(t.names, group)
		t.count -= len(names)
	}
	for group := n.Low / hintHeights; group <= n.High/hintHeights; group++ {
		if !slices.Contains(t.names[group], n) {
			t.names[group] = append(t.names[group], n)
			t.count++
		}
	}
}

func (t *hints) remove(n Name) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for group := n.Low / hintHeights; group <= n.High/hintHeights; group++ {
		if i := slices.Index(t.names[group], n); i >= 0 {
			t.names[group] = slices.Delete(t.names[group], i, i+1)
			t.count--
		}
	}
}

// findByHint is [Reader.Find], but first tries the segment that last had the block.
func (r *Reader) findByHint(ctx context.Context, h ledger.Height, depth Depth) (*Segment, error) {
	return r.search(ctx, depth, func(get segmentGetter) (*Segment, error) {
		if n, ok := r.hints.find(h); ok {
			p, err := get(n)
			if err == nil && !r.givenUp(n) {
				return p, nil
			} else if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			r.hints.remove(n)
		}
		p, err := r.first(ctx, h, get)
		if err == nil && !p.Evidence.Bare() && !p.Name.ofOutlines && !p.Name.ofBodies { // a better segment may come for those
			r.hints.add(p.Name)
		}
		return p, err
	})
}
