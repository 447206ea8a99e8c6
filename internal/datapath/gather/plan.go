package gather

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Replicas form cells, and the cells form a tree below the acceptors. In each cell every pack has a
// carrier, which takes it from the cell above and gives it to its mates. The carrier changes from pack
// to pack. So a replica takes the log in once and sends it on about once, and the acceptors send it once.
const (
	cellSize   = 8 // replicas that are left over join a cell, so one may have almost twice as many
	childCells = 2

	// The small packs of small blocks keep one carrier for lightMillis, so that a quiet log costs few frames.
	lightEntries = 20
	lightBytes   = 24 << 10
	lightMillis  = 128

	// A node may take this many times what the plan would send it, before it has to make do with the spare link.
	slack = 2
)

// A cell is replicas, in order of admission.
type cell []ledger.Key

// A plan is what the membership says of one node. Nothing is negotiated. Nodes whose
// plans differ for a moment are only slower for it.
type plan struct {
	members []state.Member
	revoked int
	round   ledger.Round

	self     ledger.Key
	acceptor bool
	cells    []cell       // a replica's own cell, and then those above it
	holders  []ledger.Key // the other acceptors, present, coming and leaving
	// Whom to ask for a pack that has no carrier, in two tiers. Replicas spare the acceptors, and acceptors the replicas.
	pools [2][]ledger.Key
	// The part of the committed bytes that each node may take from this one, whatever else its link carries.
	shares map[ledger.Key]float64
}

func (p *plan) suits(view View) bool {
	members := view.Membership.Members // it keeps its list while only retention moves
	return p.round == view.Charter.Round && p.revoked == len(view.Membership.Revoked) && len(p.members) == len(members) && &p.members[0] == &members[0]
}

func newPlan(self ledger.Key, view View) *plan {
	membership := view.Membership
	p := &plan{members: membership.Members, revoked: len(membership.Revoked), round: view.Charter.Round, self: self, shares: map[ledger.Key]float64{}}
	seated := view.Charter.Acceptors.Nodes()
	for _, node := range membership.Keys(func(m *state.Member) bool { return m.Acceptor || m.IsLeaver() || slices.Contains(seated, m.Key()) }) {
		if node == self {
			p.acceptor = membership.Member(self).Acceptor
		} else if !membership.IsRevoked(node) {
			p.holders, p.shares[node] = append(p.holders, node), 1
		}
	}
	cells, parents := formCells(membership)
	own := slices.IndexFunc(cells, func(c cell) bool { return slices.Contains(c, self) })
	for i := own; i >= 0; i = parents[i] {
		p.cells = append(p.cells, cells[i])
	}
	if own < 0 {
		p.pools[0] = p.holders
		if len(cells) > 0 {
			p.pools[1] = cells[0]
			p.grant(cells[0], len(cells[0])*view.Charter.Acceptors.Majority())
		}
		return p
	}
	near := slices.Concat(p.cells[:min(len(p.cells), 2)]...)
	p.pools = [2][]ledger.Key{slices.DeleteFunc(near, func(node ledger.Key) bool { return node == self }), p.holders}
	for i, c := range cells {
		if i == own || parents[i] == own {
			p.grant(c, len(cells[own]))
		}
	}
	return p
}

// grant gives each replica its share, where the plan has this node send it one pack in every so many.
func (p *plan) grant(replicas cell, every int) {
	for _, node := range replicas {
		p.shares[node] = min(1, slack/float64(every))
	}
}

// formCells groups the replicas within their sites, and pools those of small sites. Each cell's parent
// is the earliest with room, in its own site if there is one. The first has -1: the acceptors feed it.
func formCells(membership *state.Membership) (cells []cell, parents []int) {
	sites := map[string][]int{}
	for i := range membership.Members {
		if m := &membership.Members[i]; m.Replica && m.Relayed() && !membership.IsRevoked(m.Key()) {
			sites[m.Location()] = append(sites[m.Location()], i)
		}
	}
	var groups [][]int
	var pooled []int
	for _, replicas := range slices.SortedFunc(maps.Values(sites), slices.Compare) {
		if len(replicas) < cellSize {
			pooled = append(pooled, replicas...)
		} else {
			groups = append(groups, split(replicas)...)
		}
	}
	groups = append(groups, split(pooled)...)
	// A small cell could not feed others, so it comes last.
	slices.SortFunc(groups, func(a, b []int) int {
		return cmp.Or(cmp.Compare(min(len(b), cellSize), min(len(a), cellSize)), cmp.Compare(a[0], b[0]))
	})
	siteOf := func(i int) string { return membership.Members[groups[i][0]].Location() }
	var places []int // a cell's index, once for each child that it has room for
	for i, group := range groups {
		parent := -1
		if i > 0 {
			at := max(0, slices.IndexFunc(places, func(above int) bool { return siteOf(above) == siteOf(i) }))
			parent = places[at]
			places = slices.Delete(places, at, at+1)
		}
		var c cell
		for _, member := range group {
			c = append(c, membership.Members[member].Key())
		}
		cells, parents, places = append(cells, c), append(parents, parent), append(places, slices.Repeat([]int{i}, childCells)...)
	}
	return cells, parents
}

// split makes groups of cellSize. The last takes what is left over.
func split(replicas []int) (groups [][]int) {
	for ; len(replicas) >= 2*cellSize; replicas = replicas[cellSize:] {
		groups = append(groups, replicas[:cellSize])
	}
	if len(replicas) > 0 {
		groups = append(groups, replicas)
	}
	return groups
}

// A stripe decides a pack's carriers. Every replica works out the same stripe from the outline.
type stripe uint64

// golden spreads consecutive numbers evenly over the stripes (Fibonacci hashing).
const golden = 0x9e3779b97f4a7c15

func stripeOf(block *ledger.Header, p *ledger.PackHeader) stripe {
	if block.Count <= lightEntries && p.Bytes <= lightBytes {
		return stripe(block.Time / lightMillis * golden)
	}
	return stripe((p.Run + p.Number) * golden)
}

// order yields a cell's carrier for the stripe, and then who stands in for it, in turn.
// The first stand-in varies too, so the whole cell shares the work of a dead member.
func (c cell) order(s stripe) iter.Seq[ledger.Key] {
	return func(yield func(ledger.Key) bool) {
		n := uint64(len(c))
		first, turn := uint64(s>>32)*n>>32, uint64(s>>8&0xffffff)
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

// upstream yields the replicas that this node may wait on for a stripe, best first. They are
// before it in its cell's order, or in a cell above, so no replicas can be waiting for each other.
// Carriers is its cell without those that are excused.
func (p *plan) upstream(s stripe, carriers cell) iter.Seq[ledger.Key] {
	return func(yield func(ledger.Key) bool) {
		for i, c := range p.cells {
			if i == 0 {
				c = carriers
			}
			for node := range c.order(s) {
				if node == p.self {
					break
				}
				if !yield(node) {
					return
				}
			}
		}
	}
}

// carries reports whether this node takes a stripe from above its cell, for its mates.
func (p *plan) carries(s stripe, carriers cell) bool {
	for node := range p.upstream(s, carriers) {
		return !p.mate(node)
	}
	return p.replica()
}

// neighbours lists a few nodes whose round trips show how busy this node's link is.
func (p *plan) neighbours() []ledger.Key {
	if near := p.pools[0]; p.replica() && len(near) > 0 {
		return near[:min(len(near), max(len(p.cells[0])-1, cellSize/2))] // all its mates
	}
	return p.holders
}

func (p *plan) replica() bool { return len(p.cells) > 0 }

func (p *plan) mate(node ledger.Key) bool { return p.replica() && slices.Contains(p.cells[0], node) }
