// Package feed works out, in one pass over the log, which entries each hospital is owed, and has the acceptors sign the result.
// The rule is that of package scope, whose visits stay the record: all that is here can be made again. docs/design/scale.md has the reasons.
//
// A node signs only for committed blocks, and only from a table with no hole. What it signs depends on the log alone.
// Nothing here can hold up an append, and nothing runs until a feed is first asked for.
//
//	feed.go     what a node's server is given
//	table.go    each hospital's patients, in memory; pass.go judges a block by it
//	epoch.go    the lists of what each block owes, and their tallies; shelf.go keeps those, in memory and on the disk
//	saved.go    the table as of a midnight; saves.go keeps those, and loads one
//	witness.go  signs ticks, and counts the other nodes' signatures
//	copy.go     gives and takes lists and tables, which are checked against a witnessed root
//	feeds.go    wakes and runs all that; follow.go finds where to begin, and takes each block
//	health.go   what the status, the metrics and a release are told
package feed

import (
	"context"
	"errors"
	"slices"
	"strings"

	"example.com/kestrel/ledger"
)

// ErrNotHeld reports blocks whose lists this node does not have. Another full node may.
var ErrNotHeld = errors.New("this node lacks the feeds' lists of those blocks")

// A Source is what a full node knows of the feeds. It is safe for concurrent use, and nothing that it returns may be changed.
// The first call of Newest or Next wakes the feeds, on every full node.
type Source interface {
	// Newest returns the newest witnessed tick, or nil, and a channel that is closed once there is another.
	Newest() (*Tick, <-chan struct{})
	// Next waits for a witnessed tick above a height. That is the last block of the epoch of after+1 if the epoch is over, and else the newest.
	// So no step crosses the end of an epoch. It returns [ErrNotHeld] if the node lacks the list of block after+1.
	Next(ctx context.Context, after ledger.Height) (*Tick, error)
	// Milestone returns a witnessed tick of the epoch of after+1 that is soon after that block, if the newest is over a second later. It may return nil.
	Milestone(after ledger.Height) *Tick
	// Owed returns what a hospital is owed of the blocks above after, up to through, which is at most a tick's height.
	// That has its own entries too. Blocks that owe it nothing are left out, and so are those up to the After of their epoch's roots.
	Owed(hospital string, after, through ledger.Height) ([]Owed, error)
	// Shared returns the positions of a block that more than one hospital is owed, one of them chosen, in order. It returns none if the node lacks the block's list.
	Shared(height ledger.Height, chosen func(hospital string) bool) []ledger.Position
	// Awake reports whether the feeds run on this node. It wakes nothing.
	Awake() bool
	// Own returns the root that this node has worked out for a recent tick, or for the last block of an epoch, whether or not it is witnessed.
	Own(height ledger.Height) (ledger.FeedRoot, bool)
}

// Owed is what one hospital is owed of one block.
type Owed struct {
	Height    ledger.Height
	Positions []ledger.Position // ascending
}

// A Tally is one hospital's.
type Tally struct {
	Hospital string
	ledger.FeedTally
}

// Code codes the tally.
func (t *Tally) Code(c *ledger.Codec) {
	c.String(&t.Hospital)
	t.FeedTally.Code(c)
}

// A Tick is a block whose root is signed, with every hospital's tally at that block.
type Tick struct {
	ledger.WitnessedFeed
	Header ledger.Header

	tallies []Tally // in order of name; none is zero
	tree    ledger.FeedTree
}

// NewTick returns a tick with no signatures. It keeps the tallies, which are in order of name, and of which none is zero.
// The root's header, height, era and tree are filled in.
func NewTick(header *ledger.Header, root ledger.FeedRoot, tallies []Tally) *Tick {
	root.Header, root.Height, root.Era = header.Hash(), header.Height, header.Round.Generation.Era()
	leaves := make([]ledger.FeedLeaf, len(tallies))
	for i, t := range tallies {
		leaves[i] = t.Leaf(root.Header, t.Hospital)
	}
	tree := ledger.NewFeedTree(leaves)
	root.Leaves, root.Tree = tree.Root()
	return &Tick{ledger.WitnessedFeed{Root: root}, *header, tallies, tree}
}

// Tally returns the sum of what a hospital is owed, from the start of the tick's epoch.
func (t *Tick) Tally(hospital string) ledger.FeedTally {
	if i, ok := slices.BinarySearchFunc(t.tallies, hospital, byHospital); ok {
		return t.tallies[i].FeedTally
	}
	return ledger.FeedTally{}
}

func byHospital(t Tally, name string) int { return strings.Compare(t.Hospital, name) }

// Prove returns the proof that the root has the hospital's tally.
func (t *Tick) Prove(hospital string) ledger.FeedProof { return t.tree.Prove(hospital) }

// EpochEnd returns the last block of the epoch that a block is in.
func EpochEnd(h ledger.Height) ledger.Height {
	return ledger.Height(ledger.FeedEpochOf(h)+1) * ledger.FeedEpoch
}
