package blockstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A story is the history of one node: it follows, has a tail superseded, and installs a snapshot.
type story struct {
	log    *ledgertest.Log
	groups [][]chain.Write
	skip   ledger.Height
}

func newStory() *story {
	log := newLog(6)
	first := log.Checkpoint() // 7
	grow(log, 9)
	superseded := grow(log.Fork(), 12)
	charter := log.ByPromises(log.Seat(1), log.Group(0, 1, 2))
	log.Open(charter) // 10
	grow(log, 20)
	second := log.Checkpoint() // 21
	grow(log, 26)
	return &story{log: log, skip: second.Height, groups: [][]chain.Write{
		{hardState("a"), {Charter: log.Charters[0]}},
		committed(log, 1, 3),
		slices.Concat(blocks(log, 4, 6), []chain.Write{hardState("b")}, blocks(log, 7, 8)),
		{{Commit: log.Span(4, 7)}, {Snapshot: first}},
		slices.Concat(blocks(log, 9, 9), blocks(superseded, 10, 12)),
		slices.Concat([]chain.Write{hardState("c"), {Charter: charter}}, blocks(log, 10, 11)),
		append(blocks(log, 12, 14), chain.Write{Commit: log.Span(8, 12)}),
		slices.Concat(installSnapshot(log, second), blocks(log, 22, 22)),
		{{Commit: log.Span(22, 22)}, hardState("d")},
		committed(log, 23, 24),
		blocks(log, 25, 26),
	}}
}

// A view is what the core relies on after a start.
type view struct {
	hardState string
	charters  int
	tip       ledger.Tip
	committed ledger.Height // the highest that can be replayed
}

func viewOf(durable *chain.Disk) view {
	return view{string(durable.HardState), len(durable.StoredCharters), tipOf(durable), committedHeights(durable).High}
}

// views returns the view after each prefix of the writes, beginning with the empty one.
func (s *story) views() []view {
	views := []view{{}}
	for _, w := range slices.Concat(s.groups...) {
		switch v := views[len(views)-1]; {
		case w.HardState != nil:
			v.hardState = string(w.HardState)
			views = append(views, v)
		case w.Charter != nil:
			v.charters++
			views = append(views, v)
		case w.Block != nil:
			v.tip = w.Block.Tip()
			views = append(views, v)
		case w.Commit != nil && w.Commit.Blocks[0].Height == v.committed+1:
			v.committed = w.Commit.Certificate.Tip.Height
			views = append(views, v)
		case w.Snapshot != nil:
			v.committed = max(v.committed, w.Snapshot.Height)
			views = append(views, v)
		default:
			views = append(views, v)
		}
	}
	return views
}

func TestCrashAtEveryWriteKeepsAPrefix(t *testing.T) { crashAtEveryWrite(t, vfs.NewMem()) }

func TestCrashAtEveryWriteToBlanksKeepsAPrefix(t *testing.T) {
	fs := vfs.NewMem()
	pool := disk.NewPool(disk.Folder{FS: fs, Dir: testDir}, testSegmentBytes)
	check(t, pool.MakeBlanks(4*testSegmentBytes))
	crashAtEveryWrite(t, fs)
}

func crashAtEveryWrite(t *testing.T, fs *vfs.Mem) {
	type crash struct {
		fs     *vfs.Mem
		synced int64
		held   Ranges
	}
	var (
		story   = newStory()
		random  = rand.New(rand.NewPCG(1, 2))
		mu      sync.Mutex
		crashes []crash
		synced  atomic.Int64
		claimed atomic.Pointer[Ranges]
	)
	claimed.Store(&Ranges{})
	fs.Intercept(func(string) error {
		mu.Lock()
		defer mu.Unlock()
		half, most := func() bool { return random.IntN(2) == 0 }, func() bool { return random.IntN(8) > 0 }
		for _, keep := range []func() bool{keepNone, keepAll, half, most} {
			n, held := synced.Load(), *claimed.Load()
			crashes = append(crashes, crash{fs.Crash(keep), n, held})
		}
		return nil
	})
	r := openRig(t, story.log, fs)
	claim := func(held Ranges) { claimed.Store(&held) }
	for i, group := range story.groups {
		r.sync(group...)
		synced.Add(int64(len(group)))
		switch claim(r.Inventory().Held); i {
		case 3, 9:
			r.settle()
		case 5:
			r = r.reopen()
		case 8:
			check(t, r.Fill(chainOf(story.log, 15, story.skip-1)))
			r.wantHeld(Range{Low: 1, High: 22})
			claim(Ranges{{Low: story.skip, High: 22}})
			r.settle()
			check(t, r.Drop(story.skip))
		}
	}
	check(t, r.Close())

	views := story.views()
	for i, c := range crashes {
		after := openRig(t, story.log, c.fs)
		if got := viewOf(after.durable); !slices.Contains(views[c.synced:], got) {
			t.Fatalf("crash %d, after %d synced writes: found %+v, which is no later prefix", i, c.synced, got)
		}
		check(t, after.Check())
		for _, held := range c.held {
			after.wantReadable(held.Low, held.High)
		}
		if again := after.reopen(); viewOf(again.durable) != viewOf(after.durable) {
			t.Fatalf("crash %d: a second start found %+v, the first %+v", i, viewOf(again.durable), viewOf(after.durable))
		} else {
			check(t, again.Close())
		}
	}
	t.Logf("%d crashes", len(crashes))
}

// disksOf returns what the story leaves if the node is shut down, and if it loses power.
func disksOf(t *testing.T, story *story) map[string]*vfs.Mem {
	r := openRig(t, story.log, vfs.NewMem())
	r.filing.Lock() // so that the journal must be replayed
	for _, group := range story.groups {
		r.sync(group...)
	}
	// A bad last write counts as torn, so the last one here says nothing new.
	r.sync(chain.Write{Charter: story.log.Charters[0]})
	crashed := r.fs.Crash(keepNone)
	r.filing.Unlock()
	check(t, r.Close())
	return map[string]*vfs.Mem{"shut down": r.fs, "crashed": crashed}
}

// checkDamaged requires that a damaged disk opens, gives no wrong block, and
// after a scrub claims nothing that it lacks.
func checkDamaged(t *testing.T, story *story, fs *vfs.Mem, what string) view {
	t.Helper()
	r := openRig(t, story.log, fs)
	defer r.Close()
	for _, span := range r.durable.Committed {
		if err := checkSpan(story.log, &span, span.Blocks[0].Height); err != nil {
			t.Fatalf("%s: %v", what, err)
		}
	}
	for _, b := range r.durable.Pending {
		if story.log.Lineage.CheckProposal(&b.Proposal) != nil || b.CheckBody() != nil {
			t.Fatalf("%s: pending block %d is damaged", what, b.Height)
		}
	}
	r.scrubAll()
	inventory := r.Inventory()
	for h := ledger.Height(1); h <= inventory.Top.Height; h++ {
		want := story.log.Block(h)
		if inventory.Held.Has(h) {
			if chain, err := r.ReadChain(Range{Low: h, High: h}, want.Hash(), 1); err != nil || !sameBlock(chain.Blocks[0], want.Block) {
				t.Fatalf("%s: claims block %d and cannot give it: %v", what, h, err)
			}
		}
		if inventory.Proven.Has(h) {
			if p, err := r.Proposal(h); err != nil || *p != want.Proposal {
				t.Fatalf("%s: claims the evidence of block %d and cannot give it: %v", what, h, err)
			}
		}
	}
	return viewOf(r.durable)
}

func TestFlippedBitNeverMisleads(t *testing.T) {
	const stride = 53 // less than any record
	story := newStory()
	want := story.views()[len(story.views())-1]
	for how, fs := range disksOf(t, story) {
		flips, silenced := 0, 0
		for name, data := range files(fs) {
			for at := 0; at < len(data); at += stride {
				if !slices.ContainsFunc(data[at:min(at+stride, len(data))], func(b byte) bool { return b != 0 && b != '.' }) {
					continue // padding, or more of one payload
				}
				damaged, what := fs.Crash(keepAll), fmt.Sprintf("%s, bit flipped at %d of %s", how, at, name)
				flipBit(t, damaged, name, at)
				got := checkDamaged(t, story, damaged, what)
				if flips++; got.hardState == "" {
					silenced++
				} else if got.hardState != want.hardState || got.tip != want.tip {
					t.Fatalf("%s: speaks from %+v, but had synced %+v", what, got, want)
				}
			}
		}
		if t.Logf("%s: %d flips, %d silenced the node", how, flips, silenced); silenced == 0 || silenced > flips/8 {
			t.Errorf("only the two uncertified blocks and the hard state should silence it")
		}
	}
}

func TestTruncationLeavesAnOlderDiskAtWorst(t *testing.T) {
	story := newStory()
	views := story.views()
	for how, fs := range disksOf(t, story) {
		for name, data := range files(fs) {
			for size := -1; size < len(data); size += 1 + len(data)/12 {
				damaged, what := fs.Crash(keepAll), fmt.Sprintf("%s, %s cut to %d", how, name, size)
				if size < 0 {
					check(t, damaged.Remove(testDir+"/"+name))
				} else {
					setFile(t, damaged, name, data[:size])
				}
				// After a crash, a cut at the journal's end cannot be told from a backup.
				possible := views[len(views)-1:]
				if how == "crashed" {
					possible = views
				}
				got := checkDamaged(t, story, damaged, what)
				if got.hardState != "" && !slices.ContainsFunc(possible, func(v view) bool { return v.hardState == got.hardState && v.tip == got.tip }) {
					t.Fatalf("%s: speaks from %+v", what, got)
				}
			}
		}
	}
}
