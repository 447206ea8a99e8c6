// Package owed proves which positions one hospital is owed, with no outline. A [List] names those positions up to a block
// whose root most acceptors have signed. Light nodes and the Go client check lists, and full nodes and light nodes make them.
//
// A hospital's tally is a chain of hashes over the blocks that owe it something, from the start of the epoch. So a list need not
// begin with the epoch. It begins with the latest such block that its reader has passed, which shows that no later one is left out.
package owed

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// Positions is what one block owes a hospital, in order.
type Positions []ledger.Position

// Code codes each position as its distance from the one before.
func (p *Positions) Code(c *ledger.Codec) {
	var last ledger.Position
	ledger.Each(c, (*[]ledger.Position)(p), func(position *ledger.Position) {
		step := *position - last
		ledger.Varint(c, &step)
		last += step
		if c.Decoding() {
			*position = last
		}
	})
}

// A Chain is a hospital's tally at some block, with its last link open. The zero chain is that of an epoch's start.
type Chain struct {
	Before ledger.FeedTally
	Last   Positions // of the epoch's latest block that owed anything; empty only if none has
}

// Add returns the chain after one more block of the same epoch.
func (c Chain) Add(owed Positions) Chain {
	if len(owed) == 0 {
		return c
	}
	return Chain{c.Tally(), owed}
}

// From returns the chain with which a block begins, given the chain at the block before.
func (c Chain) From(height ledger.Height) Chain {
	if IsEpochEnd(height - 1) {
		return Chain{}
	}
	return c
}

// Tally closes the last link.
func (c Chain) Tally() ledger.FeedTally { return c.Before.Add(c.Last) }

// Code codes the chain.
func (c *Chain) Code(codec *ledger.Codec) {
	c.Before.Code(codec)
	c.Last.Code(codec)
}

// IsEpochEnd reports whether the next block begins an epoch.
func IsEpochEnd(height ledger.Height) bool { return height%ledger.FeedEpoch == 0 }

// A Witness is a signed root, as one hospital is shown it.
type Witness struct {
	ledger.WitnessedFeed
	Commit ledger.Commit // it begins with the root's block
	Proof  ledger.FeedProof
}

// Block returns the header of the root's block. The witness must have passed [List.Check].
func (w *Witness) Block() *ledger.Header { return &w.Commit.Proposals[0].Header }

// Code codes the witness.
func (w *Witness) Code(c *ledger.Codec) {
	w.WitnessedFeed.Code(c)
	w.Commit.Code(c)
	w.Proof.Code(c)
}

// A List is all that a hospital is owed from the end of a chain up to a root's block, within one epoch.
type List struct {
	Witness
	Start  Chain
	Blocks []Positions // those that owe something
}

// Code codes the list.
func (l *List) Code(c *ledger.Codec) {
	l.Witness.Code(c)
	l.Start.Code(c)
	ledger.List(c, &l.Blocks)
}

// Check requires that enough nodes have signed the root, and that the root has this list for the hospital. The caller has judged the commit.
// See [ledger.Lineage.FeedSigners] for out.
func (l *List) Check(lineage *ledger.Lineage, hospital string, out func(ledger.Key) bool) error {
	if len(l.Commit.Proposals) == 0 || len(l.Start.Last) == 0 && l.Start.Before != (ledger.FeedTally{}) ||
		slices.ContainsFunc(l.Blocks, func(p Positions) bool { return len(p) == 0 }) {
		return fmt.Errorf("%w: a list of what is owed lacks a part", ledger.ErrMalformed)
	}
	if err := lineage.CheckFeed(l.Block(), &l.WitnessedFeed, out); err != nil {
		return err
	}
	return l.Root.Check(hospital, l.End().Tally(), l.Proof)
}

// End returns the chain at the root's block.
func (l *List) End() Chain {
	chain := l.Start
	for _, block := range l.Blocks {
		chain = chain.Add(block)
	}
	return chain
}

// ErrNotCovered reports a block of which a list says nothing.
var ErrNotCovered = errors.New("no signed root covers the block")

// Covers reports whether the list says what a block owes.
func (l *List) Covers(block *ledger.Header) bool {
	begins := len(l.Start.Last) == 0 || l.Start.Last[0] < block.End()
	return begins && l.Root.After < block.Height && block.Height <= l.Root.Height
}

// Of returns what a block owes. The block must be an ancestor of the root's, or that block itself.
func (l *List) Of(block *ledger.Header) (Positions, error) {
	switch {
	case block.Count == 0:
		return nil, nil
	case !l.Covers(block):
		return nil, fmt.Errorf("%w at height %d", ErrNotCovered, block.Height)
	case len(l.Start.Last) > 0 && l.Start.Last[0] >= block.First:
		return l.Start.Last, nil
	}
	i, _ := slices.BinarySearchFunc(l.Blocks, block.First, func(p Positions, first ledger.Position) int {
		if p[0] < first {
			return -1
		}
		return 1
	})
	if i == len(l.Blocks) || l.Blocks[i][0] >= block.End() {
		return nil, nil
	}
	return l.Blocks[i], nil
}
