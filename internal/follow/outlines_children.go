package follow

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

const (
	// MaxChildren bounds the replicas that one node feeds. It leaves room for those whose parents fail.
	MaxChildren = 3 * fanOut
	// An acceptor has appends to serve, so it allows fewer.
	maxAcceptorChildren = fanOut

	// Each key has a budget: several times the outlines of the peak, and about a thousand answers a second.
	askerBytesPerSecond = 24 << 20
	leastAnswerBytes    = 24 << 10
	maxAsks             = 4 // in progress

	// Every node copies the membership for each block that changes it, so newcomers go in together.
	// The more members there are to pay for a block, the longer the leader gathers newcomers.
	admitEvery     = 100 * time.Millisecond
	admitPerMember = 8 * time.Millisecond
	admitWithin    = time.Second
)

// A feeder is a node's side of its dealings with its children.
type feeder struct {
	reading chan struct{} // a token for each read in progress
	answers sync.WaitGroup
	budget  *budget.Accounts

	feeding   sync.Mutex
	closed    bool
	feeds     map[ledger.Key]time.Time // when each child last asked
	askers    map[ledger.Key]*spanAsker
	nodeInfos map[ledger.Key]state.NodeInfo // to be admitted
}

// A spanAsker has asks in progress. They are answered one at a time.
type spanAsker struct {
	key  ledger.Key
	asks int
	turn chan struct{}
}

func newFeeder() feeder {
	return feeder{
		reading: make(chan struct{}, MaxChildren), budget: budget.New(askerBytesPerSecond),
		feeds: map[ledger.Key]time.Time{}, askers: map[ledger.Key]*spanAsker{}, nodeInfos: map[ledger.Key]state.NodeInfo{},
	}
}

// Children lists the replicas that this node feeds.
func (f *feeder) Children() []ledger.Key {
	f.feeding.Lock()
	defer f.feeding.Unlock()
	f.forgetFeeds()
	return slices.Collect(maps.Keys(f.feeds))
}

func (f *feeder) forgetFeeds() {
	maps.DeleteFunc(f.feeds, func(_ ledger.Key, seen time.Time) bool { return time.Since(seen) > wordLife })
}

// adopt reports whether there is room for the child. A replica displaces one that is later in the
// tree, which has more nodes to turn to. The membership here says which that is, since any child would claim to be first.
func (f *feeder) adopt(child ledger.Key, status *paxos.Status) bool {
	room := maxAcceptorChildren
	if status.Relayed {
		room = MaxChildren
	}
	if _, known := f.feeds[child]; !known {
		f.forgetFeeds()
		if len(f.feeds) >= room {
			byRank := func(a, b ledger.Key) int {
				return cmp.Compare(rankOf(status.Membership, a), rankOf(status.Membership, b))
			}
			last := slices.MaxFunc(slices.Collect(maps.Keys(f.feeds)), byRank)
			if byRank(last, child) <= 0 {
				return false
			}
			delete(f.feeds, last)
		}
	}
	f.feeds[child] = time.Now()
	return true
}

func (f *feeder) stopFeeding() {
	f.feeding.Lock()
	f.closed = true
	f.feeding.Unlock()
	f.answers.Wait()
}

func (r *Relay) onAsk(from ledger.Key, a *spanAsk) error {
	if a.NodeInfo != nil && a.NodeInfo.Enrolment.Key != from {
		return fmt.Errorf("%v shows the node info of another", from)
	}
	status := r.status.Load()
	if status.Membership.Released(from) || status.Membership.IsRevoked(from) {
		return nil
	}
	if i := status.Membership.Index(from); i >= 0 && a.ID != 0 && status.Membership.Members[i].GatewayOnly {
		a.Heard = bitmap(nil).with(i) // a gateway has no membership in which to find its own place
	}
	if len(a.Heard) > 0 {
		r.census.note(from, a.Heard, a.ID != 0)
	}
	r.feeding.Lock()
	defer r.feeding.Unlock()
	if a.NodeInfo != nil && status.Leader == status.Seat {
		r.admit(*a.NodeInfo, len(status.Membership.Members))
	}
	by := r.askers[from]
	if by == nil {
		by = &spanAsker{key: from, turn: make(chan struct{}, 1)}
	}
	if a.ID == 0 || r.closed || by.asks >= maxAsks {
		return nil
	}
	needsRoom := a.NodeInfo == nil && a.From > 0 && !a.Hedge
	shed := a.NodeInfo == nil && r.config.Health.Pressed() // a child that the tree has placed has standbys
	refused := shed || r.config.NodeInfo.GatewayOnly || status.Released() || needsRoom && !r.adopt(from, status)
	if !refused {
		r.config.Wake()
	}
	r.askers[from] = by
	by.asks++
	r.answers.Go(func() {
		r.answer(by, a, refused)
		r.feeding.Lock()
		defer r.feeding.Unlock()
		by.asks--
		if by.asks == 0 {
			delete(r.askers, from)
		}
	})
	return nil
}

// admit hands the node info to the core, with any others that come soon after.
// The caller must hold r.feeding.
func (r *Relay) admit(nodeInfo state.NodeInfo, members int) {
	if len(r.nodeInfos) == 0 {
		time.AfterFunc(min(max(admitEvery, time.Duration(members)*admitPerMember), admitWithin), func() {
			r.feeding.Lock()
			defer r.feeding.Unlock()
			r.config.Admit(slices.Collect(maps.Values(r.nodeInfos)))
			clear(r.nodeInfos)
		})
	}
	r.nodeInfos[nodeInfo.Enrolment.Key] = nodeInfo
}
