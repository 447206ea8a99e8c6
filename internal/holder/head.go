package holder

import (
	"example.com/kestrel/ledger"
)

// A Head is the last committed block that a holder knew of at some moment.
type Head struct {
	ledger.Header
	Commit ledger.Commit // of that block alone; empty before the first commit
	moved  chan struct{}
}

// Moved is closed once there is a later head.
func (h *Head) Moved() <-chan struct{} { return h.moved }

// Head returns the latest head. Only a barrier can say that it is not an old one.
func (h *Holder) Head() *Head { return h.head.Load() }

func (h *Holder) moveHead(commit ledger.Commit) {
	head := &Head{Header: commit.Proposals[0].Header, Commit: commit, moved: make(chan struct{})}
	close(h.head.Swap(head).moved)
}
