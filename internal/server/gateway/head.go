package gateway

import (
	"example.com/kestrel/ledger"
)

// A Head is the last committed block that a gateway knew of at some moment.
type Head struct {
	ledger.Header
	Commit ledger.Commit // of that block alone; empty before the first commit
	moved  chan struct{}
}

// Moved is closed once there is a later head.
func (h *Head) Moved() <-chan struct{} { return h.moved }

// Head returns the latest head. Only a barrier can say that it is not an old one.
func (g *Gateway) Head() *Head { return g.head.Load() }

func (g *Gateway) moveHead(commit ledger.Commit) {
	head := &Head{Header: commit.Proposals[0].Header, Commit: commit, moved: make(chan struct{})}
	close(g.head.Swap(head).moved)
}
