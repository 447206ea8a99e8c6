package state

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A leader must stop well short of a block's bounds, since one more pack and the control records may follow.
const (
	// MaxListingBytes is more than one pack can add to an outline, with its summary, its skips and its runs' pointers.
	MaxListingBytes = 4 << 20
	// MaxChangeBytes is how much of a block a leader gives to changes.
	MaxChangeBytes = 2 << 20
	// otherRecordBytes is more than a header, a checkpoint and a leader's queue of barriers.
	otherRecordBytes = 256 << 10

	fullOutlineBytes = ledger.MaxOutlineBytes - MaxListingBytes - MaxChangeBytes - otherRecordBytes
)

// A Block is a ledger block that has been checked against its header, and whose
// control records and summaries have been decoded. It is usually an outline.
type Block struct {
	*ledger.Block
	Controls

	Summaries []*pack.Summary // of its packs; not encoded

	listed ledger.Bulk // what List has added
}

// Controls is a block's control records.
type Controls struct {
	// Protocol is the log's version after this block's changes. It comes first, and says how the rest is encoded.
	Protocol ledger.Protocol

	Checkpoint *ledger.Hash // of the state just before this block
	Barriers   []Barrier
	Changes    []Change

	// Previous has a number for each of the block's Runs: how many blocks back the writer's run before
	// it is. That lets a resend find its first outcome in the log, so the session table need not keep any.
	Previous []ledger.Height

	// Holders has, for each of the block's packs, the acceptors that the leader knew to hold it.
	// It is only a hint, for nodes that fetch the bodies, and may be shorter than the packs.
	Holders []Holders
}

// Holders is a set of a round's acceptors. Bit i stands for the seat with index i.
type Holders uint64

// Of returns the nodes in the set, given the round's acceptors.
func (h Holders) Of(acceptors ledger.Group) []ledger.Key {
	nodes := make([]ledger.Key, 0, bits.OnesCount64(uint64(h)))
	for i, seat := range acceptors {
		if h>>i&1 == 1 {
			nodes = append(nodes, seat.Node)
		}
	}
	return nodes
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

// Full reports whether a block that is being made with List might go beyond a bound with one more pack.
func (b *Block) Full() bool {
	return len(b.Packs) >= ledger.MaxBlockPacks ||
		b.listed.Entries > ledger.MaxBlockEntries-ledger.MaxPackEntries ||
		b.listed.Bytes >= ledger.MaxBlockBytes-ledger.MaxPackBytes ||
		b.listed.OutlineBytes > fullOutlineBytes
}

// noteListed counts the last listing.
func (b *Block) noteListed(runs int) {
	l := &b.Packs[len(b.Packs)-1]
	b.listed.Entries += l.Count
	b.listed.Bytes += l.Bytes
	b.listed.OutlineBytes += uint64(ledger.Size(l) - len(l.Body) + runs*binary.MaxVarintLen64)
}

// Open checks b against the bounds and its header, and decodes it. It hashes whatever bodies
// b carries, so it is done before a block reaches the core.
func Open(b *ledger.Block) (*Block, error) {
	if err := b.CheckBounds(); err != nil {
		return nil, err
	}
	if err := b.CheckBody(); err != nil {
		return nil, err
	}
	if err := CheckProtocol(b); err != nil {
		return nil, err
	}
	opened := &Block{Block: b, Summaries: make([]*pack.Summary, len(b.Packs))}
	err := ledger.Unmarshal(b.Records, &opened.Controls)
	for i := 0; i < len(b.Packs) && err == nil; i++ {
		opened.Summaries[i], err = pack.SharedSummary(&b.Packs[i].Pack)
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
			skips := b.Packs[i].Skips
			end := uint64(0)
			for _, r := range summary.Runs {
				index := end
				end += r.Count
				for len(skips) > 0 && skips[0].Index+skips[0].Count <= index {
					skips = skips[1:]
				}
				skipped := len(skips) > 0 && skips[0].Index <= index && !skips[0].Reason.Final()
				if skipped || len(previous) == 0 {
					continue
				}
				w := Writer{b.Packs[i].Signer.Hospital, summary.Systems[r.System], r.Writer}
				if !yield(Run{w, r.First, r.Count, i, index, b.Height - previous[0]}) {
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
	ledger.Byte(c, &r.Protocol)
	ledger.Optional(c, &r.Checkpoint)
	ledger.List(c, &r.Barriers)
	ledger.List(c, &r.Changes)
	ledger.Each(c, &r.Previous, func(back *ledger.Height) { ledger.Varint(c, back) })
	ledger.Each(c, &r.Holders, func(holders *Holders) { ledger.Varint(c, holders) })
	if len(r.Holders) > ledger.MaxBlockPacks {
		c.Reject("it names holders for too many packs")
	}
}

func (b *Barrier) Code(c *ledger.Codec) {
	b.Gateway.Code(c)
	b.Root.Code(c)
}
