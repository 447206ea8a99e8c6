package peer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

// Where an address came from, in the order that they are tried.
const (
	heard = iota // from a handshake with the node
	told         // from Learn
	sourceCount
)

// A remote is all that is kept about one other node.
type remote struct {
	network   *Network
	key       ledger.Key
	warnings  rate.Sometimes
	handshake *await.Timeout // of the connections to it
	inlets    [laneCount]inlet
	scoped    atomic.Bool // by its certificate
	huge      sync.Mutex  // held while a huge frame of the node's is read and handled

	mu        sync.Mutex // guards the addresses and the links
	addresses [sourceCount]string
	links     [laneCount]link
}

func newRemote(n *Network, key ledger.Key) *remote {
	r := &remote{network: n, key: key, warnings: rate.Sometimes{Interval: budget.WarnEvery}, handshake: newHandshakeTimeout()}
	for lane := range Lane(laneCount) {
		r.links[lane] = link{
			remote: r, lane: lane, queued: await.NewSignal(), redial: await.NewSignal(),
			dialer: NewDialer(n.ctx, n.config.Dial), progress: newProgressTimeout(),
		}
	}
	return r
}

func (r *remote) send(f frame) {
	if r.scoped.Load() && !f.topic.forScoped(&r.network.config) {
		return
	}
	now := time.Now()
	lane := f.topic.Lane()
	link := &r.links[lane]
	r.mu.Lock()
	defer r.mu.Unlock()
	if f.len() > maxDirectBytes || !link.writeNow(f) {
		link.push(f, now)
	}
	for i := range r.links {
		if l := &r.links[i]; l.lane == lane || l.lane.live() && lane.live() {
			l.use(now)
		}
	}
}

// setAddress notes an address. If it is new, or the node has just been heard from, links redial at once.
func (r *remote) setAddress(source int, address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if source == heard || r.addresses[source] != address {
		for i := range r.links {
			r.links[i].redial.Raise()
		}
	}
	r.addresses[source] = address
}

// address takes the known addresses in turn. It is empty if none is known.
func (r *remote) address(attempt int) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := slices.DeleteFunc(slices.Clone(r.addresses[:]), func(a string) bool { return a == "" })
	if len(known) == 0 {
		return ""
	}
	return known[attempt%len(known)]
}

func (r *remote) writing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.links {
		if r.links[i].conn != nil && r.links[i].resting == nil {
			return true
		}
	}
	return false
}

func (r *remote) warn(message string, args ...any) {
	if r.network.ctx.Err() == nil {
		r.warnings.Do(func() { r.network.config.Logger.With("peer", r.key.String()).Warn(message, args...) })
	}
}
