// Package verify does all of a node's slow work on the archive's stores, but for the uploads of new blocks.
// It decides nothing about custody: it does what it is asked, and says what it has found. docs/design/archive.md describes it.
//
// Invariant: a block is given as sound, or as missing, only if the store had the expected marker both before and after it
// was read. An unmounted folder lacks everything, and a copy of a store in another place has everything.
//
// What package custody asks for:
//
//	marker.go    whether the place is the store, and whether it refuses deletes
//	read.go      listing blocks, and reading them back; queue.go joins the downloads
//	branch.go    whether a segment is of this node's chain
//	copy.go      storing blocks again from another store; copy_nodes.go takes them from nodes
//	stock.go     copying every other object
//	groups.go    keeping each round there, and finding one that is later than this node's
//
// What each acceptor does unasked, in every store:
//
//	scrub.go     going round the store for ever; rota.go shares that out
//	snapshots.go the recoveries, and a snapshot that a restore can go on from
//	charters.go  the lineage
//	evidence.go  the headers of blocks whose entries no store owes
//	sealed.go    the sealed headers that earlier protocol versions left
//	declared.go  what this node's settings give up
package verify

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const (
	// A segment that is made here is about as large as an uploader's.
	segmentBytes  = 8 << 20
	segmentBlocks = 1024

	// choreEvery is how soon a chore looks again, if it has failed or is not this node's. An idle replica should cost next to nothing.
	choreEvery = time.Second
	// stepPause parts the steps of a chore that has more to do.
	stepPause = 20 * time.Millisecond
	// restFactor is how many times as long as it has worked a chore rests.
	restFactor = 10
	// leastLasting is the least time for which a chore relies on having found an object.
	leastLasting = 30 * time.Second
)

// Config is what a Verifier needs of its node.
type Config struct {
	Stores  *archive.Set
	Lineage *ledger.Lineage
	Self    ledger.Key
	Logger  *slog.Logger

	Discard   bool // the log goes on without the stores, so they may never have got some blocks
	Deletable bool // the operator accepts a store that fails the probe
	// ScrubRate is the bytes a second that the acceptors together read from each store of an idle log. Zero is 2 MiB.
	ScrubRate float64
	// ScrubPeriod, if it is not zero, speeds the scrub up so that it reads each store once in that time.
	ScrubPeriod time.Duration

	Status   func() *paxos.Status
	Outline  func(ledger.Height) (*ledger.Block, error)    // a block on this node's disk
	Proposal func(ledger.Height) (*ledger.Proposal, error) // that of a block on this node's chain, from this node alone
	// Ancestor returns the header of a block on this node's chain. It may ask other nodes and the stores.
	Ancestor func(context.Context, ledger.Height) (*ledger.Header, error)
	// Evidence returns this node's for the top of some blocks, as far down as it goes with no hole.
	Evidence func(ranges.Range) (*blockstore.Evidence, error)
	// Held returns the blocks of which this node has the outline, or may have a body. Proven returns those of which it has the evidence.
	Held, Proven func() ranges.Ranges
	// HasEntries reports whether a block has packs, and whether all their bodies are on this node's disk.
	HasEntries func(ledger.Height) (some, all bool)
	// Read returns whole committed blocks, up to a certified one, from any node but never from a store.
	Read func(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error)

	// Watched returns a store's marker, and the blocks that it is taken to have. The marker is zero unless this node finds the store present.
	Watched func(store string) (marker ledger.Hash, has ranges.Ranges)
	// Found takes what the scrub has found, or a copy has found of its source. It must not block.
	Found func(store string, marker ledger.Hash, r Result)
}

// A Verifier is one node's slow work on all its stores. It is safe for concurrent use.
type Verifier struct {
	config Config
	chain  chain
	stores map[string]*Store
	expiry expiry
}

// New does no I/O.
func New(config Config) *Verifier {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	config.ScrubRate = cmp.Or(config.ScrubRate, defaultScrubRate)
	v := &Verifier{config: config, stores: map[string]*Store{}}
	v.chain = chain{&v.config}
	for _, name := range config.Stores.Names() {
		v.stores[name] = newStore(v, name)
	}
	return v
}

// Store returns the one with a name, or nil if this node has no address for it.
func (v *Verifier) Store(name string) *Store { return v.stores[name] }

// Run does an acceptor's chores until ctx ends.
func (v *Verifier) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, s := range v.stores {
		for _, begin := range []func(*Store) chore{newListing, newReading, newSnapshots, newCharters, newEvidence, newSealed} {
			running.Go(func() { s.tend(ctx, begin) })
		}
	}
	for v.config.Stores.Expire() > 0 && await.Sleep(ctx, v.findExpired(ctx)) {
	}
}

// Problems says, in sentences, which chores are failing in a store that answers. It is cheap.
func (v *Verifier) Problems() (sentences []string) {
	for _, name := range v.config.Stores.Names() {
		for _, err := range v.stores[name].problems.list() {
			if len(v.stores) > 1 {
				err = fmt.Errorf("store %s: %w", name, err)
			}
			sentences = append(sentences, err.Error())
		}
	}
	return sentences
}

// A watch is what a chore knows at one step.
type watch struct {
	status *paxos.Status
	marker ledger.Hash
	has    ranges.Ranges

	place, acceptors int // this node's among the acceptors, and how many those are
}

// top returns the last block that the store has, or 0.
func (w *watch) top() ledger.Height {
	if len(w.has) == 0 {
		return 0
	}
	return w.has[len(w.has)-1].High
}

// A chore takes one step, and says how long to rest before the next.
type chore func(context.Context, *watch) time.Duration

// tend repeats a chore while this node is an acceptor and finds the store present.
// The chore begins afresh after each break, since the store may not come back as it was.
func (s *Store) tend(ctx context.Context, begin func(*Store) chore) {
	var step chore
	var marker ledger.Hash
	for rest := time.Duration(0); await.Sleep(ctx, rest); {
		w := s.watch()
		if w == nil {
			step, rest = nil, await.Aligned(choreEvery)
			s.problems.clear()
			continue
		} else if step == nil || w.marker != marker {
			step, marker = begin(s), w.marker
		}
		rest = max(step(ctx, w), stepPause)
	}
}

// watch returns nil unless the store is this node's to look after.
func (s *Store) watch() *watch {
	w := &watch{status: s.config.Status()}
	if self := w.status.Membership.Member(s.config.Self); self == nil || !self.Acceptor {
		return nil
	}
	w.marker, w.has = s.config.Watched(s.name)
	if w.marker == (ledger.Hash{}) {
		return nil
	}
	acceptors := w.status.Charter.Acceptors.Nodes()
	w.place, w.acceptors = max(slices.Index(acceptors, s.config.Self), 0), max(len(acceptors), 1)
	return w
}

// A topic is a chore that has at most one problem at a time.
type topic int

const (
	unlisted topic = iota
	unscrubbed
	unchartered
	topics
)

type problems struct {
	mu   sync.Mutex
	open [topics]error
}

// set opens a topic, or closes it if err is nil.
func (p *problems) set(t topic, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open[t] = err
}

func (p *problems) clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.open[:])
}

func (p *problems) list() []error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.open[:]), func(err error) bool { return err == nil })
}
