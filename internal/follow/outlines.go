package follow

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// The replicas form a tree below each acceptor. A replica asks its primary parent for each span of outlines, and now and
// then two hedges. A parent that fails is left for the next. Children are fed from what the node has committed, each within a budget.

const (
	maxArrivals = 8
	maxSeeds    = 64
)

// RelayConfig is what a relay needs of its node.
type RelayConfig struct {
	NodeInfo state.NodeInfo
	Lineage  *ledger.Lineage
	Health   *Health                                                      // nil for a relay that runs alone
	Read     func(from ledger.Height, maxBytes int) (*ledger.Span, error) // from this node's disk
	Send     func(to ledger.Key, frame []byte)                            // never blocks, and may lose the frame
	Differs  func(ledger.Height, ledger.Hash) bool                        // this node has committed another block there
	Scoped   func(ledger.Key) bool                                        // by the node's certificate; nil if none is
	Learn    func(node ledger.Key, address string)
	Wake     func()                 // makes an idle node follow the log
	Admit    func([]state.NodeInfo) // to this node's core, which may be leading; never blocks
	Changed  func()                 // the news has another leader; never blocks
	Logger   *slog.Logger

	// Confirmed is set only on a gateway-only node. It lists the acceptors, or returns nil while they are in doubt.
	Confirmed func() []Contact

	// Take has the core check and commit blocks, and returns how far it has then got.
	Take func(ctx context.Context, from ledger.Key, blocks *paxos.Blocks) (ledger.Tip, error)
	// Collecting says how far the last Take left the core with a snapshot that comes in parts.
	Collecting func() *chain.Collecting
}

// A Relay is one node's part in relaying. It is safe for concurrent use.
type Relay struct {
	config   RelayConfig
	self     ledger.Key
	status   atomic.Pointer[paxos.Status]
	news     atomic.Pointer[News]
	chosen   atomic.Pointer[[]ledger.Key]
	arrivals chan spanArrival
	stopped  chan struct{}
	census   census
	grown    atomic.Pointer[chan struct{}] // closed and replaced at each commit
	goal     atomic.Pointer[goal]
	hurried  await.Signal
	feeder

	mu    sync.Mutex
	seeds []ledger.Key
	owed  map[ledger.Key]int // responses, of each node that has been asked
}

// News is what a node that the leader does not speak to has heard from its primary parent.
type News struct {
	Leader         ledger.Seat // zero if there is none, or no word of one has come lately
	HealthyThrough ledger.Height
	Committed      ledger.Height // at the primary parent
	Acceptors      []Contact     // on a gateway-only node, those that any other has lately named: only addresses to ask at
	InTouch        bool          // some parent has answered lately
}

// NewRelay returns a relay that starts from the given status.
func NewRelay(config RelayConfig, status *paxos.Status) *Relay {
	config.Health = cmp.Or(config.Health, new(Health))
	r := &Relay{
		config: config, self: config.NodeInfo.Enrolment.Key, feeder: newFeeder(), hurried: await.NewSignal(),
		arrivals: make(chan spanArrival, maxArrivals), stopped: make(chan struct{}), owed: map[ledger.Key]int{},
	}
	r.status.Store(status)
	r.news.Store(new(News))
	r.grown.Store(new(make(chan struct{})))
	r.chosen.Store(new([]ledger.Key))
	return r
}

// Publish tells the relay of the core's status. Its commits must be readable.
// Calls must not overlap.
func (r *Relay) Publish(status *paxos.Status) {
	if old := r.status.Swap(status); status.Committed.Height != old.Committed.Height {
		close(*r.grown.Swap(new(make(chan struct{}))))
	}
}

// News returns the latest. It must not be changed.
func (r *Relay) News() *News { return r.news.Load() }

// Parents lists the nodes that this one takes outlines from, its primary parent first.
// Last come those that it has left because their blocks did not follow its own.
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

// expect notes that a node has been asked, and so may send a response.
func (r *Relay) expect(node ledger.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed[node] = min(r.owed[node]+1, maxAsks)
}

func (r *Relay) expected(node ledger.Key, last bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.owed[node] == 0 {
		return false
	}
	if last {
		r.owed[node]--
	}
	return true
}

// Receive takes a frame from another node's relay, and keeps it. It hashes every outline,
// so it should run on the connection's goroutine.
func (r *Relay) Receive(from ledger.Key, frame []byte) error {
	if isSpanReply(frame) && !r.expected(from, frame[0] == spanReplyFrame) {
		return nil
	}
	m, err := decodeSpanFrame(frame)
	if err != nil {
		r.arrive(spanArrival{from: from, err: err})
		return fmt.Errorf("relay frame: %w", err)
	}
	if a, ok := m.(*spanAsk); ok {
		if a.ID == 0 {
			r.hearHail(from)
		}
		return r.onAsk(from, a)
	}
	r.arrive(spanArrival{from: from, response: m.(*spanReply)})
	return nil
}

func (r *Relay) arrive(a spanArrival) {
	select {
	case r.arrivals <- a:
	case <-r.stopped:
	}
}

// Run follows the log whenever the core leaves that to the relay, until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	var hailing sync.WaitGroup
	defer hailing.Wait()
	hailing.Go(func() { r.hailAbsent(ctx) })
	newSpanFollower(r).run(ctx)
	close(r.stopped)
	r.stopFeeding()
}
