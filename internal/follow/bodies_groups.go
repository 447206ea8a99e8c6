package follow

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Replicas form replica groups, and the groups form a tree below the acceptors. In each group every pack has a
// forwarder, which takes it from the group above and gives it to its mates. The forwarder changes from pack
// to pack. So a replica takes the log in once and sends it on about once, and the acceptors send it once to each root of the tree.
const (
	groupSize   = 8 // replicas that are left over join a group, so one may have almost twice as many
	childGroups = 2
	// The acceptors feed enough groups for all the others to be their children, up to maxRootGroups. Each costs them a copy of the log.
	maxRootGroups = 3

	// Blocks of up to lightBytes keep one forwarder for lightMillis, so that a quiet log costs few frames.
	lightBytes  = 24 << 10
	lightMillis = 128

	// A node may take this many times what the plan would send it, before it has to make do with the background rate.
	slack = 2
)

// A group is a replica group, in order of admission. A group of acceptors is a [ledger.Group].
type group []ledger.Key

// A groupPlan is what the membership says of one node. Nothing is negotiated. Nodes whose
// plans differ for a moment are only slower for it.
type groupPlan struct {
	members []state.Member
	revoked int
	round   ledger.Round

	self     ledger.Key
	acceptor bool
	groups   []group      // a replica's own group, and then those above it
	below    []group      // those that its group feeds
	holders  []ledger.Key // the other acceptors, present, coming and leaving
	excused  []ledger.Key // the replicas that forward nothing
	// Whom to ask for a pack that has no forwarder, in two tiers. Replicas spare the acceptors, and acceptors the replicas.
	pools [2][]ledger.Key
	// The part of the committed bytes that each node may take from this one, whatever else its link carries.
	shares map[ledger.Key]float64
}

func (p *groupPlan) suits(view FetchView) bool {
	members := view.Membership.Members // it keeps its list while only retention moves
	return p.round == view.Charter.Round && p.revoked == len(view.Membership.Revoked) && len(p.members) == len(members) && &p.members[0] == &members[0]
}

func newGroupPlan(self ledger.Key, view FetchView) *groupPlan {
	membership := view.Membership
	p := &groupPlan{members: membership.Members, revoked: len(membership.Revoked), round: view.Charter.Round, self: self, shares: map[ledger.Key]float64{}}
	seated := view.Charter.Acceptors.Nodes()
	for _, node := range membership.Keys(func(m *state.Member) bool { return m.Acceptor || m.IsLeaver() || slices.Contains(seated, m.Key()) }) {
		if node == self {
			p.acceptor = membership.Member(self).Acceptor
		} else if !membership.IsRevoked(node) {
			p.holders = append(p.holders, node)
			p.shares[node] = 1
		}
	}
	p.excused = membership.Keys(func(m *state.Member) bool { return m.ForwardsNone })
	groups, parents := formGroups(membership)
	own := slices.IndexFunc(groups, func(c group) bool { return slices.Contains(c, self) })
	for i := own; i >= 0; i = parents[i] {
		p.groups = append(p.groups, groups[i])
	}
	if own < 0 {
		p.pools[0] = p.holders
		if len(groups) > 0 {
			p.pools[1] = groups[0]
		}
		for _, c := range groups[:rootGroups(len(groups))] {
			p.grant(c, len(p.forwardersOf(c))*view.Charter.Acceptors.Majority())
		}
		return p
	}
	near := slices.Concat(p.groups[:min(len(p.groups), 2)]...)
	p.pools = [2][]ledger.Key{slices.DeleteFunc(near, func(node ledger.Key) bool { return node == self }), p.holders}
	for i, c := range groups {
		if parents[i] == own {
			p.below = append(p.below, c)
		}
		if i == own || parents[i] == own {
			p.grant(c, len(p.forwardersOf(groups[own])))
		}
	}
	return p
}

// forwardersOf returns a group without its excused members, unless they are more than half. The rest could not forward for them.
func (p *groupPlan) forwardersOf(c group) group {
	forwarders := slices.DeleteFunc(slices.Clone(c), func(node ledger.Key) bool { return slices.Contains(p.excused, node) })
	if 2*len(forwarders) < len(c) {
		return c
	}
	return forwarders
}

// grant gives each replica its share, where the plan has this node send it one pack in every so many.
func (p *groupPlan) grant(replicas group, every int) {
	for _, node := range replicas {
		p.shares[node] = min(1, slack/float64(every))
	}
}

// formGroups divides the replicas within their sites, and pools those of small sites. Each group's parent
// is the earliest with room, in its own site if there is one. The first few have -1: the acceptors feed them.
func formGroups(membership *state.Membership) (groups []group, parents []int) {
	sites := map[string][]int{}
	for i := range membership.Members {
		if m := &membership.Members[i]; m.Replica && !m.Scoped && m.Relayed() && !membership.IsRevoked(m.Key()) {
			sites[m.Location()] = append(sites[m.Location()], i)
		}
	}
	var lists [][]int
	var pooled []int
	for _, replicas := range slices.SortedFunc(maps.Values(sites), slices.Compare) {
		if len(replicas) < groupSize {
			pooled = append(pooled, replicas...)
		} else {
			lists = append(lists, split(replicas)...)
		}
	}
	lists = append(lists, split(pooled)...)
	// A small group could not feed others, so it comes last.
	slices.SortFunc(lists, func(a, b []int) int {
		return cmp.Or(cmp.Compare(min(len(b), groupSize), min(len(a), groupSize)), cmp.Compare(a[0], b[0]))
	})
	siteOf := func(i int) string { return membership.Members[lists[i][0]].Location() }
	var places []int // a group's index, once for each child that it has room for
	for i, indexes := range lists {
		parent := -1
		if i >= rootGroups(len(lists)) {
			at := max(0, slices.IndexFunc(places, func(above int) bool { return siteOf(above) == siteOf(i) }))
			parent = places[at]
			places = slices.Delete(places, at, at+1)
		}
		var c group
		for _, member := range indexes {
			c = append(c, membership.Members[member].Key())
		}
		groups = append(groups, c)
		parents = append(parents, parent)
		places = append(places, slices.Repeat([]int{i}, childGroups)...)
	}
	return groups, parents
}

func rootGroups(groups int) int { return min(maxRootGroups, (groups+childGroups)/(1+childGroups)) }

// split makes groups of groupSize. The last takes what is left over.
func split(replicas []int) (groups [][]int) {
	for ; len(replicas) >= 2*groupSize; replicas = replicas[groupSize:] {
		groups = append(groups, replicas[:groupSize])
	}
	if len(replicas) > 0 {
		groups = append(groups, replicas)
	}
	return groups
}

// A stripe decides a pack's forwarders. Every replica works out the same stripe from the outline.
type stripe uint64

// golden spreads consecutive numbers evenly over the stripes (Fibonacci hashing).
const golden = 0x9e3779b97f4a7c15

func stripeOf(block *ledger.Header, blockBytes int, p *ledger.PackHeader) stripe {
	if blockBytes <= lightBytes {
		return stripe(block.Time / lightMillis * golden)
	}
	return stripe((p.Run + p.Number) * golden)
}

// stripes is how finely a group's work is divided.
const stripes = 128

// A rota says which member of a group forwards each stripe.
type rota struct {
	group      group
	forwarders [stripes]uint8 // indexes into the group
}

// order yields the forwarder for the stripe, and then who stands in for it, in turn.
// The first stand-in varies too, so the whole group shares the work of a dead member.
func (r *rota) order(s stripe) iter.Seq[ledger.Key] {
	return func(yield func(ledger.Key) bool) {
		c := r.group
		n := uint64(len(c))
		first := uint64(r.forwarders[uint64(s>>32)*stripes>>32])
		turn := uint64(s >> 8 & 0xffffff)
		for i := range n {
			at := first
			if i > 0 {
				at = (first + 1 + (turn+i)%(n-1)) % n
			}
			if !yield(c[at]) {
				return
			}
		}
	}
}

// upstream yields the replicas that a node may wait on for a stripe, best first, given the forwarders of its group and of those above.
// They are before it in its group's order, or in a group above, so no replicas can be waiting for each other.
// Those that shed are left out, and may wait on any of the rest.
func upstream(self ledger.Key, s stripe, forwarders []rota, shed []ledger.Key) iter.Seq[ledger.Key] {
	return func(yield func(ledger.Key) bool) {
		for i := range forwarders {
			for node := range forwarders[i].order(s) {
				if slices.Contains(shed, node) {
					continue
				}
				if node == self {
					break
				}
				if !yield(node) {
					return
				}
			}
		}
	}
}

// forwards reports whether this node takes a pack from above its group, for its mates.
func (p *groupPlan) forwards(w way, shed []ledger.Key) bool {
	for node := range upstream(p.self, w.stripe, w.forwarders, shed) {
		return !p.mate(node)
	}
	return p.replica()
}

func (p *groupPlan) replica() bool { return len(p.groups) > 0 }

func (p *groupPlan) mate(node ledger.Key) bool {
	return p.replica() && slices.Contains(p.groups[0], node)
}
