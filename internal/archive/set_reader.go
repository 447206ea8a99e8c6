package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const (
	// storeStart is how long one store is asked alone. A client gives a node five seconds for a call.
	storeStart = time.Second
	// awayPatience is all the time that a store gets while it is away and another is not.
	awayPatience = time.Second
)

// A SetReader is a [Reader] that takes each answer from whichever store gives it. It is safe for concurrent use.
//
// Invariant: [Lacks] is true of an error only if it is true of every store that the log says has the block.
// So a store that is away, or that this node has no address for, never makes an entry pass for gone.
type SetReader struct {
	set     *Set
	readers map[string]*Reader
	last    atomic.Pointer[string] // the store that gave the last answer. Its reader has the segments in memory
}

// NewReader returns a reader of all the stores. accept is as [Reader.Accept].
func (s *Set) NewReader(lineage *ledger.Lineage, accept func(context.Context, *Segment) error) *SetReader {
	r := &SetReader{set: s, readers: map[string]*Reader{}}
	for name, a := range s.stores {
		r.readers[name] = NewReader(a, lineage)
		r.readers[name].Accept = accept
	}
	r.last.Store(&s.names[0])
	return r
}

// anyHeight stands for the block of a request that any store may be able to answer.
const anyHeight = 0

// Find is as [Reader.Find].
func (r *SetReader) Find(ctx context.Context, h ledger.Height, depth Depth) (*Segment, error) {
	return fromAny(ctx, r, h, func(ctx context.Context, one *Reader) (*Segment, error) { return one.Find(ctx, h, depth) })
}

// At is as [Reader.At].
func (r *SetReader) At(ctx context.Context, h ledger.Height, depth Depth) (*Segment, error) {
	return fromAny(ctx, r, h, func(ctx context.Context, one *Reader) (*Segment, error) { return one.At(ctx, h, depth) })
}

// Read is as [Reader.Read].
func (r *SetReader) Read(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	return fromAny(ctx, r, from, func(ctx context.Context, one *Reader) (*ledger.Span, error) { return one.Read(ctx, from, maxBytes) })
}

// Outlines is as [Reader.Outlines].
func (r *SetReader) Outlines(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	return fromAny(ctx, r, from, func(ctx context.Context, one *Reader) (*ledger.Span, error) { return one.Outlines(ctx, from, maxBytes) })
}

// ReadSome is as [Reader.ReadSome]. Two stores may call needed at once.
func (r *SetReader) ReadSome(ctx context.Context, from ledger.Height, maxBytes int, needed Choice) (*ledger.Span, error) {
	return fromAny(ctx, r, from, func(ctx context.Context, one *Reader) (*ledger.Span, error) {
		return one.ReadSome(ctx, from, maxBytes, needed)
	})
}

// Proposals is as [Reader.Proposals].
func (r *SetReader) Proposals(ctx context.Context, hash ledger.Hash, heights []ledger.Height) ([]ledger.Proposal, error) {
	return fromAny(ctx, r, heights[0], func(ctx context.Context, one *Reader) ([]ledger.Proposal, error) {
		return one.Proposals(ctx, hash, heights)
	})
}

// Charter is as [Reader.Charter].
func (r *SetReader) Charter(ctx context.Context, hash ledger.Hash, height ledger.Height) (*ledger.Charter, error) {
	return fromAny(ctx, r, anyHeight, func(ctx context.Context, one *Reader) (*ledger.Charter, error) {
		return one.Charter(ctx, hash, height)
	})
}

// Locate is as [Reader.Locate].
func (r *SetReader) Locate(ctx context.Context, position ledger.Position, top ledger.Height) (ledger.Height, error) {
	return fromAny(ctx, r, anyHeight, func(ctx context.Context, one *Reader) (ledger.Height, error) {
		return one.Locate(ctx, position, top)
	})
}

// BodiesFrom returns where, by its name, the first object of bodies begins that lies wholly at or above h, in any store.
// A store that is away is passed over. The error is ErrNotArchived if there is none.
func (r *SetReader) BodiesFrom(ctx context.Context, h ledger.Height) (first ledger.Height, _ error) {
	order, _ := r.candidates(anyHeight)
	for _, c := range order {
		if c.away {
			continue
		}
		next, err := r.readers[c.name].after(ctx, h-1, Bodies)
		if err == nil && (first == 0 || next < first) {
			first = next
		} else if err != nil && !Lacks(err) {
			return 0, fmt.Errorf("store %s: %w", c.name, err)
		}
	}
	if first == 0 {
		return 0, ErrNotArchived
	}
	return first, nil
}

// Sealed returns the first sealed object that claims a height, and that check accepts. Two stores may call check at once.
func (r *SetReader) Sealed(ctx context.Context, h ledger.Height, check func(*blockstore.Evidence) error) (*blockstore.Evidence, error) {
	return fromAny(ctx, r, anyHeight, func(ctx context.Context, one *Reader) (*blockstore.Evidence, error) {
		for name, err := range one.archive.SealedAt(ctx, h) {
			if err != nil {
				return nil, err
			} else if tile, err := one.archive.GetSealed(ctx, name); err == nil && check(tile) == nil {
				return tile, nil
			}
		}
		return nil, ErrNotArchived
	})
}

// A candidate is a store that a read may ask.
type candidate struct {
	name     string
	away     bool
	expected bool // the log says that it has the block, or says that of no store
	rank     int  // the lowest is asked first
}

// candidates returns the stores to ask for a block, in order. unasked names a store that should have the block, and has no address here.
func (r *SetReader) candidates(h ledger.Height) (order []candidate, unasked error) {
	listed := r.set.membership().ListedStores()
	has := func(s state.Store) bool { return s.Has.Has(h) }
	inSome := slices.ContainsFunc(listed, has)
	for _, s := range listed {
		if expected := has(s) || !inSome && len(s.Has) > 0; r.readers[s.Name] != nil {
			order = append(order, candidate{name: s.Name, expected: expected})
		} else if expected {
			unasked = fmt.Errorf("store %s may have it, and this node has no address for that", s.Name)
		}
	}
	if len(listed) == 0 {
		for _, name := range r.set.names {
			order = append(order, candidate{name: name, expected: true})
		}
	}
	for i := range order {
		c, a := &order[i], r.set.stores[order[i].name]
		c.away = a.away.Load()
		for _, drawback := range []bool{c.away, !c.expected, a.traffic.behind.Load(), c.name != *r.last.Load()} {
			c.rank *= 2
			if drawback {
				c.rank++
			}
		}
	}
	slices.SortStableFunc(order, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	if slices.ContainsFunc(order, func(c candidate) bool { return c.expected }) {
		order = slices.DeleteFunc(order, func(c candidate) bool { return c.away && !c.expected })
	}
	return order, unasked
}

type answer[T any] struct {
	from  candidate
	value T
	err   error
}

// fromAny returns the first answer of any store. The next store is asked once the one before has failed, or has had its start.
func fromAny[T any](ctx context.Context, r *SetReader, h ledger.Height, ask func(context.Context, *Reader) (T, error)) (none T, _ error) {
	order, unasked := r.candidates(h)
	if len(order) == 1 && unasked == nil {
		return ask(ctx, r.readers[order[0].name])
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer[T], len(order))
	failures := storeFailures{expected: unasked}
	for begun, ended := 0, 0; ended < len(order); {
		var started <-chan time.Time
		if begun < len(order) {
			c := order[begun]
			asking.Go(func() { answers <- askOne(ctx, r, c, c.away && !order[0].away, ask) })
			begun++
			started = time.After(storeStart)
		}
		select {
		case <-started:
		case a := <-answers:
			if a.err == nil {
				r.last.Store(&a.from.name)
				return a.value, nil
			}
			failures.add(a.from, a.err)
			ended++
		}
	}
	return none, cmp.Or(failures.expected, failures.other, ErrNotArchived)
}

func askOne[T any](ctx context.Context, r *SetReader, c candidate, briefly bool, ask func(context.Context, *Reader) (T, error)) answer[T] {
	if briefly {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, awayPatience)
		defer cancel()
	}
	value, err := ask(ctx, r.readers[c.name])
	if briefly && err != nil { // an empty mount point seems to lack everything
		err = fmt.Errorf("it is away: %v", err) //nolint:errorlint // it shows nothing of the block
	}
	return answer[T]{c, value, err}
}

// storeFailures keeps the failure that leaves the most doubt, of the stores that should have a block and of the others.
type storeFailures struct{ expected, other error }

func (f *storeFailures) add(c candidate, err error) {
	kept := &f.other
	if c.expected {
		kept = &f.expected
	}
	if *kept == nil || Lacks(*kept) && !Lacks(err) || Unusable(*kept) && !Unusable(err) {
		*kept = fmt.Errorf("store %s: %w", c.name, err)
	}
}
