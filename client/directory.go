package client

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

const (
	maxNodes = 4096

	// A node that fails is left alone for a time that doubles with each failure,
	// and is used only for want of others until it has gone a while without one.
	minRest  = 25 * time.Millisecond
	maxRest  = time.Second
	shunTime = 5 * time.Second

	// For this long a newcomer is the last choice of readers, since it is still copying the log.
	newFor = 10 * time.Second

	// listLife is how long a list of members outranks those of lower heights.
	// Lists are not signed, so one false height must not count for ever.
	listLife = 10 * time.Second
)

// A rank says how good a node is to use. Lower is better.
type rank int

const (
	rankOwn     rank = iota // follows the log or is a gateway only, at the client's own hospital
	rankServing             // follows the log
	rankSpare               // would have to be woken, or is another hospital's gateway
	rankLeaving             // may be switched off at any moment
	rankStray               // released, or in no list: a last resort
)

// A node is an address at which a member is, or was.
type node struct {
	address string
	order   uint64                     // breaks ties, differently in each client, to spread the load
	link    func() link                // for all but appends, which must not queue behind reads
	view    atomic.Pointer[api.Member] // nil if the latest list does not have it

	// Guarded by the directory's lock.
	idleAt   time.Time // when it was last listed as not following the log
	failures int
	failedAt time.Time
}

func (n *node) name() string { return cmp.Or(n.view.Load().GetName(), n.address) }

func (n *node) shunned() bool { return time.Since(n.failedAt) < shunTime }

func (n *node) resting() bool {
	return time.Since(n.failedAt) < min(minRest<<min(n.failures, 8), maxRest)
}

// A directory is the nodes that the client knows of. It holds only hints: a
// false one can cost time, but whatever any node sends is verified.
type directory struct {
	client    *Client
	cacheFile string

	mu       sync.Mutex
	nodes    map[string]*node // by address
	list     *api.MembersResponse
	listedAt time.Time
}

func newDirectory(c *Client, profile *Profile) *directory {
	d := &directory{client: c, cacheFile: profile.CacheFile, nodes: map[string]*node{}}
	for _, address := range profile.addresses() {
		d.add(address)
	}
	return d
}

func (d *directory) add(address string) {
	if address == "" || d.nodes[address] != nil {
		return
	}
	if len(d.nodes) >= maxNodes {
		maps.DeleteFunc(d.nodes, func(_ string, n *node) bool { return d.rank(n) == rankStray })
	}
	if len(d.nodes) < maxNodes {
		connect := func() link { return d.client.newLink(d.client.ctx, address, d.client.options.Node) }
		d.nodes[address] = &node{address: address, order: rand.Uint64(), link: sync.OnceValue(connect)} //nolint:gosec // no secret
	}
}

// adopt takes a node's list of members, unless a later one is known.
func (d *directory) adopt(list *api.MembersResponse) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if list.GetHeight() < d.list.GetHeight() && time.Since(d.listedAt) < listLife {
		return
	}
	wasListed := d.list != nil
	d.list, d.listedAt = list, time.Now()
	members := map[string]*api.Member{}
	for _, m := range list.GetMembers() {
		if address := m.GetClientAddress(); members[address] == nil || d.claim(m) >= d.claim(members[address]) {
			members[address] = m
		}
	}
	for address, m := range members {
		if !released(m) || m.GetName() == d.client.options.Node {
			d.add(address)
		}
	}
	for address, n := range d.nodes {
		if wasListed && !d.following(n) {
			n.idleAt = time.Now()
		}
		n.view.Store(members[address])
	}
}

// claim ranks the members that give one address. A later member may have that of one that
// was released, but any node can give any address, and must not hide one that the client needs.
func (d *directory) claim(m *api.Member) int {
	switch {
	case released(m):
		return 0
	case m.GetName() == d.client.options.Node:
		return 3
	case hasRole(m), m.GetHospital() == d.client.credentials.Hospital:
		return 2
	}
	return 1
}

// member returns what the latest list says of the named member, or nil.
func (d *directory) member(name string) *api.Member {
	d.mu.Lock()
	defer d.mu.Unlock()
	return memberNamed(d.list.GetMembers(), name)
}

// Enrolments returns the root key's word on each member that a node last listed.
// Only operators are given them.
func (c *Client) Enrolments() (enrolments []ledger.Enrolment) {
	c.nodes.mu.Lock()
	members := c.nodes.list.GetMembers()
	c.nodes.mu.Unlock()
	for _, m := range members {
		var e ledger.Enrolment
		if ledger.Unmarshal(m.GetEnrolment(), &e) == nil && e.Verify(c.credentials.RootKey, ledger.RoleNode) == nil {
			enrolments = append(enrolments, e)
		}
	}
	return enrolments
}

func memberNamed(members []*api.Member, name string) *api.Member {
	for _, m := range members {
		if m.GetName() == name {
			return m
		}
	}
	return nil
}

func released(m *api.Member) bool { return m.GetStanding() == api.Standing_STANDING_RELEASED }
func hasRole(m *api.Member) bool  { return m.GetAcceptor() || m.GetMatchmaker() }
func holdsLog(m *api.Member) bool { return hasRole(m) || m.GetReplica() }

func (d *directory) rank(n *node) rank {
	switch m := n.view.Load(); {
	case m == nil || released(m):
		return rankStray
	case m.GetStanding() != api.Standing_STANDING_SERVING:
		return rankLeaving
	case m.GetHospital() == d.client.credentials.Hospital && (holdsLog(m) || m.GetGatewayOnly()):
		return rankOwn
	case !holdsLog(m):
		return rankSpare
	}
	return rankServing
}

// A filter says which nodes suit a purpose. It is called with the directory locked.
type filter func(*node) bool

func anyNode(*node) bool { return true }

// best lists the nodes that the client may use and that suit, best first.
func (d *directory) best(suits filter) []*node {
	d.mu.Lock()
	defer d.mu.Unlock()
	only, scores, newcomer := d.client.options.Node, map[*node]rank{}, map[*node]int{}
	for _, n := range d.nodes {
		if only != "" && n.name() != only || n.view.Load().GetBarred() || !suits(n) {
			continue
		}
		scores[n] = d.rank(n)
		if n.shunned() {
			scores[n] += rankStray
		}
		if time.Since(n.idleAt) < newFor {
			newcomer[n] = 1
		}
	}
	return slices.SortedFunc(maps.Keys(scores), func(a, b *node) int {
		return cmp.Or(cmp.Compare(scores[a], scores[b]), cmp.Compare(newcomer[a], newcomer[b]), cmp.Compare(a.order, b.order))
	})
}

// blame notes that a node failed, and returns err with the node's name.
func (d *directory) blame(n *node, err error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	n.failures++
	if !n.shunned() {
		n.failures = 0
	}
	n.failedAt = time.Now()
	return fmt.Errorf("%s: %w", n.name(), err)
}

// addresses lists, in order, those of the nodes that suit, even ones that the client may not use.
func (d *directory) addresses(suits filter) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	var addresses []string
	for address, n := range d.nodes {
		if suits(n) {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// following reports whether the node follows the log and will go on doing so.
func (d *directory) following(n *node) bool { return d.rank(n) <= rankServing }

func (d *directory) save() {
	saveCache(d.cacheFile, d.addresses(func(n *node) bool { return d.rank(n) < rankStray }))
}
