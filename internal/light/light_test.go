package light

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/feed"
	"example.com/kestrel/internal/feed/feedtest"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/ledger"
)

const (
	ours   = "hospital-n1"
	theirs = "hospital-n2"
)

// A branch is a signed log, and what most of its acceptors say that each block owes the hospital. They may lie.
type branch struct {
	mu    sync.Mutex
	log   *ledgertest.Log
	owes  [][]ledger.Position // by height, from 1
	feeds *feedtest.Memory
}

func newBranch(log *ledgertest.Log, owes [][]ledger.Position) *branch {
	b := &branch{log: log, owes: make([][]ledger.Position, len(log.Blocks))}
	copy(b.owes, owes)
	b.feeds = feedtest.NewMemory(log.ID, []ed25519.PrivateKey{log.Nodes[0].Private, log.Nodes[1].Private}...)
	for i, block := range log.Blocks {
		b.feeds.Add(&block.Header, map[string][]ledger.Position{ours: b.owes[i]})
	}
	return b
}

func (b *branch) fork() *branch {
	b.mu.Lock()
	defer b.mu.Unlock()
	return newBranch(b.log.Fork(), b.owes)
}

// add makes a block of one entry, or of none if it has no origin.
func (b *branch) add(origin, key string, isOwed bool) *ledger.Header {
	b.mu.Lock()
	defer b.mu.Unlock()
	var entries []ledger.Entry
	if origin != "" {
		entries = append(entries, ledger.Entry{Origin: origin, System: "s", Writer: fmt.Sprint("w", len(b.owes)), Sequence: 1, Key: key, Payload: []byte("order")})
	}
	block := b.log.Add(state.Controls{}, entries...)
	var positions []ledger.Position
	if isOwed {
		positions = append(positions, block.First)
	}
	b.owes = append(b.owes, positions)
	b.feeds.Add(&block.Header, map[string][]ledger.Position{ours: positions})
	return &block.Header
}

func (b *branch) listAfter(after ledger.Height, tick *feed.Tick) []byte {
	list := owed.List{Witness: owed.Witness{WitnessedFeed: tick.WitnessedFeed, Commit: *b.log.Commit(tick.Root.Height, tick.Root.Height), Proof: tick.Prove(ours)}}
	for h := tick.Root.After + 1; h <= tick.Root.Height; h++ {
		if h <= after {
			list.Start = list.Start.Add(b.owes[h-1])
		} else if len(b.owes[h-1]) > 0 {
			list.Blocks = append(list.Blocks, b.owes[h-1])
		}
	}
	return ledger.Marshal(&list)
}

// page returns the response that follows a height, of at most 500 blocks.
func (b *branch) page(after ledger.Height, tick *feed.Tick) *api.FeedResponse {
	b.mu.Lock()
	defer b.mu.Unlock()
	last := min(tick.Root.Height, after+500)
	var receipts []ledger.Receipt
	for _, position := range slices.Concat(b.owes[after:last]...) {
		receipts = append(receipts, *b.log.Receipt(position))
	}
	return &api.FeedResponse{Owed: b.listAfter(after, tick), Blocks: uint32(last - after), Selection: api.SelectionIn(b.log.Commit(after+1, last), receipts)}
}

// A source serves a branch.
type source struct {
	api.UnimplementedLogHandler
	branch atomic.Pointer[branch]
	skips  atomic.Bool
	lacks  atomic.Uint64          // the blocks up to this height
	own    atomic.Pointer[branch] // by which it answers CompareFeeds, if at all
	calls  atomic.Int64           // of Feed
}

func (s *source) Feed(ctx context.Context, req *api.FeedRequest, to *connect.ServerStream[api.FeedResponse]) error {
	s.calls.Add(1)
	b := s.branch.Load()
	for after := ledger.Height(req.After); b != nil && b == s.branch.Load() && ctx.Err() == nil; {
		res := new(api.FeedResponse)
		beat, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		tick, err := b.feeds.Next(beat, after)
		cancel()
		if err == nil && (s.skips.Load() || uint64(after) < s.lacks.Load()) {
			b.mu.Lock()
			defer b.mu.Unlock()
			return to.Send(&api.FeedResponse{Skips: true, Owed: b.listAfter(tick.Root.Height, tick)})
		} else if err == nil {
			res = b.page(after, tick)
		}
		if err := to.Send(res); err != nil {
			return err
		}
		after += ledger.Height(res.Blocks)
	}
	return errors.New("it is down")
}

func (s *source) CompareFeeds(context.Context, *api.CompareFeedsRequest) (*api.CompareFeedsResponse, error) {
	res := new(api.CompareFeedsResponse)
	if b := s.own.Load(); b != nil {
		tick, _ := b.feeds.Newest()
		res.Root = ledger.Marshal(&tick.Root)
	}
	return res, nil
}

// A rig is a light node with three sources.
type rig struct {
	*testing.T
	*branch
	node     *Node
	stop     func()
	sources  [3]source
	reach    []Source
	forks    atomic.Int64
	excess   atomic.Int64
	revoked  ledger.Key
	released api.Releases
	unproved atomic.Bool // the sources have dropped their old headers
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{T: t, branch: newBranch(ledgertest.New(1, 3, 0), nil)}
	for i := range r.sources {
		_, handler := api.NewLogHandler(&r.sources[i])
		web := httptest.NewServer(handler)
		t.Cleanup(web.Close)
		r.reach = append(r.reach, Source{LogClient: api.NewLogClient(&http.Client{Transport: web.Client().Transport}, web.URL), Key: ledger.Key{byte(i)}})
	}
	r.serve(r.branch)
	r.node = New(Config{FS: vfs.NewMem(), Dir: "store", Hospital: ours, Lineage: r.log.Lineage, Logger: slog.New(slog.DiscardHandler), Excess: func(int64) int64 { return r.excess.Load() }})
	r.start()
	t.Cleanup(func() { r.stop() })
	return r
}

func (r *rig) start() {
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	r.node = New(r.node.Config)
	running.Go(func() { r.node.Run(ctx, r) })
	r.stop = func() {
		cancel()
		running.Wait()
	}
}

func (r *rig) serve(b *branch) {
	for i := range r.sources {
		r.sources[i].branch.Store(b)
	}
}

func (r *rig) Acceptors() []Source      { return slices.Clone(r.reach) }
func (*rig) Replicas([][]byte) []Source { return nil }
func (r *rig) Forked(...*ledger.Commit) { r.forks.Add(1) }
func (r *rig) Crowding() time.Duration  { return 0 }

func (r *rig) ReleasedBy(key ledger.Key, h ledger.Height) bool { return r.released.By(key, h) }

func (r *rig) Barred(key ledger.Key) bool { return key == r.revoked && key != ledger.Key{} }

func (r *rig) Judge(_ context.Context, _ api.LogClient, c *ledger.Commit) error {
	return r.node.Lineage.JudgeCommit(c)
}

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), 2*time.Minute)
	defer cancel()
	for !done() {
		if !await.Sleep(ctx, await.PollEvery) {
			r.Fatalf("waited for %s: %+v", what, r.node.Figures())
		}
	}
}

func (r *rig) awaitBlock(block *ledger.Header) {
	r.Helper()
	r.await(fmt.Sprint("block ", block.Height), func() bool { v := r.node.View(); return v.Witness != nil && *v.Block() == *block })
}

// wantStore requires that the store has what a branch owes from a position on, with receipts and lists that verify.
func (r *rig) wantStore(b *branch, from ledger.Position) {
	r.Helper()
	v := r.node.View()
	height, err := v.Locate(from)
	var given []ledger.Position
	for err == nil && height <= v.Root.Height {
		page, witness, err := v.Read(height, from, 1<<62, 1)
		if err != nil {
			r.Fatal(err)
		}
		list, err := v.List(height, witness)
		if err != nil || list.Check(r.node.Lineage, ours, nil) != nil || !list.Covers(page.Last()) {
			r.Fatalf("the list from block %d is bad: %v", height, err)
		}
		for i := range page.Receipts {
			if err := r.node.Lineage.CheckReceipt(&page.Receipts[i]); err != nil {
				r.Fatal(err)
			}
			given = append(given, page.Receipts[i].Position)
		}
		height = page.Last().Height + 1
	}
	want := slices.DeleteFunc(slices.Concat(b.owes...), func(p ledger.Position) bool { return p < from })
	if err != nil || !slices.Equal(given, want) {
		r.Fatalf("the store has %v, want %v: %v", given, want, err)
	}
}

func TestARestoreCutsTheStoreToTheEpochBeforeItsBase(t *testing.T) {
	r := newRig(t)
	r.serve(nil)
	r.add(ours, "ann", true)
	r.add(theirs, "bob", false)
	for len(r.owes) < ledger.FeedEpoch-1 {
		r.add("", "", false)
	}
	r.add(theirs, "ann", true)
	r.add(theirs, "ann", true)
	restored := r.fork()
	r.serve(r.branch)
	r.awaitBlock(r.add(ours, "given up", true))
	r.wantStore(r.branch, 0)
	before := r.node.View()

	r.serve(nil)
	group := restored.log.Group(0, 1, 2)
	charter := restored.log.ByRecovery(nil, group[0], group, group)
	restored.log.Open(charter)
	if err := r.node.Lineage.Add(charter); err != nil || before.Usable() {
		t.Fatalf("a view of the earlier era may still be read: %v", err)
	}
	r.await("the cut", func() bool { return r.node.Figures().Height == ledger.FeedEpoch })
	if _, _, err := before.Read(1, 0, 9, 1); !errors.Is(err, ErrCut) {
		t.Errorf("a read from before the cut goes on: %v", err)
	}
	restored = restored.fork()
	restored.add(theirs, "given up", false)
	last := restored.add(theirs, "ann", true)
	r.serve(restored)
	r.awaitBlock(last)
	r.wantStore(restored, 0)

	r.stop()
	r.start()
	r.awaitBlock(last)
	r.wantStore(restored, 1)

	// A full disk then takes the first epoch, and the store goes on from that epoch's end.
	r.excess.Store(1)
	r.await("the drop", func() bool { _, err := r.node.View().Locate(2); return err != nil })
	r.stop()
	r.start()
	r.awaitBlock(restored.add(theirs, "ann", true))
	r.wantStore(restored, 3)
}

func TestARootThatMostAcceptorsHaveFalsifiedIsDisputed(t *testing.T) {
	for name, lie := range map[string]func(*rig, *branch){
		"it hides the node's own pack": func(r *rig, lying *branch) {
			block := lying.add(ours, "ann", false)
			r.node.NoteOwn(block, block.First, 1)
		},
		"it adds an entry that no one else can be owed": func(_ *rig, lying *branch) { lying.add(theirs, "", true) },
		"it hides another's entry, and one node is honest": func(r *rig, lying *branch) {
			honest := lying.fork()
			honest.add(theirs, "ann", true)
			lying.add(theirs, "ann", false)
			r.sources[2].own.Store(honest)
			r.sources[2].skips.Store(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.sources[1].own.Store(r.branch)
			r.awaitBlock(r.add(ours, "ann", true))
			if dispute := r.node.Figures().Dispute; dispute != "" {
				t.Fatal(dispute)
			}
			lying := r.fork()
			lie(r, lying)
			r.serve(lying)
			r.await("a dispute", func() bool { return r.node.Figures().Dispute != "" })
			r.wantStore(r.branch, 0)
		})
	}
}

func TestAHeaderOfAnotherBranchRaisesTheAlarm(t *testing.T) {
	r := newRig(t)
	r.add(ours, "ann", true)
	other := r.fork()
	r.awaitBlock(r.add(theirs, "ann", true))
	other.add(theirs, "bob", false)
	other.add(ours, "cy", true)
	r.serve(other)
	r.await("the alarm", func() bool { return r.forks.Load() > 0 })
	r.wantStore(r.branch, 0)
}

func TestOnlyMostSourcesCanMakeTheStoreBeginAgain(t *testing.T) {
	r := newRig(t)
	r.awaitBlock(r.add(ours, "ann", true))
	had := r.fork()
	r.stop()
	r.serve(nil)
	r.start()
	r.sources[0].skips.Store(true)
	r.sources[0].branch.Store(r.branch)
	skipped := r.add(theirs, "ann", true)
	calls := r.sources[0].calls.Load()
	r.await("two rounds of the sources", func() bool { return r.sources[0].calls.Load() > calls+2 })
	r.wantStore(had, 0)

	r.sources[1].skips.Store(true)
	r.sources[1].branch.Store(r.branch)
	r.awaitBlock(skipped)
	if _, err := r.node.View().Locate(skipped.First); err == nil {
		t.Fatal("the store claims an entry that it has skipped")
	} else if page, _, err := r.node.View().Read(1, 0, 9, 1); err != nil || len(page.Receipts) != 1 || r.node.Lineage.CheckReceipt(&page.Receipts[0]) != nil {
		t.Fatalf("the store has lost the entry from before the gap: %v", err)
	}
	r.sources[0].skips.Store(false)
	r.sources[1].skips.Store(false)
	r.add(theirs, "bob", false)
	r.awaitBlock(r.add(theirs, "ann", true))
	r.wantStore(r.branch, skipped.End())
}
