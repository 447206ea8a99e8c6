// Package relay carries the committed log from the acceptors to any number of
// replicas, by way of each other. docs/scale.md describes it.
//
// Every replica works out its parents from the roster (plan.go). It asks one of
// them, its guide, what comes next. A small span comes whole. Of a large one the
// guide sends the headers and the certificate (gather.go), and the blocks come in
// stripes from all the parents (stripes.go). A parent that fails is left for the
// next in the plan (parents.go).
//
// Nothing here bears on safety. The core checks each span before it commits it,
// and a node passes on only what its own core has committed (feed.go).
package relay

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/paxos"
	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

const (
	maxWaitingParcels = 32
	maxSeeds          = 64
)

// Config is what a relay needs of its node.
type Config struct {
	Card    state.Card
	Lineage *ledger.Lineage
	Read    func(from ledger.Height, maxBytes int) (*ledger.Span, error) // from this node's disk
	Send    func(to ledger.Key, frame []byte)                            // never blocks, and may lose the frame
	Differs func(ledger.Height, ledger.Hash) bool                        // this node has committed another block there
	Learn   func(node ledger.Key, address string)
	Wake    func()             // makes an idle node follow the log
	Admit   func([]state.Card) // to this node's core, which may be leading; never blocks
	Changed func()             // the news has another leader; never blocks
	Logger  *slog.Logger

	// SendStripe is Send by another connection, so that word of the next span does not wait behind the last.
	SendStripe func(to ledger.Key, frame []byte)

	// Take has the core check and commit blocks, and returns how far it has then got.
	Take func(ctx context.Context, from ledger.Key, blocks *paxos.Blocks) (ledger.Tip, error)
}

// A Relay is one node's part in relaying. It is safe for concurrent use.
type Relay struct {
	config  Config
	self    ledger.Key
	view    atomic.Pointer[view]
	news    atomic.Pointer[News]
	chosen  atomic.Pointer[[]ledger.Key]
	parcels chan arrival
	stopped chan struct{}
	census  census
	feeder

	mu    sync.Mutex
	seeds []ledger.Key
}

// A view is the core's status, and a way to wait for a later commit.
type view struct {
	*paxos.Status
	moved chan struct{}
}

// News is what a node that the leader does not speak to has heard from its guide.
type News struct {
	Leader         ledger.Seat // zero if there is none, or no word of one has come lately
	HealthyThrough ledger.Height
	Committed      ledger.Height // at the guide
	Acceptors      []Contact     // the latest that any parent has named
	InTouch        bool          // some parent has answered lately
}

// New returns a relay that starts from the given status.
func New(config Config, status *paxos.Status) *Relay {
	r := &Relay{
		config: config, self: config.Card.Enrolment.Key, feeder: newFeeder(),
		parcels: make(chan arrival, maxWaitingParcels), stopped: make(chan struct{}),
	}
	r.view.Store(&view{status, make(chan struct{})})
	r.news.Store(new(News))
	r.chosen.Store(new([]ledger.Key))
	return r
}

// Publish tells the relay of the core's status. Its commits must be readable.
// Calls must not overlap.
func (r *Relay) Publish(status *paxos.Status) {
	old := r.view.Load()
	if status.Committed.Height == old.Committed.Height {
		r.view.Store(&view{status, old.moved})
		return
	}
	r.view.Store(&view{status, make(chan struct{})})
	close(old.moved)
}

// News returns the latest. It must not be changed.
func (r *Relay) News() *News { return r.news.Load() }

// Parents lists the nodes that this one takes the log from, its guide first.
func (r *Relay) Parents() []ledger.Key { return *r.chosen.Load() }

// Neighbours lists the node's parents and children. There are few, and whatever
// every node passes on to its own reaches all the replicas.
func (r *Relay) Neighbours() []ledger.Key { return slices.Concat(r.Parents(), r.Children()) }

// Introduce names a node to ask the way, for one whose roster is out of date.
func (r *Relay) Introduce(node ledger.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.seeds) < maxSeeds && !slices.Contains(r.seeds, node) {
		r.seeds = append(r.seeds, node)
	}
}

func (r *Relay) introduced() []ledger.Key {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(r.seeds)
}

// Receive takes a frame from another node's relay, and keeps it. It hashes every
// payload, so it should run on the connection's goroutine.
func (r *Relay) Receive(from ledger.Key, frame []byte) error {
	a, p, err := decode(frame)
	if a != nil {
		return r.onAsk(from, a)
	}
	select {
	case r.parcels <- arrival{from, p, len(frame), err}:
	case <-r.stopped:
	}
	return err
}

// Run follows the log whenever the core leaves that to the relay, until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	defer r.stopFeeding()
	defer close(r.stopped)
	newFollower(r).run(ctx)
}
