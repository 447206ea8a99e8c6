package relay

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// stripes is how many parts the log travels in, each down a tree of its own.
	// A replica passes one of them on to as many children, and so sends the log once.
	stripes = 3

	// roots is how many replicas take each stripe from the acceptors.
	roots = 3

	// standbys is how many other trios a replica may turn to when its planned parents fail.
	standbys = 6
)

// A trio is replicas that share the work: the first passes on the first stripe, and so on.
// The trees all have one shape, with a trio at each fork.
type trio [stripes]ledger.Key

// A plan says who sends what to whom. It follows from the membership, so nothing is negotiated.
type plan struct {
	trios   []trio              // each takes what it passes on from an earlier one, or from acceptors
	odd     []ledger.Key        // too few for a trio; they pass nothing on
	parents map[ledger.Key]trio // of each replica, by stripe
}

// A branch is room for one child in each tree. Until a trio takes it, it feeds
// leaves: replicas that pass on other stripes.
type branch struct {
	parents, leaves trio
	taken           bool
}

// newPlan gives each trio the earliest free branch, in its own site if there is one. The trio's
// three branches feed its own members and the leaves that it displaced, so it moves only those.
func newPlan(membership *state.Membership) *plan {
	p := &plan{parents: map[ledger.Key]trio{}}
	members, odd := formTrios(membership)
	for _, i := range odd {
		p.odd = append(p.odd, membership.Members[i].Key())
	}
	all, sites := rootBranches(acceptors(membership), p.odd), map[string][]*branch{}
	for _, indexes := range members {
		var t trio
		for s, i := range indexes {
			t[s] = membership.Members[i].Key()
		}
		site := membership.Members[indexes[0]].Location()
		all, sites[site] = untaken(all), untaken(sites[site])
		above := all[0]
		if len(sites[site]) > 0 {
			above = sites[site][0]
		}
		above.taken = true
		p.connect(above.parents, t)
		below := []*branch{{parents: t, leaves: above.leaves}}
		for by := 1; by < stripes; by++ {
			below = append(below, &branch{parents: t, leaves: trio(rotate(t[:], by))})
		}
		p.trios, all, sites[site] = append(p.trios, t), append(all, below...), append(sites[site], below...)
	}
	for _, b := range all {
		if !b.taken {
			p.connect(b.parents, b.leaves)
		}
	}
	return p
}

// formTrios groups the replicas, by their places in the membership. What is left over in each site is pooled.
func formTrios(membership *state.Membership) (trios [][]int, odd []int) {
	sites := map[string][]int{}
	for i := range membership.Members {
		if m := &membership.Members[i]; m.Replica && m.Standing != state.Released {
			sites[m.Location()] = append(sites[m.Location()], i)
		}
	}
	group := func(replicas []int) (rest []int) {
		for ; len(replicas) >= stripes; replicas = replicas[stripes:] {
			trios = append(trios, replicas[:stripes])
		}
		return replicas
	}
	for _, replicas := range slices.SortedFunc(maps.Values(sites), slices.Compare) {
		odd = append(odd, group(replicas)...)
	}
	odd = group(odd)
	slices.SortFunc(trios, func(a, b []int) int { return cmp.Compare(slices.Max(a), slices.Max(b)) })
	return trios, odd
}

// rootBranches shares the tops of the trees out among the acceptors.
func rootBranches(acceptors, odd []ledger.Key) []*branch {
	branches := make([]*branch, roots)
	for i := range branches {
		branches[i] = new(branch)
		for s := range stripes {
			if len(acceptors) > 0 {
				branches[i].parents[s] = acceptors[(i*stripes+s)%len(acceptors)]
			}
			if i < len(odd) {
				branches[i].leaves[s] = odd[i]
			}
		}
	}
	return branches
}

// untaken drops the taken branches from the front.
func untaken(branches []*branch) []*branch {
	for len(branches) > 0 && branches[0].taken {
		branches = branches[1:]
	}
	return branches
}

func (p *plan) connect(parents, children trio) {
	for s, child := range children {
		if child != (ledger.Key{}) {
			of := p.parents[child]
			of[s] = parents[s]
			p.parents[child] = of
		}
	}
}

// A place is what a plan says of one replica.
type place struct {
	rank   int // of its trio; the lower has fewer nodes to turn to
	stripe int // its own: the one that it passes on

	// Whom it may ask for each stripe, best first. Those for its own come before it in the plan,
	// so no replicas can be waiting for each other.
	candidates [stripes][]ledger.Key
}

func (p *plan) placeOf(self ledger.Key) place {
	at := place{rank: len(p.trios), stripe: max(slices.Index(p.odd, self), 0)}
	for rank, t := range p.trios {
		if s := slices.Index(t[:], self); s >= 0 {
			at.rank, at.stripe = rank, s
		}
	}
	// Standbys come from any site, since a whole site may fail. They come from the later
	// half of the earlier trios, or the first would stand by for more as the membership grew.
	draw := rand.New(rand.NewPCG(binary.BigEndian.Uint64(self[:]), 0)) //nolint:gosec // no secret
	earlier := slices.Clone(p.trios[max(0, min(at.rank/2, at.rank-standbys)):at.rank])
	draw.Shuffle(len(earlier), func(i, j int) { earlier[i], earlier[j] = earlier[j], earlier[i] })
	for s := range stripes {
		at.candidates[s] = []ledger.Key{p.parents[self][s]}
		for _, t := range earlier[:min(len(earlier), standbys)] {
			at.candidates[s] = append(at.candidates[s], t[s])
		}
		// It passes on no other stripe, so it may take those from later trios too, and from its own.
		for i := min(at.rank+roots, len(p.trios)) - 1; i >= at.rank && s != at.stripe; i-- {
			at.candidates[s] = append(at.candidates[s], p.trios[i][s])
		}
	}
	return at
}

// A ranking holds the rank of every replica in a trio, for one membership.
type ranking struct {
	membership *state.Membership
	ranks      map[ledger.Key]int
}

func (r *ranking) update(membership *state.Membership) {
	if r.membership != nil && sameMembers(r.membership, membership) {
		return
	}
	trios, _ := formTrios(membership)
	r.membership, r.ranks = membership, map[ledger.Key]int{}
	for rank, indexes := range trios {
		for _, i := range indexes {
			r.ranks[membership.Members[i].Key()] = rank
		}
	}
}

// of puts a node that is in no trio last.
func (r *ranking) of(node ledger.Key) int {
	if rank, ok := r.ranks[node]; ok {
		return rank
	}
	return len(r.ranks)
}

// acceptors lists each newcomer where its leaver was, so that a replacement moves only the leaver's children.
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
