package state

import (
	"fmt"

	"example.com/kestrel/internal/consensus/pack"
	"example.com/kestrel/ledger"
)

// A Block is a ledger block whose body has been checked and whose control
// records have been decoded.
type Block struct {
	*ledger.Block
	Controls

	Tree  ledger.Tree // over its leaves, if it was put together here, or nil; not encoded
	Packs []pack.Pack // its entries as they came from their gateways, or nil; not encoded
}

// Controls is a block's control records.
type Controls struct {
	Checkpoint *ledger.Hash // of the state just before this block
	Runs       []Run        // cover the entries, in order
	Barriers   []Barrier
	Changes    []Change
}

// A Run is consecutive entries of one writer.
type Run struct {
	Writer Writer
	First  uint64 // sequence number
	Count  uint64

	// Previous is the height of the writer's run before this one, or 0. It lets a
	// resend find its first position in the log, so the table need not keep any.
	Previous ledger.Height
}

// A Barrier is the root of a tree of fresh reads' nonces. Once it is committed, everything
// acknowledged before those nonces were drawn is in its block or below.
type Barrier struct {
	Gateway ledger.Seat // the node that gathered them
	Root    ledger.Hash
}

// BarrierTree returns the tree whose root is the header's Nonces.
func (r *Controls) BarrierTree() ledger.Tree {
	roots := make([]ledger.Hash, len(r.Barriers))
	for i := range r.Barriers {
		roots[i] = r.Barriers[i].Root
	}
	return ledger.NewTree(roots)
}

// Open checks b's body against its header, and its runs against its entries.
// This reads every payload, so it is done before a block reaches the core.
func Open(b *ledger.Block) (*Block, error) {
	if err := b.CheckBody(); err != nil {
		return nil, err
	}
	opened := &Block{Block: b}
	if err := ledger.Unmarshal(b.Records, &opened.Controls); err != nil {
		return nil, fmt.Errorf("control records of block %d: %w", b.Height, err)
	}
	entries := b.Entries
	for _, run := range opened.Runs {
		if run.Count == 0 || run.Count > uint64(len(entries)) {
			return nil, fmt.Errorf("block %d: a run is empty or passes the last entry", b.Height)
		}
		if err := checkRun(run.Writer, run.First, entries[:run.Count]); err != nil {
			return nil, fmt.Errorf("block %d: %w", b.Height, err)
		}
		entries = entries[run.Count:]
	}
	if len(entries) > 0 {
		return nil, fmt.Errorf("block %d: %d entries are in no run", b.Height, len(entries))
	}
	return opened, nil
}

func checkRun(w Writer, first uint64, entries [][]byte) error {
	e := ledger.Entry{Origin: w.Origin, Writer: w.ID}
	for i, encoded := range entries {
		if err := e.Decode(encoded); err != nil {
			return err
		}
		if (Writer{e.Origin, e.Writer}) != w || e.Sequence != first+uint64(i) {
			return fmt.Errorf("entry %d of %v is not what its run says", first+uint64(i), w)
		}
		if err := e.Check(); err != nil {
			return err
		}
	}
	return nil
}

// Code codes the ledger block, and opens it when decoding.
func (b *Block) Code(c *ledger.Codec) {
	ledger.Pointer(c, &b.Block)
	if !c.Decoding() {
		return
	}
	if opened, err := Open(b.Block); err != nil {
		c.Reject(err.Error())
	} else {
		*b = *opened
	}
}

func (r *Controls) Code(c *ledger.Codec) {
	ledger.Optional(c, &r.Checkpoint)
	ledger.Each(c, &r.Runs, func(run *Run) {
		run.Writer.Code(c)
		ledger.Uint64(c, &run.First)
		ledger.Uint64(c, &run.Count)
		ledger.Uint64(c, &run.Previous)
	})
	ledger.List(c, &r.Barriers)
	ledger.List(c, &r.Changes)
}

func (b *Barrier) Code(c *ledger.Codec) {
	b.Gateway.Code(c)
	b.Root.Code(c)
}
