package custody

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// The replicas that archive are the first few in the membership, and few are of any one hospital.
	maxReplicas           = 32
	maxReplicasOfHospital = 2
	// With fewer replicas than this the acceptors share the work, for each replica's share would fill its link.
	enoughReplicas = 4
)

// Archivers are the nodes that work on one store, and whose word on that store counts.
// They are a function of the committed log. The value is never changed, and nor may a caller change the lists that it returns.
type Archivers struct {
	membership *state.Membership
	leader     ledger.Key
	store      string
	deal       deal

	all       []ledger.Key          // with leavers, whose signatures still count
	first     []ledger.Key          // take the work in turn
	reserves  []ledger.Key          // stand in after all of those
	acceptors []ledger.Key          // with leavers, who witness until the next round
	hospitals map[ledger.Key]string // of all
	sole      string                // the hospital of every acceptor, if there is one
	offset    uint64                // where this store's rota begins, so that two stores' turns fall on different links
}

// NewArchivers returns those of a store, under the leader of the last committed block.
func NewArchivers(membership *state.Membership, leader ledger.Key, store string) *Archivers {
	a := &Archivers{membership: membership, leader: leader, store: store, hospitals: map[ledger.Key]string{}}
	followers := a.enlist()
	if len(a.first) < enoughReplicas {
		a.first = append(a.first, followers...)
	} else {
		a.reserves = append(followers, a.reserves...)
	}

	seats := map[string]bool{}
	for _, m := range membership.Acceptors() { // revoked ones too, so that no revocation weakens the rule
		seats[m.Enrolment.Hospital] = true
		a.sole = m.Enrolment.Hospital
	}
	if len(seats) > 1 {
		a.sole = ""
	}

	workers := slices.Concat(a.first, a.reserves)
	a.deal.stores = storeNames(membership)
	for _, node := range workers {
		a.deal.hospitals = append(a.deal.hospitals, a.hospitals[node])
	}
	slices.Sort(a.deal.hospitals)
	a.deal.hospitals = slices.Compact(a.deal.hospitals)
	if stores := len(a.deal.stores); stores > 1 {
		place := max(0, slices.Index(a.deal.stores, store))
		a.offset = uint64(max(place, place*len(a.first)/(2*stores))) //nolint:gosec // not negative
		a.dropUnpaired(workers)
	}
	return a
}

// enlist sorts the members into the lists. It returns the acceptors other than the leader, which it puts in no rota.
func (a *Archivers) enlist() (followers []ledger.Key) {
	replicas := map[string]int{}
	for i := range a.membership.Members {
		m := &a.membership.Members[i]
		key, hospital := m.Key(), m.Enrolment.Hospital
		switch {
		case !m.Seated() && (!m.Relayed() || m.GatewayOnly || len(a.first) == maxReplicas), a.membership.IsRevoked(key):
			continue
		case m.Acceptor && key == a.leader:
			a.reserves = append(a.reserves, key)
		case m.Acceptor:
			followers = append(followers, key)
		case m.IsLeaver():
		case m.Relayed() && m.HasArchive && replicas[hospital] < maxReplicasOfHospital:
			replicas[hospital]++
			a.first = append(a.first, key)
		default:
			continue
		}
		a.all = append(a.all, key)
		a.hospitals[key] = hospital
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
	return sameMembers && len(old.Revoked) == len(membership.Revoked) && a.leader == leader && slices.Equal(a.deal.stores, storeNames(membership))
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

// Pairs reports whether the word of two nodes is enough for this store. They must be of two hospitals that are dealt to it,
// unless one hospital has all the acceptors, and so can drop what it likes in any case.
func (a *Archivers) Pairs(x, y ledger.Key) bool {
	switch {
	case !a.Has(x) || !a.Has(y):
		return false
	case x == y:
		return len(a.acceptors) == 1 && a.acceptors[0] == x && a.sole != ""
	case a.hospitals[x] == a.hospitals[y]:
		return a.hospitals[x] == a.sole
	default:
		return a.deal.gives(a.store, a.hospitals[x], a.hospitals[y])
	}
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

// Checkers is Order for the check of an upload or a copy. It begins half a rotation away, so that a node's uploads and checks alternate.
func (a *Archivers) Checkers(turn uint64, uploader ledger.Key) []ledger.Key {
	order := a.Order(turn + uint64(len(a.first))/2)
	return slices.DeleteFunc(order, func(node ledger.Key) bool { return node == uploader || !a.Pairs(uploader, node) })
}

func rotated[T any](list []T, by uint64) []T {
	by %= max(1, uint64(len(list)))
	return slices.Concat(list[by:], list[:by])
}

// Caveat says what a small cluster lacks, or is empty. It is the same for every store.
func (a *Archivers) Caveat() string {
	hospitals, stores := len(a.deal.hospitals), len(a.deal.stores)
	switch {
	case a.sole != "":
		return fmt.Sprintf("every acceptor is of %s, so no second hospital need check the archive: that one alone can have entries dropped", a.sole)
	case hospitals == 2:
		return "only two hospitals have nodes, so either can stop the archive"
	case a.deal.shares() < stores:
		return fmt.Sprintf("%d stores need archivers of %d hospitals for checkers of their own, and there are %d: two hospitals could vouch for more than one store", stores, 2*stores, hospitals)
	}
	return ""
}

// A deal gives each pair of hospitals to one store, so that two corrupt hospitals can vouch for one store at most.
// Any majority of the hospitals must still have a pair for every store, or an outage that the log survives would stop the trims.
type deal struct {
	stores    []string // in the log's order
	hospitals []string // of the archivers that work, sorted
}

// manyHospitals is how many there must be for each store, for a draw by hash to leave every majority a pair.
const manyHospitals = 6

// shares returns into how many shares the pairs can be divided. If there are more stores than that, some have the same share.
func (d deal) shares() int { return max(1, min(len(d.stores), len(d.hospitals)/2)) }

// gives reports whether two different hospitals are dealt to a store.
//
// Many hospitals are dealt by hash, which no change of members alters. Few stand in a ring,
// and the distance between two gives their store. No majority of a ring avoids any one distance.
func (d deal) gives(store, x, y string) bool {
	if d.shares() == 1 {
		return true
	} else if len(d.hospitals) >= manyHospitals*len(d.stores) {
		return store == d.draw(min(x, y), max(x, y))
	}
	i, hasX := slices.BinarySearch(d.hospitals, x)
	j, hasY := slices.BinarySearch(d.hospitals, y)
	distance := max(i, j) - min(i, j)
	distance = min(distance, len(d.hospitals)-distance)
	return hasX && hasY && (distance-1)%d.shares() == slices.Index(d.stores, store)%d.shares()
}

// draw returns the store with the highest hash, so that a store that comes or goes moves no pair between the others.
func (d deal) draw(x, y string) (drawn string) {
	var highest [sha256.Size]byte
	for _, store := range d.stores {
		if hash := sha256.Sum256([]byte(x + "\x00" + y + "\x00" + store)); bytes.Compare(hash[:], highest[:]) > 0 {
			drawn, highest = store, hash
		}
	}
	return drawn
}
