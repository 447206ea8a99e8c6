// Package light keeps a hospital's node up to date with no outlines. The node takes every header, the roots that most acceptors
// have signed, and the entries that its hospital is owed, from one full node at a time. docs/design/scale.md has the reasons.
//
//	light.go    the node's store, and the View of it that readers are given
//	follow.go   takes the feed from one source after another
//	take.go     checks each response, and stores it
//	compare.go  shows the roots to the other full nodes in turn, and so finds a source that lags
//	branch.go   vets the blocks below a gap after a recovery
//	keys.go     finds the store's entries by key; charts.go says when those are a patient's whole chart
//	folder.go   turns a scoped replica's data folder into a light node's
//	own.go      keeps the node's own packs until the feed places them, and checks that it does; own_spill.go keeps a backlog of them on the disk
//
// The invariant: a View ends at a witnessed root whose block is on the store's own chain, and the store has every entry that the root says is owed.
// Complete blocks leave the store only for age, for room, by damage, or because a recovery has given them up, and then their entries
// are set aside first. Where no source can go on from its tip,
// the store leaves a gap, and reads of that gap are passed on.
package light

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// saveEvery bounds what a power loss undoes. The node then takes those blocks again.
	saveEvery = 10 * time.Second
	dayMillis = uint64(24 * time.Hour / time.Millisecond)
)

// Config is what a light node needs of its machine.
type Config struct {
	FS       vfs.FS
	Dir      string
	Hospital string
	Lineage  *ledger.Lineage
	Logger   *slog.Logger
	// Excess returns how many bytes should go, of a store that takes so many.
	Excess func(bytes int64) int64
}

// A Source is a full node.
type Source struct {
	api.LogClient
	Key     ledger.Key
	Name    string
	Replica bool
}

// A Cluster is the rest of the log's nodes, as the node's server knows them.
type Cluster interface {
	// Acceptors lists those that may be called, in an order that differs from node to node.
	Acceptors() []Source
	// Replicas is the same for the full replicas among some encoded node infos.
	Replicas(nodeInfos [][]byte) []Source
	// Judge requires a commit that may be acted on, and compares it with the others that the node has seen.
	Judge(context.Context, api.LogClient, *ledger.Commit) error
	// ProveKept requires a descent from the latest era to a block of an earlier one.
	ProveKept(context.Context, api.LogClient, *ledger.Header) error
	// Forked is given two commits that cannot both be in the log.
	Forked(...*ledger.Commit)
	// Barred reports whether a node's key is known to be revoked or convicted.
	Barred(ledger.Key) bool
	// Crowding is the gap between packs that the acceptors ask for, which is 0 unless very many hospitals write at once.
	Crowding() time.Duration
	// ReleasedBy reports whether a leaver is said to have been released by the block at a height.
	ReleasedBy(ledger.Key, ledger.Height) bool
}

// A Node is safe for concurrent use.
type Node struct {
	Config
	keys  keyTable
	own   ownPacks
	hurry await.Signal

	mu    sync.RWMutex // held for reading while the store is read, and for writing while it loses blocks
	store *chartstore.Store
	cuts  uint64 // how often it has lost its top

	view    atomic.Pointer[View]
	vetted  atomic.Pointer[vetting]
	behind  atomic.Bool
	dispute atomic.Pointer[string]
	leftFor atomic.Pointer[string] // why the last source was left
	counts  counts
}

// New does no I/O.
func New(config Config) *Node {
	n := &Node{Config: config, hurry: await.NewSignal()}
	n.own.made, n.own.full = map[ledger.Hash]*madePack{}, await.NewSignal()
	n.view.Store(&View{node: n, moved: make(chan struct{})})
	return n
}

// Run keeps the store until ctx ends. The store may have the last copy of an entry, so it is deleted only if it is damaged.
func (n *Node) Run(ctx context.Context, cluster Cluster) {
	for ctx.Err() == nil {
		err := n.keep(ctx, cluster)
		if err == nil || ctx.Err() != nil {
			continue
		}
		n.behind.Store(true)
		if !chartstore.IsDamage(err) {
			n.leftFor.Store(new("its own store: " + err.Error()))
			n.Logger.Warn("opening this node's store again; reads are passed on meanwhile", "why", err)
		} else {
			n.Logger.Warn("filling this node's store again", "why", err)
			_ = n.FS.RemoveAll(n.Dir) // if it fails, so does the next open
		}
		await.Sleep(ctx, pace.SlowestRetry)
	}
}

func (n *Node) keep(ctx context.Context, cluster Cluster) error {
	store, err := chartstore.Open(n.FS, n.Dir)
	if err != nil {
		return err
	}
	defer store.Close()
	store.SetAsideIn(n.FS, n.FS.PathJoin(n.FS.PathDir(n.Dir), chartstore.AsideFolder))
	if store.Coverage().Log != n.Lineage.ID() {
		_ = store.CutTo(nil) // a failure ends the store
	}
	_ = n.cut(nil, func() error { n.store = store; return nil }) // that cannot fail
	defer n.cut(nil, func() error { n.store = nil; return nil }) //nolint:errcheck // that cannot fail

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(store.Failed(), cancel)()
	f := &follower{Node: n, cluster: cluster, heeded: n.Lineage.Latest()}
	if err := f.cutBack(chartstore.Top); err != nil {
		return err
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { f.compare(ctx) })
	tasks.Go(func() { f.passHurry(ctx) })
	tasks.Go(func() { f.keepVetting(ctx) })
	tasks.Go(func() { n.tend(ctx) })
	tasks.Go(func() { n.keepKeys(ctx) })
	tasks.Go(func() { n.keepSpilling(ctx) })
	f.follow(ctx)
	tasks.Wait()
	f.saveWitness()
	return context.Cause(store.Failed())
}

// cut makes a change after which the store ends at a witness, or is empty. No earlier view can be read again.
func (n *Node) cut(to *owed.Witness, change func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts++
	err := change()
	if err != nil {
		to = nil
	}
	n.publish(to)
	return err
}

// publish is called by one goroutine at a time, which is also the only one that cuts.
func (n *Node) publish(w *owed.Witness) {
	close(n.view.Swap(&View{node: n, Witness: w, cuts: n.cuts, moved: make(chan struct{})}).moved)
}

// tend drops the epochs that are older than the scope's period, or that the disk has no room for.
func (n *Node) tend(ctx context.Context) {
	store := n.store
	for savedAt := time.Now(); await.Sleep(ctx, await.Aligned(pace.SlowestRetry)); {
		n.counts.bytes.Store(store.Bytes() + n.keys.bytes.Load())
		if v := n.View(); v.Witness != nil {
			_ = v.reading(func(s *chartstore.Store) error { s.DropRegained(); return nil }) // a later view follows a cut
			var floor ledger.Height
			expired := func(h *ledger.Header) (bool, error) { return h.Time < v.Root.Horizon*dayMillis, nil }
			if first := store.First(); first != nil && first.Time < v.Root.Horizon*dayMillis {
				floor, _ = store.Last(expired) // a failure ends the store
			}
			if excess := n.Excess(n.counts.bytes.Load()); excess > 0 {
				floor = max(floor, store.FloorToFree(excess)+ledger.FeedEpoch-1)
			}
			floor = min(floor, v.Root.Height) / ledger.FeedEpoch * ledger.FeedEpoch
			if floor > store.Coverage().Floor {
				_ = v.exclusively(func() error { return store.DropBelow(floor) }) // likewise
			} else if first := store.First(); first != nil && first.Height < floor {
				_ = v.exclusively(func() error { return store.Shed(floor) }) // likewise
			}
		}
		if store.Backlog() > 0 && time.Since(savedAt) > saveEvery {
			store.Flush()
			savedAt = time.Now()
		}
	}
}

// MayHold reports whether a position is within the store's span, or the store is not open.
func (n *Node) MayHold(position ledger.Position) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.store == nil {
		return true
	}
	first := n.store.First()
	return first != nil && first.First <= position && position < n.store.Coverage().Tip.End()
}

// A View is the store as of one witnessed root.
type View struct {
	*owed.Witness // nil if the store is empty
	node          *Node
	cuts          uint64
	moved         chan struct{}
}

// View returns the latest.
func (n *Node) View() *View { return n.view.Load() }

// Moved is closed once there is a later view.
func (v *View) Moved() <-chan struct{} { return v.moved }

// Usable reports whether the view has a root of the latest era that the node knows of, and is not known to lag.
// The keys that such a root bars are up to date, unless the node is cut off.
func (v *View) Usable() bool {
	return v.Witness != nil && v.Root.Era == v.node.Lineage.Latest() && !v.node.behind.Load()
}

// Continues reports whether the view has all the blocks that an earlier one ended with. That has a witness.
// Those include the empty blocks that a commit had beyond its root, and a later era may have others there.
func (v *View) Continues(earlier *View) bool {
	return v.cuts == earlier.cuts && v.Root.Era == earlier.Root.Era
}

// ErrCut ends a read of a view whose blocks the store has since given up.
var ErrCut = errors.New("this node has given up some of its store: ask again")

func (v *View) reading(use func(*chartstore.Store) error) error {
	v.node.mu.RLock()
	defer v.node.mu.RUnlock()
	if v.Witness == nil || v.cuts != v.node.cuts {
		return ErrCut
	}
	return use(v.node.store)
}

func (v *View) exclusively(change func() error) error {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if v.cuts != v.node.cuts {
		return ErrCut
	}
	return change()
}

// Header returns that of a block up to the root's, or nil.
func (v *View) Header(height ledger.Height) (header *ledger.Header) {
	_ = v.reading(func(s *chartstore.Store) error {
		if height <= v.Root.Height && (height >= s.Coverage().Floor || v.readable(s, height).Has(height)) {
			header = s.Header(height)
		}
		return nil
	})
	return header
}

// Locate returns the first block that a read from a position needs, which may be the one after the root's.
// It fails if the store begins later, or has a gap there.
func (v *View) Locate(position ledger.Position) (height ledger.Height, _ error) {
	return height, v.reading(func(s *chartstore.Store) (err error) {
		if position >= v.Block().End() {
			height = v.Root.Height + 1
			return nil
		}
		var base ledger.Height // below it, a branch that was given up may have any positions
		if h := s.Header(s.Coverage().Floor); h != nil && h.End() <= position {
			base = h.Height
		}
		before, err := s.Last(func(h *ledger.Header) (bool, error) { return h.Height <= base || h.End() <= position, nil })
		height = before + 1
		if err != nil || before >= s.Coverage().Floor {
			return err
		}
		earlier := v.readable(s, height)
		if len(earlier) == 0 {
			return chartstore.ErrNotFed
		}
		height = earlier[0].Low
		if first := s.Header(height); first == nil || first.First > position || first.End() <= position {
			return chartstore.ErrNotFed
		}
		return nil
	})
}

// IsLastBeforeGap reports whether the store has a position, and then a gap before any other.
func (v *View) IsLastBeforeGap(position ledger.Position) (last bool) {
	height, err := v.Locate(position)
	return err == nil && v.reading(func(s *chartstore.Store) error {
		if earlier, found := v.readableFrom(s, height); found && earlier.High < s.Coverage().Floor {
			top := s.Header(earlier.High)
			last = top != nil && top.End() == position+1
		}
		return nil
	}) == nil && last
}

// Lists reports whether a block is one that a signed list covers. The earlier blocks are complete only on this node's own word.
func (v *View) Lists(height ledger.Height) bool {
	return v.reading(func(s *chartstore.Store) error {
		if height <= s.Coverage().Floor {
			return chartstore.ErrNotFed
		}
		return nil
	}) == nil
}

// Read returns a page from a block on, with the entries from one position up to another, and the witness that covers the page.
// That is nil unless [View.Lists] says otherwise.
func (v *View) Read(height ledger.Height, from, stop ledger.Position, maxBytes int) (page *chartstore.Page, w *owed.Witness, err error) {
	err = v.reading(func(s *chartstore.Store) error {
		if height <= s.Coverage().Floor {
			earlier, found := v.readableFrom(s, height)
			if !found {
				return chartstore.ErrNotFed
			}
			page, err = s.ReadPage(disk.Range{Low: height, High: min(earlier.High, s.Coverage().Floor)}, from, stop, maxBytes)
			return err
		}
		w = v.Witness
		if end := ledger.Height(ledger.FeedEpochOf(height)+1) * ledger.FeedEpoch; end < w.Root.Height {
			w = s.WitnessAt(end)
		}
		if w == nil {
			return chartstore.ErrNotFed
		}
		page, err = s.ReadPage(disk.Range{Low: height, High: w.Root.Height}, from, stop, maxBytes)
		return err
	})
	return page, w, err
}

// List returns what is owed from a block on, up to the witness that [View.Read] has given for that block.
func (v *View) List(from ledger.Height, w *owed.Witness) (list *owed.List, err error) {
	if w == nil {
		return nil, chartstore.ErrNotFed
	}
	err = v.reading(func(s *chartstore.Store) error {
		list, err = s.ListAfter(from-1, w)
		return err
	})
	return list, err
}

type counts struct{ bytes, received, moves, refused atomic.Int64 }

// Figures are what a light node reports of itself.
type Figures struct {
	Height         ledger.Height // of the latest witnessed block that it has
	Behind         bool
	LeftFor        string // why the last source was left
	Dispute        string // empty unless a signed root is known to be in doubt
	Bytes          int64  // on the disk
	Received       int64  // bytes of the feed
	Moves, Refused int64  // sources that it has left, and those of them that sent something false
}

// Figures is cheap.
func (n *Node) Figures() Figures {
	c := &n.counts
	f := Figures{Behind: n.behind.Load(), Bytes: c.bytes.Load(), Received: c.received.Load(), Moves: c.moves.Load(), Refused: c.refused.Load()}
	if v := n.View(); v.Witness != nil {
		f.Height = v.Root.Height
	}
	if why := n.leftFor.Load(); why != nil {
		f.LeftFor = *why
	}
	if dispute := n.dispute.Load(); dispute != nil {
		f.Dispute = *dispute
	}
	return f
}

// raise reports a signed root that cannot be true, or that another node does not bear out. It halts nothing, since a damaged table can cause that.
func (n *Node) raise(dispute string) {
	if n.dispute.Swap(&dispute) == nil {
		n.Logger.Error("this hospital may not have been given all that it is owed: tell the consortium's operators", "why", dispute)
	}
}
