package state

import (
	"fmt"
	"iter"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// These bound one block. The bytes are those of its packs' entries, unpacked.
const (
	MaxBlockPacks = 1024
	MaxBlockBytes = 2 * ledger.MaxPackBytes
)

// A Block is a ledger block that has been checked against its header, and whose
// control records and summaries have been decoded. It is usually an outline.
type Block struct {
	*ledger.Block
	Controls

	Summaries []*pack.Summary // of its packs; not encoded
}

// Controls is a block's control records.
type Controls struct {
	Checkpoint *ledger.Hash // of the state just before this block
	Barriers   []Barrier
	Changes    []Change

	// Previous has a number for each of the block's Runs: how many blocks back the writer's run before
	// it is. That lets a resend find its first outcome in the log, so the session table need not keep any.
	Previous []ledger.Height
}

// A Barrier is the root of a tree of fresh reads' nonces. Once it is committed, everything
// acknowledged before those nonces were drawn is in its block or below.
type Barrier struct {
	Gateway ledger.Seat // the node whose readers drew them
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

// Open checks b against its header, and decodes it. It hashes whatever bodies
// b carries, so it is done before a block reaches the core.
func Open(b *ledger.Block) (*Block, error) {
	if err := b.CheckBody(); err != nil {
		return nil, err
	}
	opened := &Block{Block: b, Summaries: make([]*pack.Summary, len(b.Packs))}
	if len(b.Packs) > MaxBlockPacks || opened.Bytes() > MaxBlockBytes {
		return nil, fmt.Errorf("block %d lists too many packs or bytes", b.Height)
	}
	err := ledger.Unmarshal(b.Records, &opened.Controls)
	for i := 0; i < len(b.Packs) && err == nil; i++ {
		opened.Summaries[i], err = pack.ParseSummary(&b.Packs[i].Pack)
	}
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", b.Height, err)
	}
	return opened, nil
}

// Bytes returns the size of the entries that the block lists, whether it carries them or not.
func (b *Block) Bytes() (n int) {
	for i := range b.Packs {
		n += int(b.Packs[i].Bytes)
	}
	return n
}

// A Run is consecutive sequence numbers of one writer that a block uses up. Each
// of its entries has a position, or was skipped because its condition failed.
type Run struct {
	Writer       Writer
	First, Count uint64
	Pack         int           // an index into the block's Packs
	Index        uint64        // of the run's first entry in that pack
	Previous     ledger.Height // of the writer's run before this one, or 0
}

// Runs yields the block's runs in order.
func (b *Block) Runs() iter.Seq[Run] {
	return func(yield func(Run) bool) {
		previous := b.Previous
		for i, summary := range b.Summaries {
			skips, end := b.Packs[i].Skips, uint64(0)
			for _, r := range summary.Runs {
				index := end
				end += r.Count
				for len(skips) > 0 && skips[0].Index+skips[0].Count <= index {
					skips = skips[1:]
				}
				unused := uint64(0) // only the beginning of a run can be skipped without being used up
				if len(skips) > 0 && skips[0].Index <= index && !skips[0].Reason.Final() {
					unused = skips[0].Index + skips[0].Count - index
				}
				if unused >= r.Count || len(previous) == 0 {
					continue
				}
				w := Writer{b.Packs[i].Signer.Hospital, summary.Systems[r.System], r.Writer}
				if !yield(Run{w, r.First + unused, r.Count - unused, i, index + unused, b.Height - previous[0]}) {
					return
				}
				previous = previous[1:]
			}
		}
	}
}

// RunsOf returns one writer's runs in the block, in order.
func (b *Block) RunsOf(w Writer) (runs []Run) {
	for run := range b.Runs() {
		if run.Writer == w {
			runs = append(runs, run)
		}
	}
	return runs
}

// Code codes the ledger block, and opens it when decoding.
func (b *Block) Code(c *ledger.Codec) {
	ledger.Pointer(c, &b.Block)
	if !c.Decoding() {
		return
	}
	for i := range b.Packs {
		if !pack.Reserve(c, &b.Packs[i].Pack) {
			return
		}
	}
	if opened, err := Open(b.Block); err != nil {
		c.Reject(err.Error())
	} else {
		*b = *opened
	}
}

func (r *Controls) Code(c *ledger.Codec) {
	ledger.Optional(c, &r.Checkpoint)
	ledger.List(c, &r.Barriers)
	ledger.List(c, &r.Changes)
	ledger.Each(c, &r.Previous, func(back *ledger.Height) { ledger.Varint(c, back) })
}

func (b *Barrier) Code(c *ledger.Codec) {
	b.Gateway.Code(c)
	b.Root.Code(c)
}
