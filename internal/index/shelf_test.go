package index

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

const stretchSize = 1 << stretchBits

// twoStores is a log's stores, in folders. It counts the lookups' reads, and the failures to keep a part.
type twoStores struct {
	archive.Shelf
	dir             string
	secondAway      atomic.Bool
	reads, refusals atomic.Int64
}

func newStores(t *testing.T, l *fakeLog) *twoStores {
	s, marker := &twoStores{dir: t.TempDir()}, ledger.Hash{1}
	membership := &state.Membership{Stores: []state.Store{{Name: "main"}, {Name: "second"}}, Copies: 2}
	addresses := map[string]string{}
	for _, store := range membership.Stores {
		check(t, os.Mkdir(filepath.Join(s.dir, store.Name), 0o700))
		addresses[store.Name] = "file://" + filepath.Join(s.dir, store.Name)
	}
	s.Stores = must(archive.OpenSet(nil, addresses, l.log.Lineage.ID(), func() *state.Membership { return membership }))
	for name := range addresses {
		check(t, s.Stores.Store(name).Mark(t.Context(), marker))
	}
	s.Standing = func(name string) (ledger.Hash, bool) {
		if name == "second" && s.secondAway.Load() {
			return ledger.Hash{}, false
		}
		return marker, true
	}
	return s
}

func (s *twoStores) Proof(ctx context.Context, st stretch.Stretch, bucket stretch.Bucket) ([]byte, error) {
	s.reads.Add(1)
	return s.Shelf.Proof(ctx, st, bucket)
}

// Keep and Offer pass over the parts that the tests' keys are not in, since each would take several syncs.
func (s *twoStores) Keep(ctx context.Context, st stretch.Stretch, part int, object func() ([]byte, error)) (err error) {
	if isTested(part) {
		if err = s.Shelf.Keep(ctx, st, part, object); err != nil {
			s.refusals.Add(1)
		}
	}
	return err
}

func (s *twoStores) Offer(ctx context.Context, st stretch.Stretch, part int, object func() ([]byte, error)) error {
	if !isTested(part) {
		return nil
	}
	return s.Shelf.Offer(ctx, st, part, object)
}

var testedKeys = []string{"a", "b", "c"}

func isTested(part int) bool {
	return slices.ContainsFunc(testedKeys, func(key string) bool { return int(pack.HashKey(key)[0]) == part })
}

func (s *twoStores) objects(store string) []string {
	paths := must(filepath.Glob(filepath.Join(s.dir, store, "*/index/*/*/*/*")))
	return slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), ".") })
}

// cross has the log pass the end of its stretch. Some entries are on each side of that, and one block is on both.
func (l *fakeLog) cross() *fakeLog {
	return l.skipTo(startOf(stretchOf(l.mark().Position)+1) - 6).grow(6)
}

func (r running) hasShelved(want extent) {
	r.t.Helper()
	eventually(r.t, "the stretches have left the disk", func() bool { return r.progress.Load().Shelved == want })
}

// shelvedLog returns an index that has left the first two stretches to the stores.
func shelvedLog(t *testing.T) (running, *twoStores, Config) {
	l := newLog(1).grow(2)
	stores := newStores(t, l)
	config := Config{Retain: 10, Shelf: stores, fs: cmpOrMem(nil)}
	x := start(t, l, config)
	x.knows("a", 0)
	l.cross().cross()
	x.hasShelved(extent{0, 2 * stretchSize})
	return x, stores, config
}

func TestALookupIsWholeAfterItsStretchesHaveLeftTheDisk(t *testing.T) {
	t.Parallel()
	x, _, config := shelvedLog(t)
	if rows, err := x.table.partRows(x.log.commitment().Closed()[1], int(pack.HashKey("a")[0])); err != nil || len(rows) > 0 {
		t.Errorf("the disk still has the rows %v (%v)", rows, err)
	}
	for _, key := range testedKeys {
		x.knows(key, 0)
	}
	all := x.log.keys["a"]
	for i := range all[:len(all)-3] { // pages that begin and end anywhere
		hits, from, err := x.Find(t.Context(), pack.HashKey("a"), all[i], ledger.Mark{Position: all[i+3]}, 2+i%3)
		if err != nil || from != all[i] || len(hits) != min(3, 2+i%3) || hits[0].Position != all[i] || hits[1].Position != all[i+1] {
			t.Fatalf("the page from %d is %v, complete from %d (%v)", all[i], hits, from, err)
		}
	}
	if position, lost := x.advance(pack.HashKey("c"), ledger.Mark{Position: 1}); position != 1 || lost {
		t.Errorf("a mark moved over rows that it has not read, to %d", position)
	}

	flush(t, x.table)
	x.stop()
	x.log.set(func() { x.log.held = x.log.log.Head().Height + 1 })
	start(t, x.log, config).knows("a", 0)
}

func TestAStretchStaysOnTheDiskUntilEnoughStoresHaveIt(t *testing.T) {
	t.Parallel()
	l := newLog(1).grow(2)
	stores := newStores(t, l)
	stores.secondAway.Store(true)
	x := start(t, l, Config{Retain: 10, Shelf: stores})
	x.knows("a", 0)
	l.cross()
	eventually(t, "it has tried", func() bool { return stores.refusals.Load() > 0 && len(stores.objects("main")) == len(testedKeys) })
	x.knows("a", 0)
	if stores.reads.Load() > 0 || !x.progress.Load().Shelved.isEmpty() {
		t.Fatal("the stretch has left the disk")
	}
	stores.secondAway.Store(false)
	x.hasShelved(extent{0, stretchSize})
	check(t, os.RemoveAll(filepath.Join(stores.dir, "main")))
	x.knows("a", 0)
}

func TestANewNodeReadsNoBlockOfTheStretchesThatTheStoresHave(t *testing.T) {
	t.Parallel()
	l := newLog(1).grow(2)
	stores := newStores(t, l)
	start(t, l, Config{Shelf: stores}).knows("a", 0) // which keeps everything
	l.cross()
	eventually(t, "the stretch has been offered", func() bool { return len(stores.objects("second")) == len(testedKeys) })
	l.set(func() { l.held = l.log.Head().Height - 4 }) // the block on both sides
	start(t, l, Config{Retain: 10, Shelf: stores}).knows("a", 0)
}

func TestOnlyTheStretchesOfAKeysVisitsAreRead(t *testing.T) {
	t.Parallel()
	old, stores, _ := shelvedLog(t)
	x := start(t, old.log, Config{Retain: 10, Shelf: stores, Visited: func(key pack.KeyHash, _ ledger.Position) func(stretch.Stretch) bool {
		return func(s stretch.Stretch) bool {
			return key == pack.HashKey("a") || key == pack.HashKey("c") && s.From > 0
		}
	}})
	for key, want := range map[string]int64{"a": 2, "c": 1, "a new patient": 0} {
		stores.reads.Store(0)
		if x.knows(key, 0); stores.reads.Load() != want {
			t.Errorf("%s took %d reads, want %d", key, stores.reads.Load(), want)
		}
	}
}

// A hidingRelay leaves out the rows of each bucket.
type hidingRelay struct{ Relay }

func (r hidingRelay) IndexBucket(ctx context.Context, req *api.IndexBucketRequest) (*api.IndexBucketResponse, error) {
	res, err := r.Relay.IndexBucket(ctx, req)
	if err == nil {
		res.Page = res.Page[:stretch.HeadBytes]
	}
	return res, err
}

func TestAScopedNodeChecksWhatFullNodesReadForIt(t *testing.T) {
	t.Parallel()
	full, _, _ := shelvedLog(t)
	scoped := func(relays ...Relay) running {
		x := start(t, full.log, Config{Retain: 10, Shelf: Relayed{func() []Relay { return relays }, always}})
		x.hasShelved(extent{0, 2 * stretchSize})
		return x
	}
	scoped(hidingRelay{full}).isIncomplete()
	scoped().isIncomplete()
	scoped(hidingRelay{full}, scoped(full), full).knows("a", 0)
}

func TestANodeThatStopsForgettingKeepsWhatItHadShelved(t *testing.T) {
	t.Parallel()
	x, _, config := shelvedLog(t)
	x.stop()
	forgetful := config
	forgetful.Retain, forgetful.Forgets = stretchSize, always
	x = start(t, x.log.grow(1), forgetful)
	x.hasShelved(extent{stretchSize, 2 * stretchSize})
	x.stop()
	start(t, x.log.grow(1), config).knows("a", 0)
}

func TestAStretchThatNoStoreHasIsMadeAgain(t *testing.T) {
	t.Parallel()
	x, stores, _ := shelvedLog(t)
	for _, path := range stores.objects("*") {
		if strings.Contains(path, "000/000/000-") {
			check(t, flipByte(100)(path))
		}
	}
	x.isIncomplete()
	eventually(t, "a lookup is answered", func() bool {
		_, _, err := x.Find(t.Context(), pack.HashKey("a"), 0, x.log.mark(), 99)
		return err == nil
	})
	x.knows("a", 0)
}

func TestAStretchThatNothingCanMakeAgainLeavesLookupsIncomplete(t *testing.T) {
	t.Parallel()
	x, stores, _ := shelvedLog(t)
	x.log.set(func() { x.log.gone = 4 })
	for _, path := range stores.objects("*") {
		if strings.Contains(path, "000/000/000-") {
			check(t, os.Remove(path))
		}
	}
	eventually(t, "a lookup is answered", func() bool {
		_, _, err := x.Find(t.Context(), pack.HashKey("a"), 0, x.log.mark(), 99)
		return !errors.Is(err, ErrNotReady)
	})
	x.knows("a", stretchSize)
}

// The log switches to version 9 in its second stretch, so the third is the first that can go to the stores.
func TestOneRetentionOfTheRowsBeforeTheSwitchStaysOnTheDisk(t *testing.T) {
	t.Parallel()
	l := newLogAt(ledger.Protocol8, 1).grow(2)
	config := Config{Retain: 10, Shelf: newStores(t, l), Visited: func(key pack.KeyHash, _ ledger.Position) func(stretch.Stretch) bool {
		return func(stretch.Stretch) bool { return key != pack.HashKey("c") }
	}}
	x := start(t, l, config)
	x.knows("a", 0)
	l.cross().switchTo9().grow(2).cross().cross()
	x.hasShelved(extent{2 * stretchSize, 3 * stretchSize})
	x.knows("a", stretchSize)
	x.knows("c", 0)
}
