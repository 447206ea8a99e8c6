package forkdetector

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// fewNodes is the largest ring in which each node talks to every other.
	fewNodes = 16
	// strayContacts is how many nodes outside the cluster are tried at each turn.
	strayContacts = 2
	// strangerLife is how long a node that is in no membership is tried after its last word.
	strangerLife = 24 * time.Hour
)

// contacts returns the nodes to send this turn's head gossip to. Most are the same at
// each turn, since a new one costs a connection.
//
// Replicas, of which there may be thousands, keep to the relay's links: each
// compares heads with its primary parent and one other, and news goes to parents and children alike.
func (w *Detector) contacts(turn int, news bool) (nodes []ledger.Key) {
	status := w.config.Status()
	self := status.Seat.Node
	membership := status.Membership
	if news {
		nodes = w.config.Neighbours()
	} else if status.Relayed {
		parents := w.config.Parents()
		nodes = slices.Clone(parents[:min(len(parents), 1)])
		if len(parents) > 1 { // the primary parent may be the liar that gave this node its head
			nodes = append(nodes, parents[1+turn%(len(parents)-1)])
		}
	}
	if w.Alarm().Fork != nil {
		nodes = append(nodes, w.roundOfCalls(membership, self, turn)...)
	}
	if status.Relayed {
		return nodes
	}
	ring := membership.Keys(func(m *state.Member) bool { return m.Standing != state.Released && !m.Relayed() && !w.Barred(m.Key()) })
	nodes = append(nodes, neighbours(ring, self)...)

	// A fork begins among the nodes with roles, so they all talk to each other. Its other
	// branch may be held by strays: nodes that have since been released, or that are in
	// no membership, and know none of the present members. A few of those are tried in turn.
	strays := w.strangers(membership)
	roles := membership.Keys((*state.Member).HasRole)
	place := slices.Index(roles, self)
	if place >= 0 {
		nodes = append(nodes, roles...)
		strays = append(strays, membership.Keys(func(m *state.Member) bool { return m.Standing == state.Released })...)
	}
	for i := range min(strayContacts, len(strays)) {
		stray := strays[(turn*strayContacts+i+max(place, 0)*len(strays)/len(roles))%len(strays)]
		if m := membership.Member(stray); m != nil {
			w.config.Learn(stray, m.PeerAddress)
		}
		nodes = append(nodes, stray)
	}
	slices.SortFunc(nodes, ledger.Key.Compare)
	return slices.DeleteFunc(slices.Compact(nodes), func(node ledger.Key) bool { return node == self })
}

// roundOfCalls returns the member, if any, that a halted node tells at this turn. Nobody talks
// to the convicted, so they pass on no alarm, and they may be all of a replica's neighbours.
func (w *Detector) roundOfCalls(membership *state.Membership, self ledger.Key, turn int) []ledger.Key {
	members := membership.Keys(func(m *state.Member) bool { return m.Standing != state.Released })
	next := members[(slices.Index(members, self)+1+turn)%len(members)]
	if next == self || w.Barred(next) {
		return nil
	}
	w.config.Learn(next, membership.Member(next).PeerAddress)
	return []ledger.Key{next}
}

// neighbours returns those that are 1, 2, 4, ... places after self in a ring of
// keys. Among 1,000 nodes that is ten each, and news crosses in as many hops.
func neighbours(ring []ledger.Key, self ledger.Key) (nodes []ledger.Key) {
	if len(ring) <= fewNodes {
		return ring
	}
	place, _ := slices.BinarySearchFunc(ring, self, ledger.Key.Compare)
	for step := 1; step < len(ring); step *= 2 {
		nodes = append(nodes, ring[(place+step)%len(ring)])
	}
	return nodes
}

// strangers lists, in order, the callers that the membership does not know.
func (w *Detector) strangers(membership *state.Membership) (nodes []ledger.Key) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for node, c := range w.callers {
		if time.Since(c.heardAt) < strangerLife && membership.Member(node) == nil {
			nodes = append(nodes, node)
		}
	}
	slices.SortFunc(nodes, ledger.Key.Compare)
	return nodes
}
