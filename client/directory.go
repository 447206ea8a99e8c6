package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	// A node that fails is left alone for a time that doubles with each failure,
	// and is used only for want of others until it has gone a while without one.
	failedFor = 5 * time.Second

	// For this long a newcomer is the last choice of readers, since it is still copying the log.
	newFor = 10 * time.Second

	// Of nodes that are otherwise equal, a client prefers the nearest. It counts distance in steps
	// of nearBy, so that clients still spread over the nodes of one site.
	nearBy = 10 * time.Millisecond
	// unmeasured stands for the time of a node that has not been timed, and puts it last.
	unmeasured = time.Hour

	// A client whose hospital has a replica or a gateway-only node asks an acceptor only on one turn in this many.
	acceptorTurns = 5
)

// A rank says how good a node is to use. Lower is better.
type rank int

const (
	rankOwn     rank = iota // an acceptor, a replica or a gateway-only node, at the client's own hospital
	rankServing             // an acceptor
	rankSpare               // would have to be woken, or may be about to become an acceptor
	rankLeaving             // may be switched off at any moment
	rankStray               // released, or only an address: a last resort
)

// A node is a member at one address.
type node struct {
	info        ledger.NodeInfo // verified; zero if only the address is known
	address     string
	order       uint64                     // breaks ties, differently in each client, to spread the load
	link        func() link                // for all but appends, which must not queue behind reads
	view        atomic.Pointer[api.Member] // what the client believes of it, or nil
	heard       atomic.Bool                // it has answered for itself, and has not failed to since
	member      atomic.Bool                // a charter or other nodes show that it is one (word.go)
	disowned    atomic.Bool                // it is not shown to be one, and an acceptor has said that it is none
	overtaken   atomic.Bool                // a node that was asked later answered first, and it has not answered since
	witnessless atomic.Bool                // its last page of a lookup came without the second hospital's positions

	endorsedAt   *atomic.Pointer[time.Time] // when others last said that it is a member (endorsed.go); shared by all its addresses
	unendorsable atomic.Bool                // it is the only acceptor

	// Guarded by the directory's lock.
	hearsay
	idleAt    time.Time     // when it was last known not to follow the log
	roundTrip time.Duration // 0 until it has been reached
	backoff   pace.Backoff[time.Duration]
	failedAt  time.Time
	broke     bool // that failure was worse than lateness
}

func (n *node) name() string { return cmp.Or(n.info.Enrolment.Name, n.address) }

func (n *node) failedLately() bool { return time.Since(n.failedAt) < failedFor }

func (n *node) brokeLately() bool { return n.broke && n.failedLately() }

func (n *node) inBackoff() bool {
	return time.Since(n.failedAt) < n.backoff.Wait()
}

// A directory is the nodes that the client may use: those of its own hospital, the acceptors and
// those that could become acceptors, and the one that the caller names. See members.go for whom it believes.
type directory struct {
	client    *core
	madeAt    time.Time
	cacheFile string
	seeds     []string                  // addresses at which to look for members, and for nothing else
	trouble   await.Signal              // a call finds no node, so the members may have changed
	lapsed    await.Signal              // a call would have taken its own node's word, had that been endorsed lately
	undated   chan *node                // one that has passed on endorsements whose age the client cannot tell
	seedsFrom atomic.Int64              // where the next survey begins among them
	busy      atomic.Pointer[busyNode]  // the latest
	fullAt    atomic.Pointer[time.Time] // when a node last said that the disks are full

	mu      sync.Mutex
	nodes   map[ledger.Key]*node
	aliases map[string]*node // the profile's addresses at which such a node answers, though it gives another
	charter *ledger.Charter  // the latest that is verified
	enough  int              // hospitals, for their word to be believed
	lists   []list           // the latest few, each from another node
	barred  map[ledger.Key]map[string]bool
	clocks  map[ledger.Key]clockReading // of the acceptors

	seatNames     map[string]bool // of the charter's acceptors
	seatHospitals map[ledger.Key]string
}

func newDirectory(c *core, profile *Profile) *directory {
	d := &directory{
		client: c, madeAt: time.Now(), cacheFile: profile.CacheFile, seeds: profile.addresses(), trouble: await.NewSignal(), lapsed: await.NewSignal(),
		undated: make(chan *node, 1), clocks: map[ledger.Key]clockReading{},
		nodes: map[ledger.Key]*node{}, aliases: map[string]*node{}, barred: map[ledger.Key]map[string]bool{},
	}
	for _, f := range profile.Genesis.Founders {
		if info := f.NodeInfo(); d.wants(&info) {
			d.add(info)
		}
	}
	d.seat(c.verifier.first)
	return d
}

func (d *directory) newNode(info ledger.NodeInfo, address string) *node {
	n := &node{info: info, address: address, order: rand.Uint64(), endorsedAt: new(atomic.Pointer[time.Time])} //nolint:gosec // no secret
	n.endorsedAt.Store(&d.madeAt)                                                                              // a new client has had no time to hear otherwise
	n.backoff = pace.NewBackoff(pace.FirstRetry, pace.SlowestRetry)
	n.link = sync.OnceValue(func() link { return d.linkTo(d.client.sockets, n) })
	return n
}

// linkTo returns a new link at which only the given node may answer.
func (d *directory) linkTo(ctx context.Context, n *node) link {
	return d.client.newLink(ctx, n.address, n.info.Enrolment.Name)
}

func (d *directory) all() []*node {
	return slices.AppendSeq(slices.Collect(maps.Values(d.nodes)), maps.Values(d.aliases))
}

func released(m *api.Member) bool { return m.GetStanding() == api.Standing_STANDING_RELEASED }
func hasRole(m *api.Member) bool  { return m.GetAcceptor() || m.GetMatchmaker() }
func drained(m *api.Member) bool  { return m.GetDrainedUntilMs() > 0 }
func relayed(m *api.Member) bool  { return m.GetReplica() || m.GetGatewayOnly() }

func (d *directory) rank(n *node) rank {
	m := n.view.Load()
	switch own := m.GetHospital() == d.client.credentials.Hospital; {
	case m == nil || released(m) || m.GetBarred() || n.disowned.Load():
		return rankStray
	case m.GetStanding() != api.Standing_STANDING_SERVING, drained(m):
		return rankLeaving
	case own && (m.GetVoting() || relayed(m) && n.heard.Load()):
		return rankOwn
	case m.GetVoting():
		return rankServing
	}
	return rankSpare
}

// A filter says which nodes suit a purpose. It is called with the directory locked.
type filter func(*node) bool

func anyNode(*node) bool { return true }

// following reports whether the node follows the log and will go on doing so.
func (d *directory) following(n *node) bool { return d.rank(n) <= rankServing }

// best lists the nodes that the client may use and that suit, best first.
func (d *directory) best(suits filter) []*node { return d.bestNamed(d.client.options.Node, suits) }

// bestOfAll is like best, but is not held to the node that the caller has named.
func (d *directory) bestOfAll(suits filter) []*node { return d.bestNamed("", suits) }

func (d *directory) bestNamed(only string, suits filter) []*node {
	d.mu.Lock()
	defer d.mu.Unlock()
	scores := map[*node][3]int64{}
	for _, n := range d.all() {
		if only != "" && n.name() != only || n.view.Load().GetBarred() || !suits(n) {
			continue
		}
		score := [3]int64{int64(d.rank(n)), 0, int64(cmp.Or(n.roundTrip, unmeasured) / nearBy)}
		if n.failedLately() || n.overtaken.Load() {
			score[0] += int64(rankStray)
		}
		if time.Since(n.idleAt) < newFor {
			score[1] = 1
		}
		scores[n] = score
	}
	return slices.SortedFunc(maps.Keys(scores), func(a, b *node) int {
		x, y := scores[a], scores[b]
		return cmp.Or(slices.Compare(x[:], y[:]), cmp.Compare(a.order, b.order))
	})
}

// inTurn returns a node for a routine question, or nil. It is not always the same one, so that
// a node which is cut off, or lies, cannot make its view last.
func (d *directory) inTurn(turn int, doubtful bool) *node {
	nodes := d.best(func(n *node) bool { return d.following(n) && !n.failedLately() })
	if len(nodes) == 0 {
		return nil
	} else if !nodes[0].view.Load().GetVoting() && turn%acceptorTurns != 0 && !doubtful {
		return nodes[0]
	}
	if acceptors := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !n.view.Load().GetVoting() }); len(acceptors) > 0 {
		nodes = acceptors
	}
	return nodes[rand.IntN(len(nodes))] //nolint:gosec // no secret
}

// nearest returns the node that inTurn would give if it were always to give the same, or nil.
func (d *directory) nearest() *node {
	if nodes := d.best(func(n *node) bool { return d.following(n) && !n.failedLately() }); len(nodes) > 0 {
		return nodes[0]
	}
	return nil
}

// noteDistance takes the time that a connection to a node took. The least counts, since any may have been held up.
func (d *directory) noteDistance(address string, roundTrip time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, n := range d.nodes {
		if n.address == address {
			n.roundTrip = min(cmp.Or(n.roundTrip, roundTrip), roundTrip)
		}
	}
}

// blame notes that a node failed, and returns err with the node's name.
func (d *directory) blame(n *node, err error) error {
	d.client.log.Warn("node failed", "node", n.name(), "err", err)
	d.noteBusy(n, err)
	d.client.noteLacked(n, err)
	d.mu.Lock()
	defer d.mu.Unlock()
	if n.failedLately() {
		n.backoff.Grow()
	} else {
		n.backoff.Reset()
	}
	n.failedAt = time.Now()
	n.broke = !onlyLate(err)
	return fmt.Errorf("%s: %w", n.name(), err)
}

// addresses lists those of the nodes that suit, best first, even ones that the client may not use.
func (d *directory) addresses(suits filter) (addresses []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	nodes := slices.DeleteFunc(d.all(), func(n *node) bool { return !suits(n) })
	slices.SortFunc(nodes, func(a, b *node) int {
		return cmp.Or(cmp.Compare(d.rank(a), d.rank(b)), cmp.Compare(a.address, b.address))
	})
	for _, n := range nodes {
		addresses = append(addresses, n.address)
	}
	return addresses
}

// save replaces the cached addresses, unless the directory rests on the word of too few hospitals.
func (d *directory) save() {
	if d.informed() {
		saveCache(d.cacheFile, d.addresses(func(n *node) bool { return d.rank(n) < rankStray }))
	}
}
