package scope

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/priority"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The rule: a keeper gives a receipt only while its store's tip is on this node's chain, in the reader's era.
// Every block in the store is an ancestor of that tip, so the block is in the log.

// abandonAfter is how long a node that stops waits for a store that is stuck.
const abandonAfter = time.Minute

var errOtherLog = errors.New("it is of another log")

// A Chain is the node's own, as history.History knows it.
type Chain interface {
	Holds(height ledger.Height, hash ledger.Hash) bool // asks no other node
	// GivenUp returns the blocks in declared gaps, and the height below which entries have been discarded or have expired.
	GivenUp() (gaps disk.Ranges, discardedBelow ledger.Height)
}

// A ChartSource is another node of the hospital, as [api.LogClient] reaches it.
type ChartSource interface {
	CopyCharts(context.Context, *api.CopyChartsRequest) (*api.CopyChartsResponse, error)
}

// KeeperConfig is what a keeper needs of its node, besides what the sets of patients have.
type KeeperConfig struct {
	FS      vfs.FS
	Dir     string
	Lineage *ledger.Lineage
	Chain   Chain
	Bulk    *priority.Bulk // says when the log is followed at a low priority; may be nil

	// Wanted says whether to begin a store. One that was once begun is kept after a restart too.
	Wanted func(context.Context) bool
	// Arrived returns the blocks whose entries are on this disk, and the last of the new blocks that can be read without a wait.
	Arrived func() (held disk.Ranges, through ledger.Height)
	// Prove returns the owed entries at some ascending positions of a block, from wherever they are.
	Prove func(context.Context, *ledger.Block, []ledger.Position) ([]pack.Proved, error)
	// ReadsBack reports whether a block that ends at a position is worth reading from other hospitals' nodes or the archive.
	ReadsBack func(ledger.Position) bool
	Sources   func() []ChartSource
	// Excess returns how many bytes should go, of a store that takes so many. Nothing is added while it would be positive for an empty store.
	Excess func(bytes int64) int64
	// Roomy reports whether a store of so many bytes may grow backwards. That ends well before Excess begins, so no block is fetched only to be shed.
	Roomy func(bytes int64) bool
}

// A Keeper keeps, in a [chartstore.Store], the entries that its node's hospital is owed, for the scope's period and whatever the
// node's retention. Nothing waits for it. It is safe for concurrent use.
type Keeper struct {
	KeeperConfig
	patients *Patients

	mu    sync.RWMutex // held for reading while the store is used
	store *chartstore.Store

	attaching sync.Mutex // so that no block is put between the choice of a cut and the cut
	use       atomic.Pointer[KeeperUse]
}

// KeeperUse is a keeper's figures, as of about a second ago.
type KeeperUse struct {
	Bytes, Backlog int64      // on the disk; on the way there
	Whole          disk.Range // the latest unbroken run of kept blocks
}

// NewKeeper does no I/O.
func NewKeeper(patients *Patients, config KeeperConfig) *Keeper {
	return &Keeper{KeeperConfig: config, patients: patients}
}

// Use is cheap. The keeper may be nil.
func (k *Keeper) Use() KeeperUse {
	if k == nil || k.use.Load() == nil {
		return KeeperUse{}
	}
	return *k.use.Load()
}

// Run keeps the store until ctx ends. It does not wait for ever for a store that is stuck, since the node can do without.
func (k *Keeper) Run(ctx context.Context) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		k.awaitWanted(ctx)
		for ctx.Err() == nil {
			if err := k.keep(ctx); err != nil && ctx.Err() == nil {
				k.patients.config.Logger.Warn("building the store of charts again", "why", err)
				_ = k.FS.RemoveAll(k.Dir) // if it fails, so does the next open
				await.Sleep(ctx, pace.SlowestRetry)
			}
		}
	}()
	<-ctx.Done()
	select {
	case <-ended:
	case <-time.After(abandonAfter):
		k.patients.config.Logger.Error("the store of charts does not close, and is left behind")
	}
}

func (k *Keeper) awaitWanted(ctx context.Context) {
	if _, err := k.FS.Stat(k.Dir); err == nil {
		return
	}
	for ctx.Err() == nil {
		if head, _ := k.patients.config.Head(); head.Height > 0 && k.Wanted(ctx) && k.Excess(0) <= 0 {
			return
		}
		await.Sleep(ctx, await.Aligned(pace.SlowestRetry))
	}
}

// keep opens the store and fills it, until it fails.
func (k *Keeper) keep(ctx context.Context) error {
	store, err := chartstore.Open(k.FS, k.Dir)
	if err != nil {
		return err
	}
	defer store.Close()
	if c := store.Coverage(); c.Tip.Height > 0 && c.Log != k.Lineage.ID() {
		return errOtherLog
	}
	k.serve(store)
	defer k.serve(nil)
	defer k.use.Store(nil)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(store.Failed(), cancel)()
	f := &stocker{Keeper: k, store: store, config: &k.patients.config}
	var tasks sync.WaitGroup
	tasks.Go(func() { f.sweep(ctx) })
	tasks.Go(func() { f.tend(ctx) })
	f.follow(ctx)
	tasks.Wait()
	return context.Cause(store.Failed())
}

func (k *Keeper) serve(store *chartstore.Store) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.store = store
}

// Receipts returns those of some ascending positions of a block of an era's log, or nil unless it has them all. It never waits for another node.
// An entry that the log has given up is not given, so that all nodes agree on where a history begins.
func (k *Keeper) Receipts(era uint64, height ledger.Height, positions []ledger.Position) []ledger.Receipt {
	k.mu.RLock()
	defer k.mu.RUnlock()
	if k.store == nil {
		return nil
	}
	c := k.store.Coverage() // first, since a later cut only takes records away
	receipts := k.store.Get(height, positions)
	if len(receipts) == 0 || height > c.Tip.Height || !k.isOnChain(c, era) {
		return nil
	}
	commit := &receipts[0].Commit
	if gaps, _ := k.Chain.GivenUp(); gaps.Has(height) || k.Lineage.Overrider(&commit.Proposals[len(commit.Proposals)-1].Header) != nil {
		return nil
	}
	return receipts
}

func (k *Keeper) isOnChain(c *chartstore.Coverage, era uint64) bool {
	return c.Tip.Round.Generation.Era() == era && k.Chain.Holds(c.Tip.Height, c.Tip.Hash())
}

// Grants requires that a scoped hospital may be given some entries of one block now. It needs only their receipts.
func (k *Keeper) Grants(ctx context.Context, hospital string, receipts []ledger.Receipt) error {
	b := &ledger.Block{Proposal: receipts[0].Commit.Proposals[0]}
	positions, keys, own := make([]ledger.Position, len(receipts)), make([]entryKey, len(receipts)), make([]bool, len(receipts))
	for i := range receipts {
		r := &receipts[i]
		positions[i], keys[i], own[i] = r.Position, entryKey{pack.HashKey(r.Entry.Key), r.Entry.Key != ""}, r.Pack.Signer.Hospital == hospital
	}
	owed, err := k.patients.owedByKeys(ctx, hospital, b, positions, keys, own)
	if err != nil {
		return err
	} else if len(owed) < len(positions) {
		return errors.New("the hospital is not owed them all")
	}
	_, err = k.patients.admitByKeys(ctx, hospital, b, owed, keys, own)
	return err
}

// MayHaveMet returns a test of whether a hospital may have written on a key, at or before a position. It never waits. A scoped node knows only of its own hospital.
//
// Every entry with a key is in a visit of its hospital. So the test is false only if checked sets cover the position, and no visit of the hospital had begun by then.
func (k *Keeper) MayHaveMet(hospital string, key pack.KeyHash) func(ledger.Position) bool {
	v := k.patients.view.Load()
	var covered []extent
	var visits []visit
	for _, r := range v.runs {
		e := r.extent() // first, since the last run grows
		more, err := r.visits(hospital, key)
		if err != nil || v.era != k.patients.era() {
			break
		}
		covered, visits = append(covered, e), append(visits, more...)
	}
	return func(p ledger.Position) bool {
		return !slices.ContainsFunc(covered, func(e extent) bool { return e.From <= p && p < e.End }) ||
			slices.ContainsFunc(visits, func(v visit) bool { return v.first <= p })
	}
}
