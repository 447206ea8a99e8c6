package scope

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

func (n *node) startEntries() *Entries {
	e, _ := n.runEntries()
	return e
}

func (n *node) runEntries() (_ *Entries, stop func()) {
	var stores []*packstore.Store
	open := func(dir string) *packstore.Store {
		store, err := packstore.Open(dir, packstore.Options{FS: n.files, SegmentBytes: 1 << 20})
		n.must(err)
		stores = append(stores, store)
		return store
	}
	e := NewEntries(n.start().patients.Load(), open("/"), open("/scope"), func() disk.Ranges {
		return disk.Ranges{}.With(disk.Range{Low: 1, High: ledger.Height(len(n.all()) - 1)})
	})
	stopEntries := n.run(e.Run)
	stop = sync.OnceFunc(func() {
		stopEntries()
		for _, store := range stores {
			n.must(store.Close())
		}
	})
	n.t.Cleanup(stop)
	return e, stop
}

// readAll reads all that the node's hospital is owed. It requires that whatever comes is the first of that.
func (n *node) readAll(e *Entries) (lacking []ledger.Position) {
	n.t.Helper()
	return n.readFrom(e, 0)
}

func (n *node) readFrom(e *Entries, from ledger.Height) (lacking []ledger.Position) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), 10*time.Second)
	defer cancel()
	var want []pack.Proved
	for i, positions := range n.owed(n.self.Hospital)[from:] {
		proved, err := pack.Prove(n.all()[from:][i], positions)
		n.must(err)
		want = append(want, proved...)
	}
	var outlines []*ledger.Block
	for _, b := range n.all() {
		outlines = append(outlines, b.Outline())
	}
	got, err := e.Read(ctx, outlines, pack.Positions(want))
	same := func(a, b pack.Proved) bool { return bytes.Equal(ledger.Marshal(&a), ledger.Marshal(&b)) }
	if !slices.EqualFunc(got, want[:len(got)], same) || (err == nil) != (len(got) == len(want)) {
		n.t.Fatalf("it gave %v (%v) of %v", pack.Positions(got), err, pack.Positions(want))
	}
	return pack.Positions(want[len(got):])
}

func TestAScopedNodeFetchesFromOriginsAndThenNeedsNoOtherNode(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		acceptor, origin, n := w.add("a", "east", false), w.add("south", "south", true), w.add("north", "north", true)
		w.grow(10) // while it is off
		e := n.startEntries()
		w.commit(0, w.listing("north", "ann"))
		time.Sleep(time.Minute)
		fromAcceptor := acceptor.calls.Load()
		w.commit(0, w.listing("south", "bea", "ann"))
		time.Sleep(time.Second)
		fromOrigin := origin.calls.Load()
		if lacking := n.readAll(e); len(lacking) > 0 || fromOrigin == 0 || acceptor.calls.Load() != fromAcceptor || origin.calls.Load() != fromOrigin {
			t.Errorf("it lacks %v, and asked the origin %d times and then %d, and the acceptor %d and then %d",
				lacking, fromOrigin, origin.calls.Load(), fromAcceptor, acceptor.calls.Load())
		}
	})
}

func TestAScopedNodeAsksOnlyOnceForEntriesThatAreGone(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		acceptor, n := w.add("a", "east", false), w.add("north", "north", true)
		w.discards, w.keepsOutlines = true, true
		acceptor.bendEntries = func(context.Context, []pack.Proved) []pack.Proved { return nil }
		e := n.startEntries()
		w.commit(0, w.listing("north", "ann"))
		w.commit(0, w.listing("south", "ann"))
		w.commit(0)
		time.Sleep(time.Minute)
		w.discard()
		time.Sleep(time.Minute)
		calls := acceptor.calls.Load()
		time.Sleep(time.Minute)
		if more := acceptor.calls.Load() - calls; more > 0 || e.Problem() != nil {
			t.Errorf("it asked %d times more, and its problem is %v", more, e.Problem())
		}
	})
}

func TestASourceThatOmitsOrForgesAnEntryIsPassedOver(t *testing.T) {
	for name, lie := range map[string]func(context.Context, []pack.Proved) []pack.Proved{
		"omits the first":  func(_ context.Context, p []pack.Proved) []pack.Proved { return p[1:] },
		"omits the second": func(_ context.Context, p []pack.Proved) []pack.Proved { return slices.Delete(p, 1, 2) },
		"omits the last":   func(_ context.Context, p []pack.Proved) []pack.Proved { return p[:len(p)-1] },
		"forges one": func(_ context.Context, p []pack.Proved) []pack.Proved {
			p[1].Entry = append(bytes.Clone(p[1].Entry), 0)
			return p
		},
		"gives one for another": func(_ context.Context, p []pack.Proved) []pack.Proved {
			p[1].Entry, p[1].Path = p[0].Entry, p[0].Path
			return p
		},
		"drips": func(ctx context.Context, p []pack.Proved) []pack.Proved {
			await.Sleep(ctx, hedgeAfter-time.Millisecond)
			return p[:1]
		},
		"says nothing": func(ctx context.Context, _ []pack.Proved) []pack.Proved {
			<-ctx.Done()
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.add("a", "east", false)
				liar, n := w.add("south", "south", true), w.add("north", "north", true)
				liar.bendEntries = lie
				e := n.startEntries()
				w.commit(0, w.listing("north", "ann"))
				time.Sleep(time.Minute)
				var asked [2]int64
				for i := range asked {
					w.commit(0, w.listing("south", slices.Repeat([]string{"ann", "bea"}, 20)...))
					began := time.Now()
					if lacking := n.readAll(e); len(lacking) > 0 || time.Since(began) > 2*hedgeAfter {
						t.Fatalf("it lacks %v after %v", lacking, time.Since(began))
					}
					asked[i] = liar.calls.Load()
				}
				if asked[0] == 0 || asked[1] > asked[0] {
					t.Errorf("the liar was asked %v times", asked)
				}
			})
		})
	}
}

func TestNothingIsDeliveredPastAnEntryThatEverySourceHides(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const cancellation = 2
		var honest atomic.Bool
		for _, source := range []*node{w.add("a", "east", false), w.add("south", "south", true)} {
			source.bendEntries = func(_ context.Context, proved []pack.Proved) []pack.Proved {
				return slices.DeleteFunc(proved, func(p pack.Proved) bool { return p.Position == cancellation && !honest.Load() })
			}
		}
		n := w.add("north", "north", true)
		e := n.startEntries()
		for _, hospital := range []string{"north", "south", "south", "south"} {
			w.commit(0, w.listing(hospital, "ann"))
			time.Sleep(10 * time.Second)
		}
		if lacking := n.readAll(e); !slices.Equal(lacking, []ledger.Position{cancellation, cancellation + 1}) || e.Problem() == nil {
			t.Fatalf("it lacks %v, and its problem is %v", lacking, e.Problem())
		}
		_, err := e.Read(t.Context(), n.all(), []ledger.Position{cancellation})
		ann := pack.HashKey("ann")
		if lack, ok := errors.AsType[*LackError](err); !ok || lack.Entry.Position != cancellation || !bytes.Equal(lack.Entry.KeyHash, ann[:]) {
			t.Errorf("its clients are told %#v", err)
		}
		honest.Store(true)
		time.Sleep(10 * time.Second)
		honest.Store(false)
		if lacking := n.readAll(e); len(lacking) > 0 || e.Problem() != nil {
			t.Fatalf("it still lacks %v, and its problem is %v", lacking, e.Problem())
		}
	})
}

func TestAFreshReadWaitsNeitherForTheNextBatchNorForTheOrigin(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.add("a", "east", false)
		w.add("south", "south", true).bendEntries = func(ctx context.Context, proved []pack.Proved) []pack.Proved {
			await.Sleep(ctx, hedgeAfter/2)
			return proved
		}
		e := w.add("north", "north", true).startEntries()
		w.commit(0, w.listing("north", "ann"))
		time.Sleep(time.Minute)
		b := w.commit(0, w.listing("south", "ann"))
		began := time.Now()
		if _, err := e.Read(follow.Hurried(t.Context()), []*ledger.Block{b.Outline()}, positionsOf(b)); err != nil || time.Since(began) > 0 {
			t.Errorf("it took %v (%v)", time.Since(began), err)
		}
	})
}
