package scope

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A signedLog is a log with real signatures, of which the nodes have dropped the first blocks, headers and all.
type signedLog struct {
	mu           sync.Mutex
	log          *ledgertest.Log
	moved        chan struct{}
	droppedBelow ledger.Height
	unreadable   atomic.Bool // all but the headers
	gaps         disk.Ranges
	writers      int
}

func newSignedLog() *signedLog {
	return &signedLog{log: ledgertest.New(1, 3, 0), moved: make(chan struct{})}
}

func (l *signedLog) change(edit func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit()
	close(l.moved)
	l.moved = make(chan struct{})
}

// write adds a block with an entry on each key, and returns the first position.
func (l *signedLog) write(hospital string, size int, keys ...string) (first ledger.Position) {
	l.change(func() {
		var entries []ledger.Entry
		for _, key := range keys {
			l.writers++
			payload := fmt.Appendf(nil, "%*d", size, l.writers)
			entries = append(entries, ledger.Entry{Origin: hospital, System: "s", Writer: fmt.Sprint(l.writers), Sequence: 1, Key: key, Payload: payload})
		}
		first = l.log.Add(state.Controls{}, entries...).First
	})
	return first
}

func (l *signedLog) whole(height ledger.Height) (*ledger.Span, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if height < max(l.droppedBelow, 1) || height > l.log.Head().Height {
		return nil, errDown
	}
	return l.log.Span(height, height), nil
}

func (l *signedLog) Outlines(_ context.Context, from ledger.Height, _ int) (*ledger.Span, error) {
	if l.unreadable.Load() {
		return nil, errDown
	}
	return l.whole(from)
}

func (l *signedLog) Header(_ context.Context, height ledger.Height) (*ledger.Header, error) {
	span, err := l.whole(height)
	if err != nil {
		return nil, err
	}
	return &span.Blocks[0].Header, nil
}

func (l *signedLog) Holds(height ledger.Height, hash ledger.Hash) bool {
	span, err := l.whole(height)
	return err == nil && span.Blocks[0].Hash() == hash
}

func (*signedLog) GapAt(context.Context, ledger.Height) error { return nil }

func (l *signedLog) GivenUp() (disk.Ranges, ledger.Height) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if first, ok := l.gaps.Around(1); ok {
		return l.gaps, first.High + 1
	}
	return l.gaps, 0
}

func (l *signedLog) head() (*ledger.Header, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return new(l.log.Head().Header), l.moved
}

// A keeping is a node of the hospital north.
type keeping struct {
	*Keeper
	t       *testing.T
	log     *signedLog
	excess  atomic.Int64
	cramped atomic.Bool
	offDisk atomic.Bool // the node has no block on its disk
	stop    func()
}

func (l *signedLog) keeper(t *testing.T, files pebblevfs.FS, sources ...ChartSource) *keeping {
	self := enrolmentOf("n", "north")
	patients := NewPatients(Config{
		Folder: disk.Folder{FS: vfs.NewMem(), Dir: "/scope"}, Self: &self, Log: l, Head: l.head, Logger: slog.New(slog.DiscardHandler),
		Membership: func() *state.Membership {
			head, _ := l.head()
			return &state.Membership{Generation: head.Round.Generation}
		},
		Origins: func(context.Context) (ledger.Tip, []string, error) {
			head, _ := l.head()
			return head.Tip(), []string{"north", "south"}, nil
		},
		Recoveries: l.log.Lineage.Recoveries, OutlinesMayGo: func() bool { return false },
	})
	k := &keeping{t: t, log: l}
	k.Keeper = NewKeeper(patients, KeeperConfig{
		FS: files, Dir: "charts", Lineage: l.log.Lineage, Chain: l,
		Wanted: func(context.Context) bool { return true }, ReadsBack: func(ledger.Position) bool { return false },
		Sources: func() []ChartSource { return sources }, Excess: func(int64) int64 { return k.excess.Load() },
		Roomy: func(int64) bool { return k.excess.Load() == 0 && !k.cramped.Load() },
		Arrived: func() (disk.Ranges, ledger.Height) {
			l.mu.Lock()
			defer l.mu.Unlock()
			if k.offDisk.Load() {
				return nil, l.log.Head().Height
			}
			return disk.Ranges{{Low: max(l.droppedBelow, 1), High: l.log.Head().Height}}, l.log.Head().Height
		},
		Prove: func(_ context.Context, b *ledger.Block, positions []ledger.Position) ([]pack.Proved, error) {
			span, err := l.whole(b.Height)
			if err != nil {
				return nil, err
			}
			return pack.Prove(span.Blocks[0], positions)
		},
	})
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { patients.Run(ctx) })
	tasks.Go(func() { k.Run(ctx) })
	k.stop = func() {
		cancel()
		tasks.Wait()
	}
	t.Cleanup(k.stop)
	return k
}

func (k *keeping) await(what string, holds func() bool) {
	k.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			k.t.Fatalf("it is never so that %s", what)
		}
	}
}

// awaitWhole waits until the store has all the blocks.
func (k *keeping) awaitWhole() {
	k.t.Helper()
	k.await("the store is whole", func() bool {
		k.mu.RLock()
		defer k.mu.RUnlock()
		head, _ := k.log.head()
		return k.store != nil && k.store.Coverage().Tip == *head && len(k.store.Coverage().Whole.Holes(disk.Range{Low: 1, High: head.Height})) == 0
	})
}

// given returns the positions that the keeper gives, and requires that each has a valid receipt of the log's own entry.
func (k *keeping) given() (positions []ledger.Position) {
	k.t.Helper()
	head, _ := k.log.head()
	for position := range head.End() {
		var want *ledger.Receipt
		k.log.change(func() { want = k.log.log.Receipt(position) })
		got := k.Receipts(head.Round.Generation.Era(), want.Commit.Proposals[0].Height, []ledger.Position{position})
		if got == nil {
			continue
		} else if err := k.Lineage.CheckReceipt(&got[0]); err != nil || !reflect.DeepEqual(got[0].Entry, want.Entry) {
			k.t.Fatalf("it gives %q for position %d (%v), want %q", got[0].Entry.Payload, position, err, want.Entry.Payload)
		}
		positions = append(positions, position)
	}
	return positions
}

func (k *keeping) wantGiven(want ...ledger.Position) {
	k.t.Helper()
	if got := k.given(); !slices.Equal(got, want) {
		k.t.Fatalf("it gives positions %v, want %v", got, want)
	}
}

// wards returns a log in which north is owed positions 2, 3 and 5. Position 4 is its own, but has no key.
func wards() *signedLog {
	l := newSignedLog()
	l.write("south", 1, "ann", "bob")
	l.write("north", 1, "ann", "cy", "")
	l.write("south", 1, "ann", "bob")
	return l
}

func TestAKeeperKeepsJustWhatItsHospitalIsOwedThoughTheBlocksGo(t *testing.T) {
	t.Parallel()
	l, files := wards(), pebblevfs.NewMem()
	k := l.keeper(t, files)
	k.awaitWhole()
	later := l.write("south", 1, "dee", "cy")
	l.write("north", 1, "")
	k.awaitWhole()
	k.wantGiven(2, 3, 5, later+1)

	ann := k.Receipts(0, 4, []ledger.Position{5})
	if k.Grants(t.Context(), "north", ann) != nil || k.Grants(t.Context(), "west", ann) == nil {
		t.Error("south's later entry on ann must be granted to north alone")
	}
	if mayBe := k.MayHaveMet("north", pack.HashKey("ann")); mayBe(0) || !mayBe(2) || !mayBe(1000) {
		t.Error("only ann's entry from before north's first is sure to be another hospital's")
	}
	k.stop()
	l.change(func() { l.droppedBelow = l.log.Head().Height })
	k = l.keeper(t, files)
	k.awaitWhole()
	k.wantGiven(2, 3, 5, later+1)
}

// copiedWards returns a node that has kept more than one page, of blocks that no node has any longer.
func copiedWards(t *testing.T, blocks, size int) (l *signedLog, old *keeping, kept []ledger.Position) {
	l, kept = wards(), []ledger.Position{2, 3, 5}
	for range 3 {
		first := l.write("north", size, "ann", "ann")
		kept = append(kept, first, first+1)
	}
	for range blocks {
		l.change(func() { l.log.Add(state.Controls{}) })
	}
	old = l.keeper(t, pebblevfs.NewMem())
	l.change(func() { l.log.Add(state.Controls{}) })
	old.awaitWhole()
	l.change(func() { l.droppedBelow = l.log.Head().Height })
	return l, old, kept
}

func TestANewKeeperCopiesChartsThoughNoNodeHasTheirHeaders(t *testing.T) {
	t.Parallel()
	l, old, kept := copiedWards(t, chartPageBlocks+10, 900_000)
	second := l.keeper(t, pebblevfs.NewMem(), NewKeeper(nil, KeeperConfig{}), old)
	second.awaitWhole()
	second.wantGiven(kept...)
	old.stop()
	third := l.keeper(t, pebblevfs.NewMem(), second)
	third.awaitWhole()
	third.wantGiven(kept...)
}

type chartSourceFunc func(context.Context, *api.CopyChartsRequest) (*api.CopyChartsResponse, error)

func (f chartSourceFunc) CopyCharts(ctx context.Context, req *api.CopyChartsRequest) (*api.CopyChartsResponse, error) {
	return f(ctx, req)
}

func TestAKeeperTakesNoFalseCopy(t *testing.T) {
	t.Parallel()
	l, old, kept := copiedWards(t, 3, 1)
	fork := newSignedLog() // of the same nodes, so its blocks are certified
	fork.write("south", 1, "ann", "bob")
	fork.write("north", 9, "ann", "cy", "")
	forked := api.SelectionOf([]ledger.Receipt{*fork.log.Receipt(2)})
	for name, lie := range map[string]func(*api.CopyChartsResponse){
		"an altered entry": func(page *api.CopyChartsResponse) {
			entry := page.Selections[0].Packs[0].Entries[0]
			entry[len(entry)-1]++
		},
		"a forged vote": func(page *api.CopyChartsResponse) {
			commit := page.Selections[0].Commit
			commit[len(commit)-1]++
		},
		"a block that was certified and left out": func(page *api.CopyChartsResponse) { page.Selections[0] = forked },
		"that block with its header": func(page *api.CopyChartsResponse) {
			page.Selections[0] = forked
			page.Headers = append(page.Headers, ledger.Marshal(&fork.log.Block(3).Header))
		},
		"no way down from the tip": func(page *api.CopyChartsResponse) { page.Headers = page.Headers[1:] },
		"pages with no end":        func(page *api.CopyChartsResponse) { page.Selections, page.More = nil, true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lies atomic.Int64
			var mended atomic.Bool
			k := l.keeper(t, pebblevfs.NewMem(), chartSourceFunc(func(ctx context.Context, req *api.CopyChartsRequest) (*api.CopyChartsResponse, error) {
				page, err := old.CopyCharts(ctx, req)
				if len(page.GetSelections()) > 0 && !mended.Load() {
					lie(page)
					lies.Add(1)
				}
				return page, err
			}))
			k.await("it has asked again", func() bool { return lies.Load() > 1 })
			k.wantGiven()
			mended.Store(true)
			k.awaitWhole()
			k.wantGiven(kept...)
		})
	}
}

func TestAKeeperDropsJustWhatARestoreHasGivenUp(t *testing.T) {
	t.Parallel()
	l, files := wards(), pebblevfs.NewMem()
	restored := l.log.Fork()
	lost := l.write("north", 1, "ann")
	l.write("north", 1, "ann")
	k := l.keeper(t, files)
	k.awaitWhole()
	k.wantGiven(2, 3, 5, lost, lost+1)
	k.stop()

	seats := ledger.Group{restored.Seat(0)}
	seats[0].Incarnation++
	restored.Open(restored.ByRecovery(nil, seats[0], seats, seats))
	l.change(func() { l.log = restored })
	l.write("south", 1, "bob") // in the block and at the position of one that was kept
	again := l.write("north", 1, "cy")
	l.unreadable.Store(true)
	k = l.keeper(t, files)
	k.await("it has cut its store", func() bool { return len(k.given()) >= 3 })
	k.wantGiven(2, 3, 5)
	if got := k.Receipts(0, 3, []ledger.Position{2}); got != nil {
		t.Error("a reader in the earlier era is given an entry")
	}
	l.unreadable.Store(false)
	k.awaitWhole()
	k.wantGiven(2, 3, 5, again)
}

func TestAKeeperGivesUpWhatTheLogHasAndMakesRoom(t *testing.T) {
	t.Parallel()
	l := wards()
	k := l.keeper(t, pebblevfs.NewMem())
	big := l.write("north", 900_000, "ann")
	k.awaitWhole()
	l.change(func() { l.gaps = disk.Ranges{{Low: 4, High: 4}} })
	k.wantGiven(2, 3, big)
	l.change(func() { l.gaps = disk.Ranges{{Low: 1, High: 3}} })
	k.await("what is discarded has left the store", func() bool { return k.Use().Whole.Low == 4 })
	l.change(func() { l.gaps = nil })
	k.wantGiven(5, big)

	k.excess.Store(1 << 30)
	l.write("north", 1, "ann")
	k.await("the files are gone", func() bool { return len(k.given()) == 0 && k.Use().Bytes < 900_000 })
	k.excess.Store(0)
	after := l.write("north", 1, "ann")
	k.await("it keeps new entries", func() bool { return slices.Contains(k.given(), after) })
}

func TestAKeeperKeepsBlocksForTheScopesPeriod(t *testing.T) {
	t.Parallel()
	store, err := chartstore.Open(pebblevfs.NewMem(), "charts")
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	membership := &state.Membership{Scopes: state.Scopes{Periods: []state.ScopePeriod{{Days: 10}}}}
	f := &stocker{store: store, config: &Config{Membership: func() *state.Membership { return membership }}}
	for day := range ledger.Height(30) {
		tip := ledger.Header{Height: day + 1, Time: uint64(day) * dayMillis}
		if err := errors.Join(store.Attach(ledger.Hash{}, &tip, day), store.Put([]chartstore.Block{{Header: tip}}, disk.Range{Low: day + 1, High: day + 1}),
			store.DropBelow(f.expiredBelow())); err != nil {
			t.Fatal(err)
		}
		if got, want := store.First().Height, max(day, 10)-9; got != want {
			t.Fatalf("on day %d the oldest block is %d, want %d", day, got, want)
		}
	}
}
