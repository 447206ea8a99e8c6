package server

import (
	"encoding/binary"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// The nodes that pass calls on are dealt out to the acceptors in order of admission, so that each acceptor has an equal share.

// rankOf returns a node's turn in the deal. One that holds no membership goes by its key.
func rankOf(membership *state.Membership, node ledger.Key) int {
	if i := membership.Index(node); i >= 0 {
		return i
	}
	return int(binary.BigEndian.Uint16(node[:]))
}

// dealt returns the acceptor for a node that has left so many since the one it was dealt to.
// Nodes that were dealt to one acceptor go on to different ones.
func dealt[T any](acceptors []T, rank, left int) T {
	n := len(acceptors)
	if left%n == 0 {
		return acceptors[rank%n]
	}
	return acceptors[(rank+1+(rank/n+left%n-1)%(n-1))%n]
}
