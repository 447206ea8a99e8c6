package node

import (
	"time"

	"example.com/kestrel/internal/cluster/budget"
	"example.com/kestrel/internal/cluster/peer"
	"example.com/kestrel/ledger"
)

// What a key without a seat may ask of the core and the history. An honest one sends a few heartbeats, barriers and fetches.
const (
	guestFramesPerSecond     = 1000
	guestFetchBytesPerSecond = 32 << 20
	maxGuestDebt             = 500 * time.Millisecond
)

// guestBudgets bounds what keys without a seat cost the consensus loop and its link.
type guestBudgets struct{ frames, fetchBytes *budget.Accounts }

func newGuestBudgets() guestBudgets {
	return guestBudgets{budget.New(guestFramesPerSecond), budget.New(guestFetchBytesPerSecond)}
}

func (n *node) isGuest(key ledger.Key) bool {
	m := n.Status().Membership.Member(key)
	return m == nil || !m.Seated()
}

// holdBack charges a guest for a frame, and holds its connection while it is over its budget.
func (n *node) holdBack(from ledger.Key) {
	if !n.isGuest(from) {
		return
	}
	n.guests.frames.Charge(from, 1)
	if n.guests.frames.Debt(from) > 0 && n.complaints.Allow() {
		n.log.Warn("holding back a node that sends too much", "node", n.Status().Membership.NameOf(from), "key", from)
	}
	n.guests.frames.Await(from, n.done)
	n.guests.fetchBytes.Await(from, n.done)
}

// overdrawn reports whether a guest has asked for so much at once that its next replies are dropped.
func (n *node) overdrawn(to ledger.Key) bool { return n.guests.fetchBytes.Debt(to) > maxGuestDebt }

// sendFetched sends blocks or history that a node has asked for. A guest is charged even for a reply that is dropped.
func (n *node) sendFetched(to ledger.Key, lane peer.Lane, frame []byte) {
	if !n.overdrawn(to) {
		n.network.Send(to, lane, frame)
	}
	if n.isGuest(to) {
		n.guests.fetchBytes.Charge(to, len(frame))
	}
}
