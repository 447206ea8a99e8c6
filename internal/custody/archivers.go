package custody

import (
	"fmt"
	"math"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// With fewer replicas than this the acceptors share the work, for each replica's share would fill its link.
	enoughReplicas = 4
	// A replica uploads at most about segmentsOfReplica between two seams of the log, to all the stores together. That is 32 MiB/s, and as much in checks.
	// The acceptors take the rest. Waiting for them to stand in would not do, since replicas that all have too much are all equally slow.
	segmentsOfReplica = 8
	// hospitalsAcrossDeals must vouch for a block that no pair may. One of them is honest, whichever two are not.
	hospitalsAcrossDeals = 3
)

// Archivers are the nodes that work on one store, and whose word on that store counts.
// They are a function of the committed log. The value is never changed, and nor may a caller change the lists that it returns.
type Archivers struct {
	membership *state.Membership
	leader     ledger.Key
	store      string
	deal       state.Deal

	all       []ledger.Key          // with leavers, whose signatures still count
	first     []ledger.Key          // take the work in turn
	reserves  []ledger.Key          // stand in after all of those
	acceptors []ledger.Key          // with leavers, who witness until the next round
	hospitals map[ledger.Key]string // of all
	offset    uint64                // where this store's rota begins, so that two stores' turns fall on different links
	overflow  *Archivers            // with the acceptors first, if the replicas are first here
}

// NewArchivers returns those of a store, under the leader of the last committed block.
func NewArchivers(membership *state.Membership, leader ledger.Key, store string) *Archivers {
	a := &Archivers{membership: membership, leader: leader, store: store, deal: membership.Deal(), hospitals: map[ledger.Key]string{}}
	followers := a.enlist()
	if len(a.first) < enoughReplicas {
		a.setRota(append(a.first, followers...), a.reserves)
		return a
	}
	overflow := *a
	overflow.setRota(followers, slices.Concat(a.first, a.reserves))
	a.setRota(a.first, slices.Concat(followers, a.reserves))
	if len(overflow.first) > 0 {
		a.overflow = &overflow
	}
	return a
}

func (a *Archivers) setRota(first, reserves []ledger.Key) {
	a.first, a.reserves = slices.Clone(first), slices.Clone(reserves)
	if stores := len(a.deal.Stores); stores > 1 {
		place := max(0, slices.Index(a.deal.Stores, a.store))
		a.offset = uint64(max(place, place*len(a.first)/(2*stores))) //nolint:gosec // not negative
		a.dropUnpaired(slices.Concat(a.first, a.reserves))
	}
}

// ForSegment returns the same archivers, in their order for a segment that has so many others between it and the last seam.
func (a *Archivers) ForSegment(earlier int) *Archivers {
	if a.overflow != nil && earlier*max(1, len(a.deal.Stores)) >= segmentsOfReplica*len(a.first) {
		return a.overflow
	}
	return a
}

// enlist sorts the members into the lists. It returns the acceptors other than the leader, which it puts in no rota.
func (a *Archivers) enlist() (followers []ledger.Key) {
	for m := range a.membership.Archivers() {
		key := m.Key()
		switch {
		case m.Acceptor && key == a.leader:
			a.reserves = append(a.reserves, key)
		case m.Acceptor:
			followers = append(followers, key)
		case !m.IsLeaver():
			a.first = append(a.first, key)
		}
		a.all = append(a.all, key)
		a.hospitals[key] = m.Enrolment.Hospital
		if m.Acceptor || m.IsLeaver() {
			a.acceptors = append(a.acceptors, key)
		}
	}
	return followers
}

// dropUnpaired takes out of the rota each node whose work on this store no other could check.
func (a *Archivers) dropUnpaired(workers []ledger.Key) {
	unpaired := func(node ledger.Key) bool {
		return !slices.ContainsFunc(workers, func(other ledger.Key) bool { return a.Pairs(node, other) })
	}
	a.first = slices.DeleteFunc(a.first, unpaired)
	a.reserves = slices.DeleteFunc(a.reserves, unpaired)
}

func storeNames(membership *state.Membership) (names []string) {
	for _, s := range membership.ListedStores() {
		names = append(names, s.Name)
	}
	return names
}

// Suits reports whether these are still the archivers. A trim or a finding makes a new membership with the same members.
func (a *Archivers) Suits(membership *state.Membership, leader ledger.Key) bool {
	old := a.membership
	if old == membership {
		return a.leader == leader
	}
	sameMembers := len(old.Members) == len(membership.Members) && &old.Members[0] == &membership.Members[0]
	return sameMembers && len(old.Revoked) == len(membership.Revoked) && old.DealtAt == membership.DealtAt &&
		a.leader == leader && slices.Equal(a.deal.Stores, storeNames(membership))
}

// Has reports whether a node is an archiver.
func (a *Archivers) Has(node ledger.Key) bool {
	_, ok := a.hospitals[node]
	return ok
}

// All returns the archivers, leavers among them.
func (a *Archivers) All() []ledger.Key { return a.all }

// First returns the archivers that take the work in turn. The others only stand in.
func (a *Archivers) First() []ledger.Key { return a.first }

// Acceptors returns the archivers that may be asked to witness.
func (a *Archivers) Acceptors() []ledger.Key { return a.acceptors }

// Pairs reports whether the word of two nodes is enough for this store, from PairsFrom up. They must be of two hospitals that are dealt to it,
// unless one hospital has all the acceptors, and so can drop what it likes in any case.
func (a *Archivers) Pairs(x, y ledger.Key) bool {
	switch {
	case !a.Has(x) || !a.Has(y):
		return false
	case x == y:
		return len(a.acceptors) == 1 && a.acceptors[0] == x && a.deal.Sole != ""
	case a.hospitals[x] == a.hospitals[y]:
		return a.hospitals[x] == a.deal.Sole
	default:
		return a.deal.Gives(a.store, a.hospitals[x], a.hospitals[y])
	}
}

// PairsFrom returns the lowest block for which the present pairs count. One of them may have vouched for a lower block in another
// store, under an earlier deal. Where all the stores share their pairs, or one hospital has all the acceptors, there is no deal to guard.
func (a *Archivers) PairsFrom() ledger.Height {
	if a.deal.Shares() == 1 || a.deal.Sole != "" {
		return 0
	}
	return a.membership.DealtAt
}

// DealtAt returns the block at which these archivers' deal began.
func (a *Archivers) DealtAt() ledger.Height { return a.membership.DealtAt }

// pairCovers returns the blocks for which the word of two nodes is enough: those of each deal that gives them to this store.
func (a *Archivers) pairCovers(x, y ledger.Key) (blocks ranges.Ranges) {
	if a.Pairs(x, y) {
		blocks = setOf(ranges.Range{Low: a.PairsFrom(), High: math.MaxInt64})
	}
	last, hospitals := &a.membership.LastDeal, a.hospitalsOf([]ledger.Key{x, y})
	if a.PairsFrom() > 0 && len(hospitals) == 2 && last.Separates(a.store) && last.Gives(a.store, hospitals[0], hospitals[1]) {
		blocks = blocks.With(ranges.Range{Low: last.From, High: a.PairsFrom() - 1})
	}
	return blocks
}

// Suffice reports whether the word of some nodes is enough for some blocks: that of a pair with the first node in it,
// or below PairsFrom that of any three hospitals. The block 0 stands for the objects that are no segments.
func (a *Archivers) Suffice(blocks ranges.Range, nodes ...ledger.Key) bool {
	pairs := func(node ledger.Key) bool { return len(a.pairCovers(nodes[0], node).Holes(blocks)) == 0 }
	return slices.ContainsFunc(nodes, pairs) || blocks.Low < a.PairsFrom() && len(a.hospitalsOf(nodes)) >= hospitalsAcrossDeals
}

// Adds reports whether one more node's word would bring that of some others nearer to sufficing.
func (a *Archivers) Adds(blocks ranges.Range, nodes []ledger.Key, next ledger.Key) bool {
	if blocks.Low >= a.PairsFrom() {
		return next != nodes[0] && a.Pairs(nodes[0], next)
	}
	return a.Has(next) && !slices.Contains(a.hospitalsOf(nodes), a.hospitals[next])
}

// hospitalsOf returns the different hospitals of those nodes that are archivers.
func (a *Archivers) hospitalsOf(nodes []ledger.Key) (hospitals []string) {
	for _, node := range nodes {
		if hospital, ok := a.hospitals[node]; ok && !slices.Contains(hospitals, hospital) {
			hospitals = append(hospitals, hospital)
		}
	}
	return hospitals
}

// Order returns the archivers in the order in which they should take on a turn's work. The
// stand-ins of one node differ from turn to turn, so that all the others share a dead node's work.
func (a *Archivers) Order(turn uint64) []ledger.Key {
	turn += a.offset
	order := rotated(a.first, turn)
	if n := uint64(len(order)); n > 0 {
		copy(order[1:], rotated(order[1:], turn/n))
	}
	return append(order, rotated(a.reserves, turn)...)
}

// Checkers is Order for the next check of some blocks, which the uploader or copier and perhaps a checker have vouched for.
// It begins half a rotation away, so that a node's uploads and checks alternate. The nodes whose check would be the last come first.
func (a *Archivers) Checkers(turn uint64, blocks ranges.Range, vouched ...ledger.Key) []ledger.Key {
	var last, others []ledger.Key
	for _, node := range a.Order(turn + uint64(len(a.first))/2) {
		switch {
		case !a.Adds(blocks, vouched, node):
		case a.Suffice(blocks, append(slices.Clip(vouched), node)...):
			last = append(last, node)
		default:
			others = append(others, node)
		}
	}
	return append(last, others...)
}

func rotated[T any](list []T, by uint64) []T {
	by %= max(1, uint64(len(list)))
	return slices.Concat(list[by:], list[:by])
}

// Caveat says what a small cluster lacks, or is empty. It is the same for every store.
func (a *Archivers) Caveat() string {
	hospitals, stores := len(a.deal.Hospitals), len(a.deal.Stores)
	switch {
	case a.deal.Sole != "":
		return fmt.Sprintf("every acceptor is of %s, so no second hospital need check the archive: that one alone can have entries dropped", a.deal.Sole)
	case hospitals == 2:
		return "only two hospitals have nodes, so either can stop the archive"
	case a.deal.Shares() < stores:
		return fmt.Sprintf("%d stores need archivers of %d hospitals for checkers of their own, and there are %d: two hospitals could vouch for more than one store", stores, 2*stores, hospitals)
	}
	return ""
}
