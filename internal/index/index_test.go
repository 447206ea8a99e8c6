package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// A fakeLog serves a signed log, and knows where each key is.
type fakeLog struct {
	mu       sync.Mutex
	log      *ledgertest.Log
	sequence uint64
	keys     map[string][]ledger.Position
	moved    chan struct{}

	gone ledger.Height // blocks below are discarded
	held ledger.Height // blocks below cannot be read for now

	headless, writtenOff bool // the block below held has lost its header; and the operators have given it up
}

func newLog(seed uint64) *fakeLog { return newLogAt(ledger.LatestProtocol, seed) }

func newLogAt(protocol ledger.Protocol, seed uint64) *fakeLog {
	return &fakeLog{log: ledgertest.NewAt(protocol, seed, 3, 0), keys: map[string][]ledger.Position{}, moved: make(chan struct{})}
}

// add commits a block with an entry for each key. Before each comes an entry whose condition fails, if it can.
func (l *fakeLog) add(keys ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var entries []ledger.Entry
	entry := func(key string, condition *ledger.Mark) {
		l.sequence++
		e := ledgertest.Entry(l.sequence, "order")
		e.Key, e.Condition = key, condition
		entries = append(entries, e)
	}
	head := l.log.Head()
	for i, key := range keys {
		if key != "" && len(l.keys[key]) > 0 {
			entry(key, &ledger.Mark{})
		}
		entry(key, nil)
		l.keys[key] = append(l.keys[key], head.End()+ledger.Position(i))
	}
	l.log.Add(state.Controls{}, entries...)
	l.change(func() {})
}

func (l *fakeLog) change(do func()) {
	do()
	close(l.moved)
	l.moved = make(chan struct{})
}

func (l *fakeLog) set(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.change(do)
}

func (l *fakeLog) grow(blocks int) *fakeLog {
	for range blocks {
		l.add("a", "", "b", "a")
	}
	return l
}

func (l *fakeLog) head() (*ledger.Header, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	head := l.log.Head().Header
	return &head, l.moved
}

func (l *fakeLog) commitment() *stretch.Commitment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.log.State.Index.Clone()
}

// skipTo commits a block that stands for all the entries up to a position, none of which has a key.
func (l *fakeLog) skipTo(end ledger.Position) *fakeLog {
	l.set(func() {
		parent := l.log.Head()
		b := &state.Block{Block: new(ledger.Block)}
		b.Header = ledger.Header{
			Round: parent.Round, Charter: parent.Charter, Height: parent.Height + 1, Parent: parent.Hash(),
			First: parent.End(), Count: uint64(end - parent.End()), Time: parent.Time + 1,
		}
		must(0, l.log.State.Seal(b))
		b.Proposal = l.log.Propose(b.Header)
		l.log.Blocks = append(l.log.Blocks, b)
	})
	return l
}

// switchTo9 has a log at version 8 go on at 9.
func (l *fakeLog) switchTo9() *fakeLog {
	l.set(func() { l.log.State.Membership = l.log.State.Membership.BeginningAt(ledger.Protocol9) })
	return l
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (l *fakeLog) mark() ledger.Mark {
	head, _ := l.head()
	return ledger.Mark{Position: head.End()}
}

func (l *fakeLog) Outlines(_ context.Context, from ledger.Height, _ int) (*ledger.Span, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if from < l.gone {
		return nil, &history.GoneError{First: l.log.Block(l.gone).First}
	} else if from < l.held {
		return nil, errors.New("the archive is down")
	}
	return l.log.Span(from, min(from+2, l.log.Head().Height)), nil
}

func (l *fakeLog) Locate(_ context.Context, p ledger.Position) (ledger.Height, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.log.Blocks[slices.IndexFunc(l.log.Blocks, func(b *state.Block) bool { return b.End() > p })].Height, nil
}

func (l *fakeLog) LastGap(context.Context) (ledger.Position, *history.GoneError) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held == 0 || !l.headless {
		return 0, nil
	} else if first := l.log.Block(l.held).First; l.writtenOff {
		return first, &history.GoneError{First: first}
	}
	return l.log.Block(l.held).First, nil
}

func (l *fakeLog) Holds(height ledger.Height, hash ledger.Hash) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return height <= l.log.Head().Height && l.log.Block(height).Hash() == hash
}

type running struct {
	*Index
	t    *testing.T
	log  *fakeLog
	stop func()
}

func start(t *testing.T, l *fakeLog, config Config) running {
	config.LogID, config.Log, config.Head, config.Logger = l.log.Lineage.ID(), l, l.head, slog.New(slog.DiscardHandler)
	config.Commitment = l.commitment
	if config.Dir == "" {
		config.Dir, config.fs = "index", cmpOrMem(config.fs)
	}
	if config.Wanted == nil {
		config.Wanted = func() bool { return true }
	}
	if config.Sources == nil {
		config.Sources = func() []Source { return nil }
	}
	x := New(config)
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { x.Run(ctx) })
	r := running{x, t, l, func() { cancel(); tasks.Wait() }}
	t.Cleanup(r.stop)
	return r
}

func always() bool { return true }

func cmpOrMem(fs vfs.FS) vfs.FS {
	if fs == nil {
		return vfs.NewMem()
	}
	return fs
}

// knows requires the key's true positions, complete from the given one.
func (r running) knows(key string, completeFrom ledger.Position) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	hits, from, err := r.Find(ctx, pack.HashKey(key), 0, r.log.mark(), 1<<20)
	var got []ledger.Position
	for _, hit := range hits {
		if height, _ := r.log.Locate(ctx, hit.Position); height != hit.Height {
			r.t.Errorf("position %d is in block %d, not %d", hit.Position, height, hit.Height)
		}
		got = append(got, hit.Position)
	}
	want := slices.DeleteFunc(slices.Clone(r.log.keys[key]), func(p ledger.Position) bool { return p < completeFrom })
	if err != nil || from != completeFrom || !slices.Equal(got, want) {
		r.t.Fatalf("%q is at %v, complete from %d (%v); want %v from %d", key, got, from, err, want, completeFrom)
	}
}

func TestAnIndexGrowsAtBothEnds(t *testing.T) {
	l := newLog(1).grow(10)
	x := start(t, l, Config{})
	x.knows("a", 0)
	l.grow(10)
	x.knows("a", 0)
	x.knows("b", 0)
	x.knows("c", 0)
	if hits, _, err := x.Find(t.Context(), pack.HashKey("a"), 3, ledger.Mark{Position: 8}, 9); err != nil || len(hits) != 3 {
		t.Errorf("from 3 up to 8, a is at %v (%v); want 3, 4 and 7", hits, err)
	}
}

func TestAnIndexReachesDownToAGapThatHasLostItsHeaders(t *testing.T) {
	l := newLog(1).grow(10)
	l.held, l.headless = 5, true
	above := l.log.Block(5).First
	x := start(t, l, Config{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if hits, from, err := x.Find(ctx, pack.HashKey("b"), above, l.mark(), 99); err != nil || from != above || len(hits) != 7 {
		t.Fatalf("above the gap, b is at %v, complete from %d (%v)", hits, from, err)
	}
	short, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	if _, from, err := x.Find(short, pack.HashKey("b"), 0, l.mark(), 99); !errors.Is(err, ErrNotReady) {
		t.Fatalf("the gap is not written off, and a lookup is complete from %d (%v)", from, err)
	}
	l.set(func() { l.writtenOff = true })
	x.knows("a", above)
}

func TestAnIndexThatIsBeingBuiltGivesNoShortAnswer(t *testing.T) {
	l := newLog(1).grow(10)
	l.held = 5
	x := start(t, l, Config{})
	for _, end := x.Covered(); end == 0; _, end = x.Covered() {
		time.Sleep(time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if hits, _, err := x.Find(ctx, pack.HashKey("a"), 0, l.mark(), 99); !errors.Is(err, ErrNotReady) {
		t.Errorf("it found %v (%v)", hits, err)
	}
	if position, lost := x.advance(pack.HashKey("a"), ledger.Mark{Position: 1}); position != 1 || lost {
		t.Errorf("it moved a mark over a hole, to %d", position)
	}
	l.set(func() { l.held = 0 })
	x.knows("a", 0)
}

func TestAnIndexSaysWhereItIsCompleteFrom(t *testing.T) {
	l := newLog(1).grow(10)
	kept, forgetful := start(t, l, Config{Retain: 10}), start(t, l, Config{Retain: 10, Forgets: always})
	kept.knows("a", 0)
	forgetful.knows("a", 30)
	l.grow(1)
	forgetful.knows("a", 34)
	l.skipTo(1 << stretchBits).grow(3)
	kept.knows("a", 0) // it has no store
	forgetful.knows("a", 1<<stretchBits+2)

	l = newLog(1).grow(10)
	l.gone = 5 // the first block has no entries
	start(t, l, Config{}).knows("a", 12)
}

func TestAMarkMovesOnlyOverPositionsWithoutTheKey(t *testing.T) {
	l := newLog(1).grow(1)
	l.add("c", "", "d")
	x := start(t, l.grow(1), Config{})
	x.knows("c", 0)
	for _, c := range []struct {
		since ledger.Mark
		want  ledger.Position
		lost  bool
	}{
		{ledger.Mark{Position: 0}, 4, true},
		{ledger.Mark{Position: 4}, 4, true},
		{ledger.Mark{Position: 5}, 11, false},
		{ledger.Mark{Position: 12}, 12, false},
		{ledger.Mark{Era: 1}, 0, false},
	} {
		if got, lost := x.advance(pack.HashKey("c"), c.since); got != c.want || lost != c.lost {
			t.Errorf("the mark %v became %d, %v; want %d, %v", c.since, got, lost, c.want, c.lost)
		}
	}
}

func TestAnIndexIsKeptOnceItHasBeenAsked(t *testing.T) {
	l, config := newLog(1).grow(3), Config{fs: vfs.NewMem(), Wanted: func() bool { return false }}
	x := start(t, l, config)
	x.knows("a", 0)
	l.grow(1)
	x.knows("a", 0)
	x.stop()
	x = start(t, l.grow(1), config)
	for _, end := x.Covered(); end < l.mark().Position; _, end = x.Covered() {
		time.Sleep(time.Millisecond)
	}
}

func TestAnIndexSurvivesPowerLoss(t *testing.T) {
	l, fs := newLog(1).grow(5), vfs.NewCrashableMem()
	for seed := range uint64(20) {
		x := start(t, l, Config{fs: fs})
		x.knows("a", 0)
		flush(t, x.table)
		flushed := l.log.Head().Height
		l.grow(2)
		x.knows("b", 0)
		_, _ = x.table.flush() // the power fails somewhere in it
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed * 5), RNG: rand.New(rand.NewPCG(seed, 0))})
		x.stop()
		l.set(func() { l.gone = flushed + 1 }) // so it could not be built again
	}
}

func TestADamagedIndexIsBuiltAgain(t *testing.T) {
	for name, damage := range map[string]func(dir string) error{
		"lost":          os.RemoveAll,
		"tables gone":   eachFile("*.sst", os.Remove),
		"tables rotten": eachFile("*.sst", flipByte(20)),
		"manifest":      eachFile("MANIFEST*", flipByte(60)),
		"manifest cut":  eachFile("MANIFEST*", func(path string) error { return os.Truncate(path, 80) }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, config := newLog(1).grow(5), Config{Dir: filepath.Join(t.TempDir(), "index")}
			x := start(t, l, config)
			x.knows("a", 0)
			flush(t, x.table)
			x.stop()
			if err := damage(config.Dir); err != nil {
				t.Fatal(err)
			}
			start(t, l.grow(1), config).knows("a", 0)
		})
	}
}

func eachFile(pattern string, do func(path string) error) func(string) error {
	return func(dir string) error {
		paths, err := filepath.Glob(filepath.Join(dir, pattern))
		if len(paths) == 0 {
			return fmt.Errorf("there is no %s", pattern)
		}
		for _, path := range paths {
			err = errors.Join(err, do(path))
		}
		return err
	}
}

func flipByte(at int) func(string) error {
	return func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[at] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
}

func TestAnIndexOfAnotherHistoryIsBuiltAgain(t *testing.T) {
	for _, seed := range []uint64{1, 2} { // another branch of the same log, and another log
		config := Config{fs: vfs.NewMem()}
		x := start(t, newLog(1).grow(2), config)
		x.knows("a", 0)
		x.stop()
		other := newLog(seed)
		other.add("c", "a")
		start(t, other.grow(3), config).knows("a", 0)
	}
}

// A fullFS has no room for a new file while full is set.
type fullFS struct {
	vfs.FS
	full    atomic.Bool
	refused chan struct{}
}

func (fs *fullFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.full.Load() {
		select {
		case fs.refused <- struct{}{}:
		default:
		}
		return nil, &os.PathError{Op: "open", Path: name, Err: syscall.ENOSPC}
	}
	return fs.FS.Create(name, category)
}

func TestAFullDiskOnlyDelaysTheIndex(t *testing.T) {
	l, fs := newLog(1).grow(2), &fullFS{FS: vfs.NewMem(), refused: make(chan struct{}, 1)}
	x := start(t, l, Config{fs: fs})
	x.knows("a", 0)
	fs.full.Store(true)
	_, _ = x.table.flush()
	<-fs.refused
	for x.Problem() == nil {
		time.Sleep(time.Millisecond)
	}
	fs.full.Store(false)
	l.grow(1)
	x.knows("a", 0)
}

func TestRetentionDropsWholeStretches(t *testing.T) {
	table, err := openTable(vfs.NewMem(), "index")
	if err != nil {
		t.Fatal(err)
	}
	defer table.close()
	const stretch = 1 << stretchBits
	key, all := pack.HashKey("a"), coverage{End: 3 * stretch}
	rows := []row{{key, Hit{stretch - 1, 1}}, {key, Hit{stretch, 2}}, {key, Hit{2*stretch + 7, 3}}}
	count := func(old, c coverage, add []row) int {
		err := errors.Join(table.write(add, old, c), table.write(nil, c, all))
		hits, _, failed := table.find(key, 0, noEnd, 9)
		if err != nil || failed != nil {
			t.Fatal(err, failed)
		}
		return len(hits)
	}
	if before, after := count(all, all, rows), count(all, coverage{From: stretch + 1, End: all.End}, nil); before != 3 || after != 2 {
		t.Errorf("there were %d rows and then %d, want 3 and 2", before, after)
	}
}

// The index has a ghost, and the node does not: it lost that block in a power cut, or has skipped to the true log.
func TestAnIndexAnswersNothingFromAGhost(t *testing.T) {
	for _, name := range []string{"after a restart", "after a snapshot"} {
		t.Run(name, func(t *testing.T) {
			l, truth, config := newLog(1).grow(1), newLog(1).grow(1), Config{fs: vfs.NewMem()}
			l.add("d")
			truth.add("c")
			mark := truth.mark()
			x := start(t, l, config)
			x.knows("d", 0)
			if name == "after a restart" {
				flush(t, x.table)
				x.stop()
				x = start(t, truth, config)
			} else {
				truth.grow(3)
				l.set(func() { l.log, l.held = truth.log, truth.log.Head().Height })
			}
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			if hits, _, err := x.Find(ctx, pack.HashKey("c"), 0, mark, 9); err == nil && len(hits) == 0 {
				t.Error("a lookup says that the patient has no order")
			}
			if position, lost := x.advance(pack.HashKey("c"), ledger.Mark{}); position > 0 && !lost {
				t.Error("a condition passes over the patient's order")
			}
			l.set(func() { l.keys, l.held = truth.keys, 0 })
			x.knows("c", 0)
		})
	}
}
