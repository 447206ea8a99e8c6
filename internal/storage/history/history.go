// Package history looks after the committed log behind the tip. It fills the
// holes that snapshot installs and damage leave, drops old entries, reads
// through to peers and the archive, and says what this node can be counted on
// to hold. Nothing here is on the path of a vote.
//
// The background work is a set of chores, each on a goroutine of its own:
//
//	backfill.go  fills holes
//	lineage.go   copies the charters before an anchor, and passes anchors on
//	chores.go    checks the disk, and drops what is beyond retention
//	scrub.go     reads the whole disk again and again, to find damage
//
// read.go serves old reads. Whatever comes from another node (peers.go, wire.go) is verified
// before it is believed (verify.go). Package custody fills the archive, and package archive verifies what is read from it.
package history

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/storage/archive"
	"example.com/kestrel/internal/storage/packstore"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

// Config is what a History needs of its node.
type Config struct {
	Store   *store.Store
	Packs   *packstore.Store
	Lineage *ledger.Lineage
	Self    ledger.Key
	Status  func() *paxos.Status
	Parents func() []ledger.Key               // a replica's, which are asked first; may be nil
	Send    func(to ledger.Key, frame []byte) // never blocks, and may lose the frame

	// Fill returns copies of committed blocks with a body for each listing, from the pack store or from peers.
	Fill func(context.Context, []*ledger.Block) ([]*ledger.Block, error)

	// The node's own retention ends at whichever of these comes first. Zero is no limit.
	RetainBytes int64
	RetainAge   time.Duration
	Discard     bool // entries beyond the retention may be lost for good

	// Both are nil if the log has no archive.
	Archive *archive.Archive
	Custody Custody

	Logger *slog.Logger
}

// Custody is this node's part in archiving.
type Custody interface {
	// Release returns the height below which the node may drop the given blocks, which KeepFrom has passed.
	Release(context.Context, store.Range) ledger.Height
	// Whole reports whether the archive stands in for all the evidence below KeepFrom.
	Whole() bool
}

// A History is safe for concurrent use.
type History struct {
	config   Config
	store    *store.Store
	packs    *packstore.Store
	archive  *archive.Reader // nil if there is none
	peers    peers
	requests chan incoming
	lent     *rate.Limiter // bytes, to replicas' backfill
	problems problems

	checked        atomic.Bool   // the store's files have been found to be there
	lineageWhole   atomic.Bool   // every charter from genesis is here
	peersLackBelow atomic.Uint64 // the height below which peers have probably dropped their bodies
	discardable    atomic.Uint64 // the height below which the operator lets entries go
}

// New does no I/O.
func New(c Config) *History {
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	h := &History{config: c, store: c.Store, packs: c.Packs, requests: make(chan incoming, maxWaitingRequests), lent: rate.NewLimiter(replicaBytesPerSecond, 2*maxAnswerBytes)}
	h.problems.logger = c.Logger
	for _, hole := range c.Store.Inventory().Held.Holes(store.Range{Low: 1, High: maxHeight}) {
		c.Packs.Doubt(hole)
	}
	if c.Archive != nil {
		// The node's own lineage gets its charters only by way of its disk.
		h.archive = archive.NewReader(c.Archive, c.Lineage.Branch())
		h.archive.Accept = func(p *archive.Piece) error { return p.CheckBranch(c.Store.Proposal) }
	}
	return h
}

// Run does the background work until ctx ends.
func (h *History) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	for range serveWorkers {
		tasks.Go(func() { h.serve(ctx) })
	}
	chores := []chore{h.check, h.retain, (&lineageFill{History: h}).step, (&backfill{History: h}).step, (&scrub{History: h}).step, (&scrub{History: h, bodies: true}).step}
	for _, c := range chores {
		tasks.Go(func() { c.repeat(ctx) })
	}
	tasks.Wait()
}

// A chore does a little work, and says how long to rest before the next.
type chore func(context.Context) time.Duration

func (c chore) repeat(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		select {
		case <-timer.C:
			timer.Reset(c(ctx))
		case <-ctx.Done():
		}
	}
}

// unhurried lengthens a chore's rest on a replica. No vote or release waits for a
// replica's chores, and an idle replica should cost next to nothing.
func (h *History) unhurried(rest time.Duration) time.Duration {
	if h.config.Status().Relayed {
		return max(rest, replicaRest)
	}
	return rest
}

// Holding says what this node can be counted on for. It is cheap, and never
// claims what is known to be damaged or gone. From and Through count outlines: the
// caller narrows them to the blocks whose bodies are here too.
func (h *History) Holding() paxos.Holding {
	if !h.checked.Load() {
		return paxos.Holding{From: 1}
	}
	inventory := h.store.Inventory()
	holding := paxos.Holding{From: 1, Dispensable: ledger.Height(h.discardable.Load())}
	if n := len(inventory.Held); n > 0 {
		holding.From, holding.Through = inventory.Held[n-1].Low, inventory.Held[n-1].High
	}
	needed := store.Range{Low: 1, High: holding.Through}
	archived := h.config.Custody != nil && h.config.Custody.Whole()
	if archived {
		// Two hospitals verified the evidence with the entries before KeepFrom passed them.
		needed.Low = h.keepFrom()
	}
	holding.Evidence = len(inventory.Proven.Holes(needed)) == 0 && (h.lineageWhole.Load() || archived || holding.Through == 0)
	return holding
}

// Forget lets go of all that is in memory, here and in the store, only to save time.
func (h *History) Forget() {
	h.store.Forget()
	h.packs.Forget()
	if h.archive != nil {
		h.archive.Forget()
	}
}

// Problems says, in sentences, what an operator should know. It is cheap.
func (h *History) Problems() []string { return h.problems.list() }

func (h *History) keepFrom() ledger.Height { return h.config.Status().Membership.KeepFrom }

// self returns this node as a member, if it is one and is following the log.
func (h *History) self() *state.Member {
	if status := h.config.Status(); status.Following {
		return status.Membership.Member(h.config.Self)
	}
	return nil
}
