package paxos

import (
	"time"

	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Every hospital holds a node's key, and a released machine may be thrown out with
// its key still on it. So only seated members have a say in who leads, and a released
// key no longer reads or writes the log. Each node goes by the membership that it has
// committed. If that is too old to seat a true leader or candidate, their heartbeats show
// that they are ahead, and it fetches the blocks that say so.

// wakeFor is how long a spare follows the log after it was last wanted.
const wakeFor = 10 * time.Second

// dismissedFor is how long a node believes others that it is released. The belief
// lapses because the node may be given roles again.
const dismissedFor = 5 * time.Second

// heeds reports whether the sender may send such a message.
// Revoked and convicted keys are turned away before they reach the core.
func (v *view) heeds(from ledger.Key, message Message) bool {
	if v.suspects(from) && !v.heedsSuspect(message) {
		return false
	}
	switch message.(type) {
	case *Fetch, *Request, *Barrier:
		return !v.released(from)
	case *Propose, *Certify, *Transfer, *mempool.Copy, *mempool.Held, *mempool.Offer:
		return v.seated(from)
	case *PreVote, *Book, *Stop, *Prepare:
		if !v.seated(from) {
			v.wake()
			v.sendHeartbeat(from) // one of the two is behind, and learns so
			return false
		}
	}
	return true
}

// doubt takes the heartbeat of a leader that this node's membership does not seat. A node that was down
// when it was released can fetch nothing, so such a leader may be the only one who can tell it.
// But any key can pose as one. So if no seated leader is heard the status mentions the claim, and nothing acts on it.
func (v *view) doubt(m *Heartbeat) {
	v.wake()
	if m.Dismissed && !v.leaderAlive() {
		v.rumouredUntil = v.now + dismissedFor
		v.rumouredBy = m.Seat().Node
	}
}

// hearDismissal believes that this node is released once two nodes say so, of which one is seated. On one node's word,
// a corrupt leader could send every acceptor away, and with them all who could take the request for its replacement.
func (v *view) hearDismissal(from ledger.Key, m *Heartbeat) {
	if v.isOldNews(m) {
		return
	}
	believed := len(v.chain.Charter().Acceptors) < 3 && v.seated(from) // there may be no other to say so
	for node, p := range v.peers {
		agrees := node != from && p.Dismissed && v.now < p.aliveUntil && !v.isOldNews(p.Heartbeat)
		if agrees && (v.seated(from) || v.seated(node)) {
			believed = true
		}
	}
	if believed {
		v.dismissedUntil = v.now + dismissedFor
		v.dismissedAt = m.Committed
	}
}

// isOldNews reports whether a node that says that this one is released has seen less of the log than one that
// knows otherwise: this node, or a live leader. A released node may be given roles again, and those released since then never hear of it.
func (v *view) isOldNews(dismissal *Heartbeat) bool {
	if dismissal.Committed <= v.chain.Height() && !v.released(v.seat.Node) {
		return true
	}
	for _, p := range v.peers {
		if v.now < p.aliveUntil && recalls(p.Heartbeat, dismissal.Committed) {
			return true
		}
	}
	return false
}

// recalls reports whether a heartbeat is that of a leader which, after the given height, does not take this node for released.
func recalls(m *Heartbeat, after ledger.Height) bool {
	return m.Leading != nil && !m.Dismissed && m.Committed > after
}

// dismissed reports whether other nodes say that this one is released.
func (v *view) dismissed() bool { return v.now < v.dismissedUntil }

// wake makes the node follow the log for a while, even if it has no role.
func (v *view) wake() { v.wantedUntil = v.now + wakeFor }

// relayed reports whether the node leaves it to its caller to find the log, and
// to step it with Blocks. Such a core sends nothing unless it is spoken to, so
// any number of them cost the acceptors nothing.
func (v *view) relayed() bool {
	if !v.NodeInfo.Replica && !v.NodeInfo.GatewayOnly || v.now < v.wantedUntil || v.dismissed() {
		return false
	}
	self := v.membership().Member(v.seat.Node)
	return self == nil || self.Standing == state.Serving && !self.HasRole()
}

// following reports whether the node should keep up with the log. An idle spare and a
// released node do not.
func (v *view) following() bool {
	if v.dismissed() {
		return false
	}
	self := v.membership().Member(v.seat.Node)
	if self != nil && (self.HasRole() || self.IsLeaver()) || v.now < v.wantedUntil {
		return true
	}
	return v.NodeInfo.Replica && (self == nil || self.Standing != state.Released)
}
