package follow

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// fanOut is how many children the tree gives a replica. It gives an acceptor one.
	fanOut = 3
	// scopedFanOut is that for a scoped node, whose link may carry only a few times the outlines.
	scopedFanOut = 2

	// standbys is how many other replicas a replica may turn to when its planned parent fails.
	standbys = 6
)

// A tree is a tree of replicas below each acceptor. It follows from the membership, so nothing is negotiated.
type tree struct {
	replicas []ledger.Key // in order of rank
	parents  map[ledger.Key]ledger.Key
}

// A branch is room for one child.
type branch struct {
	parent ledger.Key
	taken  bool
}

// newTree gives each replica the earliest free branch, in its own site if there is one.
// Full replicas come first, so that none takes outlines from a scoped node, which has none of the bodies that ride in them.
func newTree(membership *state.Membership) *tree {
	p := &tree{parents: map[ledger.Key]ledger.Key{}}
	var all []*branch
	for _, acceptor := range acceptors(membership) {
		all = append(all, &branch{parent: acceptor})
	}
	sites := map[string][]*branch{}
	var full, scoped []*state.Member
	for i := range membership.Members {
		switch m := &membership.Members[i]; {
		case !m.Replica || m.Standing == state.Released || len(all) == 0:
		case m.Scoped:
			scoped = append(scoped, m)
		default:
			full = append(full, m)
		}
	}
	for _, m := range slices.Concat(full, scoped) {
		site := m.Location()
		all = untaken(all)
		sites[site] = untaken(sites[site])
		above := all[0]
		if len(sites[site]) > 0 {
			above = sites[site][0]
		}
		above.taken = true
		p.replicas = append(p.replicas, m.Key())
		p.parents[m.Key()] = above.parent
		children := fanOut
		if m.Scoped {
			children = scopedFanOut
		}
		for range children {
			below := &branch{parent: m.Key()}
			all = append(all, below)
			sites[site] = append(sites[site], below)
		}
	}
	return p
}

// untaken drops the taken branches from the front.
func untaken(branches []*branch) []*branch {
	for len(branches) > 0 && branches[0].taken {
		branches = branches[1:]
	}
	return branches
}

// A place is what the tree says of one replica.
type place struct {
	rank int // the lower has fewer nodes to turn to

	// Whom it may ask, best first. They come before it in the tree, so no replicas can be waiting for each other.
	candidates []ledger.Key
}

func (p *tree) placeOf(self ledger.Key) place {
	rank := max(slices.Index(p.replicas, self), 0)
	// Standbys come from any site, since a whole site may fail. They come from the later
	// half of the earlier replicas, or the first would stand by for more as the membership grew.
	draw := rand.New(rand.NewPCG(binary.BigEndian.Uint64(self[:]), 0)) //nolint:gosec // no secret
	earlier := slices.Clone(p.replicas[max(0, min(rank/2, rank-standbys)):rank])
	draw.Shuffle(len(earlier), func(i, j int) { earlier[i], earlier[j] = earlier[j], earlier[i] })
	return place{rank, append([]ledger.Key{p.parents[self]}, earlier[:min(len(earlier), standbys)]...)}
}

// rankOf orders nodes as the tree does, and puts a node that is no replica last.
func rankOf(membership *state.Membership, node ledger.Key) int {
	switch i := membership.Index(node); {
	case i < 0 || !membership.Members[i].Replica:
		return 2 * len(membership.Members)
	case membership.Members[i].Scoped:
		return len(membership.Members) + i
	default:
		return i
	}
}

// acceptors lists each newcomer where its leaver was, so that a replacement moves only the leaver's child.
func acceptors(membership *state.Membership) (keys []ledger.Key) {
	for _, m := range membership.Acceptors() {
		keys = append(keys, m.Key())
	}
	return keys
}

func rotate(keys []ledger.Key, by int) []ledger.Key {
	if len(keys) == 0 {
		return nil
	}
	return slices.Concat(keys[by%len(keys):], keys[:by%len(keys)])
}
