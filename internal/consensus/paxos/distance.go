package paxos

import (
	"time"

	"example.com/kestrel/ledger"
)

// What a node says of its height is a round trip old when it is heard. So a distant node always seems behind a busy log,
// and is held to the height of that much earlier.

// noteDistance keeps a peer's quickest recent round trip. A queue on its link lengthens only some.
func (p *peer) noteDistance(ran time.Duration) {
	if p.trip.took <= p.distance.took || ran >= p.distance.until {
		p.distance = p.trip
	}
}

// noteDueHeight runs at each heartbeat. It remembers enough for a round trip of tolerableTrip.
func (v *view) noteDueHeight() {
	copy(v.dueHeights[1:], v.dueHeights[:])
	v.dueHeights[0] = v.recent[0]
}

// distanceOf returns a node's quickest recent round trip, up to tolerableTrip, or 0 if it has not been timed lately.
func (v *view) distanceOf(node ledger.Key) time.Duration {
	if p := v.peers[node]; p != nil && v.ran < p.trip.until {
		return min(p.distance.took, tolerableTrip)
	}
	return 0
}

// patience returns how long a planned pre-vote waits for its answers. A node that has missed a turn is allowed nothing for its distance,
// or it could keep the leader from its other work.
func (v *view) patience(asked *preVote) time.Duration {
	return planTimeout + max(0, v.furthest(asked.nodes)-seatableTrip)
}

// transferTrips is how many round trips a successor needs: to be asked, for its pre-vote, its booking and the yield, and to be heard leading.
const transferTrips = 5

// transferPatience returns how long a leader leaves its successor to open a round of the given acceptors.
func (v *view) transferPatience(acceptors []ledger.Key) time.Duration {
	return max(transferTimeout, transferTrips*v.furthest(acceptors))
}

// furthest returns the longest of some nodes' distances, by the clock of the timeouts.
func (v *view) furthest(nodes []ledger.Key) (furthest time.Duration) {
	for _, node := range nodes {
		if v.alive(node) && !v.waitsForTurn(node) {
			furthest = max(furthest, v.distanceOf(node))
		}
	}
	return furthest / time.Duration(v.stretch)
}

// dueHeight returns what a node must have committed, if it keeps up at its distance.
func (v *view) dueHeight(node ledger.Key) ledger.Height {
	return v.dueHeights[v.distanceOf(node)/heartbeatEvery]
}
