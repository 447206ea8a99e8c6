// Package relay carries the committed log from the acceptors to any number of
// replicas, by way of each other. docs/scale.md describes it.
//
// The log travels in three stripes, each down a tree of its own, and a replica passes on
// only one (plan.go). Its parent for that one is its primary parent, which names each span with its
// headers and certificate (names.go). A small span comes whole. The blocks of a large
// one are asked of the parent for each stripe, or of a standby if that is behind (stripes.go).
// They wait in a window until the core can take them (window.go), and children are fed
// from there or from the disk (feed.go). A parent that fails is left for the next (parents.go).
//
// Nothing here bears on safety: the core checks each span before it commits it. A node passes
// on only what a certificate shows to be committed, so that it is not left for another's lie.
package relay

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	maxArrivals = 64
	maxSeeds    = 64
)

// Config is what a relay needs of its node.
type Config struct {
	NodeInfo state.NodeInfo
	Lineage  *ledger.Lineage
	Read     func(from ledger.Height, maxBytes int) (*ledger.Span, error) // from this node's disk
	Send     func(to ledger.Key, frame []byte)                            // never blocks, and may lose the frame
	Differs  func(ledger.Height, ledger.Hash) bool                        // this node has committed another block there
	Learn    func(node ledger.Key, address string)
	Wake     func()                 // makes an idle node follow the log
	Admit    func([]state.NodeInfo) // to this node's core, which may be leading; never blocks
	Changed  func()                 // the news has another leader; never blocks
	Logger   *slog.Logger

	// ReadBlock returns one committed block, and reads no others from the disk.
	ReadBlock func(ledger.Height) (*ledger.Block, error)

	// SendStripe is Send by another connection, so that word of the next span does not wait behind the last.
	SendStripe func(to ledger.Key, frame []byte)

	// Teach has the core add to the lineage those of the charters that the proposals lead to.
	Teach func(ctx context.Context, charters []*ledger.Charter, proposals []ledger.Proposal) error
	// Take has the core check and commit blocks, and returns how far it has then got.
	Take func(ctx context.Context, from ledger.Key, blocks *paxos.Blocks) (ledger.Tip, error)
}

// A Relay is one node's part in relaying. It is safe for concurrent use.
type Relay struct {
	config   Config
	self     ledger.Key
	status   atomic.Pointer[paxos.Status]
	news     atomic.Pointer[News]
	chosen   atomic.Pointer[[]ledger.Key]
	arrivals chan arrival
	stopped  chan struct{}
	census   census
	window   window
	feeder

	mu    sync.Mutex
	seeds []ledger.Key
}

// News is what a node that the leader does not speak to has heard from its primary parent.
type News struct {
	Leader         ledger.Seat // zero if there is none, or no word of one has come lately
	HealthyThrough ledger.Height
	Committed      ledger.Height // at the primary parent
	Acceptors      []Contact     // the latest that any parent has named
	InTouch        bool          // some parent has answered lately
}

// New returns a relay that starts from the given status.
func New(config Config, status *paxos.Status) *Relay {
	r := &Relay{
		config: config, self: config.NodeInfo.Enrolment.Key, feeder: newFeeder(),
		arrivals: make(chan arrival, maxArrivals), window: window{changed: make(chan struct{})}, stopped: make(chan struct{}),
	}
	r.status.Store(status)
	r.news.Store(new(News))
	r.chosen.Store(new([]ledger.Key))
	return r
}

// Publish tells the relay of the core's status. Its commits must be readable.
// Calls must not overlap.
func (r *Relay) Publish(status *paxos.Status) {
	if old := r.status.Swap(status); status.Committed.Height != old.Committed.Height {
		r.window.change(func() {})
	}
}

// News returns the latest. It must not be changed.
func (r *Relay) News() *News { return r.news.Load() }

// Parents lists the nodes that this one takes the log from, its primary parent first.
func (r *Relay) Parents() []ledger.Key { return *r.chosen.Load() }

// Neighbours lists the node's parents and children. There are few, and whatever
// every node passes on to its own reaches all the replicas.
func (r *Relay) Neighbours() []ledger.Key { return slices.Concat(r.Parents(), r.Children()) }

// Introduce names a node to ask the way, for one whose membership is out of date.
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
	m, err := decode(frame)
	if err != nil {
		r.arrive(arrival{from: from, err: err})
		return fmt.Errorf("relay frame: %w", err)
	}
	switch m := m.(type) {
	case *ask:
		return r.onAsk(from, m)
	case *response:
		r.arrive(arrival{from: from, response: m})
	case *block:
		in, err := r.window.put(m)
		r.arrive(arrival{from: from, height: m.Height, in: in, err: err})
	}
	return nil
}

func (r *Relay) arrive(a arrival) {
	select {
	case r.arrivals <- a:
	case <-r.stopped:
	}
}

// Run follows the log whenever the core leaves that to the relay, until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	var delivering sync.WaitGroup
	delivering.Go(func() { r.deliver(ctx) })
	newFollower(r).run(ctx)
	close(r.stopped)
	delivering.Wait()
	r.stopFeeding()
}
