package node

import (
	"sync"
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

	// A guest's frames above smallFrameBytes are read at this rate, unless they are outlines or bodies, which
	// the relay and the gatherer account for. An honest guest sends them only as history or as evidence.
	smallFrameBytes          = 16 << 10
	guestLargeBytesPerSecond = 64 << 20

	// askedFor is how long after a fetch a guest's blocks are decoded.
	askedFor = time.Minute
)

// guestBudgets bounds what keys without a seat cost the consensus loop and its link.
type guestBudgets struct {
	frames, fetchBytes, largeBytes *budget.Accounts

	asked *sync.Map // when each node was last sent a fetch
}

func newGuestBudgets() guestBudgets {
	return guestBudgets{budget.New(guestFramesPerSecond), budget.New(guestFetchBytesPerSecond), budget.New(guestLargeBytesPerSecond), new(sync.Map)}
}

func (n *node) isGuest(key ledger.Key) bool {
	status := n.Status()
	if _, votes := status.Charter.Acceptors.SeatOf(key); votes {
		return false // a recovery's seats are not in the membership at first
	}
	m := status.Membership.Member(key)
	return m == nil || !m.Seated()
}

// expects reports whether a lane's messages are worth decoding. A guest's packs and proposals never are, and its blocks only if asked for.
func (n *node) expects(from ledger.Key, lane peer.Lane) bool {
	switch {
	case lane != peer.Blocks && lane != peer.Copies && lane != peer.Fetched, !n.isGuest(from):
		return true
	case lane == peer.Fetched:
		at, asked := n.guests.asked.Load(from)
		return asked && time.Since(at.(time.Time)) < askedFor
	}
	return false
}

// wants says whether a frame is worth reading, and holds a guest's large ones to their rate.
func (n *node) wants(from ledger.Key, lane peer.Lane, bytes int) bool {
	if bytes <= smallFrameBytes {
		return true
	}
	select {
	case <-n.started:
	case <-n.done:
		return false
	}
	if lane != peer.Relay && lane != peer.Bodies && lane != peer.OldBodies && n.isGuest(from) {
		n.guests.largeBytes.Await(from, n.done)
		n.guests.largeBytes.Charge(from, bytes)
	}
	expected := n.expects(from, lane)
	if !expected && bytes > ledger.MaxPackBytes { // a smaller one may be from a node that is seated before this one knows
		n.noteNoise(from, "frames that nobody asked for")
	}
	return expected
}

// isShutOut reports whether an operator's order holds against a node. None holds against one with a seat.
func (n *node) isShutOut(key ledger.Key, hospital string) bool {
	return n.shutOuts.Has(key, hospital, n.config.Credentials.Hospital) && n.isGuest(key)
}

// holdBack charges a guest for a frame, and holds its connection while it is over its budget.
func (n *node) holdBack(from ledger.Key) {
	if !n.isGuest(from) {
		return
	}
	n.guests.frames.Charge(from, 1)
	if n.guests.frames.Debt(from) > 0 {
		n.noteNoise(from, "messages a second")
	}
	n.guests.frames.Await(from, n.done)
	n.guests.fetchBytes.Await(from, n.done)
}

// overdrawn reports whether a guest has asked for so much at once that its next replies are dropped.
func (n *node) overdrawn(to ledger.Key) bool {
	over := n.guests.fetchBytes.Debt(to) > maxGuestDebt
	if over {
		n.noteNoise(to, "bytes fetched a second")
	}
	return over
}

func (n *node) noteNoise(key ledger.Key, limit string) {
	n.noisy.Note(key, "the node "+n.Status().Membership.NameOf(key), limit)
}

// sendFetched sends blocks or history that a node has asked for. A guest is charged even for a reply that is dropped.
func (n *node) sendFetched(to ledger.Key, lane peer.Lane, frame []byte) {
	if !n.overdrawn(to) {
		n.network.Send(to, lane, frame)
	}
	if n.isGuest(to) {
		n.guests.fetchBytes.Charge(to, len(frame))
	}
}
