// Package chain holds a node's last committed block and the tree of pending blocks
// above it. It alone commits, and it alone decides what the consensus writes to the disk.
//
// It guarantees:
//
//  1. A block becomes pending only if it descends from the committed block, its round's
//     leader has signed it under a valid charter, and the replicated state accepts it.
//  2. A block is committed only with a certificate, its own or a descendant's, so a
//     committed block is never abandoned. A snapshot hides the blocks before it, so in a
//     log that liars have forked, installing one may land on another branch.
//  3. A block is written after its parent, and the signer hears of it only then. So the
//     disk bears out every vote and promise, once the writes before it are synced.
//
// It has no clock and no peers, and trusts nothing that it is given.
//
//	chain.go     the committed block, and what can be read
//	pending.go   taking, making and writing blocks
//	commit.go    certificates and snapshots
//	collect.go   a snapshot that comes in parts, and when blocks serve better
//	disk.go      the writes, and starting from them
//	charters.go  which charters are kept, and lies that the node happens to be shown
//	recovery.go  entering a new era
package chain

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A Chain is not safe for concurrent use. What its methods return must not be changed, unless they say so.
type Chain struct {
	lineage *ledger.Lineage
	signer  *safety.Signer
	out     Output

	committed   ledger.Proposal
	hash        ledger.Hash         // of committed
	certificate *ledger.Certificate // of committed, or nil at genesis
	state       *state.State        // after committed
	announced   bool                // the caller has been given a commit

	snapshot   *state.Snapshot // of the last committed checkpoint
	replayable replayable
	collection collection
	lastPage   ledger.Hash // of keys, that the disk has been given

	pending   map[ledger.Hash]*Pending
	unwritten []*Pending      // those that wait for their packs, parents first
	newest    *ledger.Charter // of the highest round that has had a pending block
	pinned    []ledger.Hash   // the charters of the committed and the pending blocks, which the lineage keeps in memory

	// The working state is that after one block, usually the newest. The next block is
	// checked or built on it, which saves applying all the pending ones each time.
	working   *state.State
	workingAt ledger.Hash // that block, or zero
	sinceCopy int         // of its tables

	openings map[ledger.Round]ledger.Proposal // one from each round above the committed one whose charter is kept
	accused  ledger.Seat                      // the last leader that it has reported
	audited  ledger.Round                     // the last tip's that a commit has left behind

	recovery *Recovery       // until a start finds that its era has a commit
	founding *ledger.Charter // stands in for committed's charter until the era's first commit
}

// Output is what the chain leaves to its caller.
type Output struct {
	Writes  []Write        // to make durable, in order
	Commits []Commit       // newly committed blocks, in order
	Proofs  ledger.Verdict // of lies that the node has been shown
}

// Drain hands over the output so far.
func (ch *Chain) Drain() Output {
	out := ch.out
	ch.out = Output{}
	return out
}

// Committed returns the last committed block.
func (ch *Chain) Committed() *ledger.Proposal { return &ch.committed }

// Height returns the last committed block's height.
func (ch *Chain) Height() ledger.Height { return ch.committed.Height }

// Hash returns the last committed block's hash.
func (ch *Chain) Hash() ledger.Hash { return ch.hash }

// Certificate returns the last committed block's certificate, or nil at genesis.
func (ch *Chain) Certificate() *ledger.Certificate { return ch.certificate }

// State returns the replicated state after the last committed block. Settle it before reading its sessions or keys.
func (ch *Chain) State() *state.State { return ch.state }

// Charter returns the charter of the last certified round. An anchor replaces it with a copy, so compare rounds and never pointers.
func (ch *Chain) Charter() *ledger.Charter {
	if ch.founding != nil {
		return ch.founding
	}
	return ch.lineage.Charter(ch.committed.Charter)
}

// NewestCharter returns the charter of the highest round that the chain has a block of.
func (ch *Chain) NewestCharter() *ledger.Charter {
	if certified := ch.Charter(); ch.newest == nil || !certified.Round.Less(ch.newest.Round) {
		return certified
	}
	return ch.newest
}

// Snapshot returns that of the last committed checkpoint, or nil.
func (ch *Chain) Snapshot() *state.Snapshot { return ch.snapshot }

// Checkpoint returns the height of the last committed checkpoint, or 0.
func (ch *Chain) Checkpoint() ledger.Height {
	if ch.snapshot == nil {
		return 0
	}
	return ch.snapshot.Height
}

// FarBehind reports whether a node that lacks the blocks from a height up had better install the snapshot.
func (ch *Chain) FarBehind(from ledger.Height) bool { return from < ch.replayable.from() }

// Find returns the pending block with the given hash, or nil.
func (ch *Chain) Find(hash ledger.Hash) *Pending { return ch.pending[hash] }

// Len returns the number of pending blocks.
func (ch *Chain) Len() int { return len(ch.pending) }

// Unwritten returns the pending blocks that wait for their packs, parents first.
func (ch *Chain) Unwritten() []*Pending { return ch.unwritten }

// Path returns the pending blocks from the committed one up to the given one,
// and whether they connect.
func (ch *Chain) Path(to ledger.Hash) ([]*Pending, bool) {
	var path []*Pending
	for to != ch.hash {
		l := ch.pending[to]
		if l == nil {
			return nil, false
		}
		path = append(path, l)
		to = l.Parent
	}
	slices.Reverse(path)
	return path, true
}

// Stores reports whether the chain holds the block, and has written it and its ancestors.
func (ch *Chain) Stores(hash ledger.Hash) bool {
	path, ok := ch.Path(hash)
	return ok && (len(path) == 0 || path[len(path)-1].written)
}

// Holds reports whether the block is the committed one or descends from it.
func (ch *Chain) Holds(hash ledger.Hash) bool {
	_, ok := ch.Path(hash)
	return ok
}

// StateAfter returns the state after a block that the chain holds. That is the working
// state, so a caller that changes it must then call Propose.
func (ch *Chain) StateAfter(hash ledger.Hash) *state.State {
	if ch.workingAt != hash {
		path, _ := ch.Path(hash)
		ch.workingAt = hash
		ch.working = ch.state.Clone()
		for _, l := range path {
			mustApply(ch.working.Reapply(l.Block))
		}
	}
	return ch.working
}

func mustApply(err error) {
	if err != nil {
		panic(fmt.Sprintf("chain: a block that applied once does not apply again: %v", err))
	}
}
