package relay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// MaxChildren bounds the stripes that one node sends, and so the replicas that it feeds.
	// It leaves room for those whose parents fail.
	MaxChildren = 4 * stripes

	childLife = 2 * time.Second // after its last ask

	maxAsks = 2 * maxWindowSpans // in progress, from one node

	// Every node copies the membership for each block that changes it, so newcomers go in together.
	admitEvery = 100 * time.Millisecond
)

// A feeder is a node's side of its dealings with its children.
type feeder struct {
	reading chan struct{} // a token for each read in progress
	answers sync.WaitGroup

	feeding   sync.Mutex
	closed    bool
	feeds     map[feed]time.Time // when each was last asked for
	ranking   ranking
	askers    map[ledger.Key]*asker
	nodeInfos map[ledger.Key]state.NodeInfo // to be admitted
}

// A feed is one stripe to one child.
type feed struct {
	child  ledger.Key
	stripe uint8
}

// An asker has asks in progress. They are read for one at a time, so that a child
// which needs the disk does not hold up those that need only the latest blocks.
type asker struct {
	key  ledger.Key
	asks int
	turn chan struct{}
	sent atomic.Uint64 // blocks
}

func newFeeder() feeder {
	return feeder{
		reading: make(chan struct{}, MaxChildren),
		feeds:   map[feed]time.Time{}, askers: map[ledger.Key]*asker{}, nodeInfos: map[ledger.Key]state.NodeInfo{},
	}
}

// Children lists the replicas that this node feeds.
func (f *feeder) Children() (children []ledger.Key) {
	f.feeding.Lock()
	defer f.feeding.Unlock()
	f.forgetFeeds()
	for fed := range f.feeds {
		if !slices.Contains(children, fed.child) {
			children = append(children, fed.child)
		}
	}
	return children
}

func (f *feeder) forgetFeeds() {
	maps.DeleteFunc(f.feeds, func(_ feed, seen time.Time) bool { return time.Since(seen) > childLife })
}

// room returns how many feeds a node allows. An acceptor has appends to serve, so it allows
// one more than its share in the plan. With five or more acceptors, that is the log once.
func room(status *paxos.Status) int {
	if status.Relayed {
		return MaxChildren
	}
	count := max(len(acceptors(status.Membership)), 1)
	return max((roots*stripes+count-1)/count+1, stripes)
}

// adopt reports whether there is room for the feed. A replica displaces one that is later in the
// plan, which has more nodes to turn to. The membership here says which that is, since any child would claim to be first.
func (f *feeder) adopt(fed feed, status *paxos.Status) bool {
	if _, known := f.feeds[fed]; !known {
		if f.forgetFeeds(); len(f.feeds) >= room(status) {
			f.ranking.update(status.Membership)
			last := slices.MaxFunc(slices.Collect(maps.Keys(f.feeds)), func(a, b feed) int { return cmp.Compare(f.ranking.of(a.child), f.ranking.of(b.child)) })
			if f.ranking.of(last.child) <= f.ranking.of(fed.child) {
				return false
			}
			delete(f.feeds, last)
		}
	}
	f.feeds[fed] = time.Now()
	return true
}

func (f *feeder) stopFeeding() {
	f.feeding.Lock()
	f.closed = true
	f.feeding.Unlock()
	f.answers.Wait()
}

func (r *Relay) onAsk(from ledger.Key, a *ask) error {
	if a.NodeInfo != nil && a.NodeInfo.Enrolment.Key != from {
		return fmt.Errorf("%v shows the node info of another", from)
	}
	status := r.status.Load()
	if status.Membership.Released(from) || status.Membership.IsRevoked(from) {
		return nil
	}
	if len(a.Heard) > 0 {
		r.census.note(from, a.Heard, a.ID != 0)
	}
	r.feeding.Lock()
	defer r.feeding.Unlock()
	if a.NodeInfo != nil && status.Leader == status.Seat {
		r.admit(*a.NodeInfo)
	}
	by := r.askers[from]
	if by == nil {
		by = &asker{key: from, turn: make(chan struct{}, 1)}
	}
	if a.ID == 0 || r.closed || by.asks >= maxAsks {
		return nil
	}
	needsRoom := a.NodeInfo == nil && (len(a.Heights) > 0 || a.From > 0 && !a.Rival)
	refused := r.config.NodeInfo.GatewayOnly || status.Released() || needsRoom && !r.adopt(feed{from, a.Stripe}, status)
	if !refused {
		r.config.Wake()
	}
	r.askers[from], by.asks = by, by.asks+1
	r.answers.Go(func() {
		r.answer(by, a, refused)
		r.feeding.Lock()
		defer r.feeding.Unlock()
		if by.asks--; by.asks == 0 {
			delete(r.askers, from)
		}
	})
	return nil
}

// admit hands the node info to the core, with any others that come within admitEvery.
// The caller must hold r.feeding.
func (r *Relay) admit(nodeInfo state.NodeInfo) {
	if len(r.nodeInfos) == 0 {
		time.AfterFunc(admitEvery, func() {
			r.feeding.Lock()
			defer r.feeding.Unlock()
			r.config.Admit(slices.Collect(maps.Values(r.nodeInfos)))
			clear(r.nodeInfos)
		})
	}
	r.nodeInfos[nodeInfo.Enrolment.Key] = nodeInfo
}
