package state

import (
	"crypto/sha256"
	"fmt"

	"example.com/kestrel/ledger"
)

// An Outline is a block without its entries, which travel in batches.
type Outline struct {
	ledger.Proposal
	Records  []byte
	Controls Controls // Records decoded
}

// Outline leaves out the block's entries.
func (b *Block) Outline() Outline { return Outline{b.Proposal, b.Records, b.Controls} }

// Fill returns the block, given the batches that its leader drew on, in order.
// Each run is the end of the first appends left that can hold it, for the
// leader skips only what its writer has had applied or cannot have yet.
func (o *Outline) Fill(batches []*Batch) (*Block, error) {
	size := 0
	for _, batch := range batches {
		for i := range batch.Appends {
			size += len(batch.Appends[i].Entries)
		}
	}
	b := &ledger.Block{Proposal: o.Proposal, Records: o.Records, Entries: make([][]byte, 0, size), Leaves: make([]ledger.Hash, 0, size)}
	runs := o.Controls.Runs
	for _, batch := range batches {
		for i := 0; i < len(batch.Appends) && len(runs) > 0; i++ {
			a, run := &batch.Appends[i], &runs[0]
			n := uint64(len(a.Entries))
			if applied := run.First - a.First; a.Writer == run.Writer && applied < n && run.Count == n-applied {
				b.Entries, b.Leaves, runs = append(b.Entries, a.Entries[applied:]...), append(b.Leaves, a.Leaves[applied:]...), runs[1:]
			}
		}
	}
	tree := ledger.NewTree(b.Leaves)
	if len(runs) > 0 || uint64(len(b.Entries)) != b.Count || tree.Root() != b.Root {
		return nil, fmt.Errorf("block %d: its batches differ from its header", b.Height)
	}
	return &Block{Block: b, Controls: o.Controls, Tree: tree, Packs: PacksOf(batches, len(b.Entries))}, nil
}

// Code codes the outline, and checks its records when decoding.
func (o *Outline) Code(c *ledger.Codec) {
	o.Proposal.Code(c)
	c.Bytes(&o.Records)
	if !c.Decoding() {
		return
	}
	if sha256.Sum256(o.Records) != o.Control || ledger.Unmarshal(o.Records, &o.Controls) != nil {
		c.Reject("the control records are malformed, or differ from the header")
	}
}
