package gateway

import (
	"context"
	"fmt"
	"sync"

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

// Log returns the blocks up to the head.
func (g *Gateway) Log() Log { return g.config.Log }

// Receipt proves which entry holds a position below the head's end. Like
// Append, it leaves the receipt's lineage out.
func (g *Gateway) Receipt(ctx context.Context, position ledger.Position) (*ledger.Receipt, error) {
	height, err := g.config.Log.Locate(ctx, position)
	if err != nil {
		return nil, err
	}
	span, err := g.config.Log.Read(ctx, height, 1)
	if err != nil {
		return nil, err
	}
	b := span.Blocks[0]
	var entry ledger.Entry
	if err := ledger.Unmarshal(b.Entries[position-b.First], &entry); err != nil {
		return nil, fmt.Errorf("entry at position %d: %w", position, err)
	}
	return newProof(b, span.Commit(0)).receipt(position, &entry), nil
}

// A Proof is what the receipts for one block's entries share. It keeps no
// payload. If its block came with no tree, the first client that needs one builds it.
type Proof struct {
	Commit ledger.Commit // its first block is the one

	leaves []ledger.Hash
	once   sync.Once
	tree   ledger.Tree
}

func newProof(b *ledger.Block, commit ledger.Commit) *Proof {
	if b.Leaves == nil {
		return &Proof{Commit: commit, leaves: ledger.LeafHashes(b.Entries)}
	}
	return &Proof{Commit: commit, leaves: b.Leaves}
}

// Path returns the Merkle path of the entry at position.
func (p *Proof) Path(position ledger.Position) []ledger.Hash {
	p.once.Do(func() {
		if p.tree == nil {
			p.tree = ledger.NewTree(p.leaves)
		}
	})
	return p.tree.Path(int(position - p.Commit.Proposals[0].First))
}

func (p *Proof) receipt(position ledger.Position, entry *ledger.Entry) *ledger.Receipt {
	return &ledger.Receipt{Position: position, Entry: *entry, Path: p.Path(position), Commit: p.Commit}
}
