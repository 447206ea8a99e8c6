package ledger

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
)

// FeedEpoch is the number of blocks in an epoch of the feeds. Every tally begins afresh with each epoch,
// so that a new signer can join, and so that an error in one tally ends.
const FeedEpoch = 4096

// FeedEpochOf returns the epoch that a block is in. Blocks 1 to FeedEpoch are epoch 0.
func FeedEpochOf(h Height) uint64 { return uint64(h-1) / FeedEpoch }

// A FeedTally sums up the entries that one hospital is owed, from the start of an epoch to some block in it.
// The zero tally is that of a hospital that is owed nothing.
type FeedTally struct {
	Count     uint64
	Positions Hash // chained over the blocks that owe the hospital something
}

// Add returns the tally after one more block, which owes the hospital these positions, in order.
func (t FeedTally) Add(owed []Position) FeedTally {
	if len(owed) == 0 {
		return t
	}
	return FeedTally{Count: t.Count + uint64(len(owed)), Positions: digest(kindFeedPositions, fields(func(c *Codec) {
		t.Positions.Code(c)
		Each(c, &owed, func(p *Position) { Uint64(c, p) })
	}))}
}

// Leaf returns the hospital's leaf in the tree of the block that has this header's hash.
func (t FeedTally) Leaf(header Hash, hospital string) FeedLeaf {
	return FeedLeaf{Hospital: hospital, Tally: digest(kindFeedTally, fields(func(c *Codec) {
		header.Code(c)
		t.Code(c)
	}))}
}

// Code codes the tally.
func (t *FeedTally) Code(c *Codec) {
	Uint64(c, &t.Count)
	t.Positions.Code(c)
}

// A FeedLeaf stands for one hospital's tally. The tally is hashed with the header, so a leaf that is
// shown to another hospital has no count in it, and changes with every block.
type FeedLeaf struct {
	Hospital string
	Tally    Hash
}

// Hash returns what the tree has for the leaf.
func (l FeedLeaf) Hash() Hash { return LeafHash(Marshal(&l)) }

// Code codes the leaf.
func (l *FeedLeaf) Code(c *Codec) {
	c.String(&l.Hospital)
	l.Tally.Code(c)
}

// A FeedRoot says what every hospital is owed, up to one committed block. It follows from the log alone,
// so honest full nodes sign the same one. It is no part of any offence: a damaged table can make a false one.
type FeedRoot struct {
	Header Hash // the block's
	Height Height
	Era    uint64
	// After is the block above which the tallies count. That is the last of the epoch before, unless the feeds began within this epoch.
	After Height

	// Tree is the Merkle root of Leaves leaves, in order of name: one for each hospital that is owed something in this epoch.
	Leaves uint64
	Tree   Hash

	// Places sums up where each block with entries begins, from After on. Tallies have only positions, and this ties those to heights.
	Places Hash

	Table   Hash   // the hash of the table of patients, as it was last saved
	Horizon uint64 // the first UTC day that the table has rows of; it never falls
}

// FeedPlaces returns a root's Places after one more block that has entries. It is the zero hash before the first.
func FeedPlaces(before Hash, height Height, first Position) Hash {
	return FeedTally{Positions: before}.Add([]Position{Position(height), first}).Positions
}

// Hash names the root.
func (r *FeedRoot) Hash() Hash { return digest(kindFeedRoot, r) }

// Sign returns the node's signature on the root.
func (r *FeedRoot) Sign(log Hash, private ed25519.PrivateKey) Signature {
	return sign(private, r.message(log))
}

// Verify checks that the node signed the root.
func (r *FeedRoot) Verify(log Hash, node Key, signature Signature) error {
	return verify(node, r.message(log), signature)
}

func (r *FeedRoot) message(log Hash) []byte {
	return message(kindFeedRoot, func(c *Codec) {
		log.Code(c)
		r.Code(c)
	})
}

// Code codes the root.
func (r *FeedRoot) Code(c *Codec) {
	r.Header.Code(c)
	Uint64(c, &r.Height)
	Uint64(c, &r.Era)
	Uint64(c, &r.After)
	Uint64(c, &r.Leaves)
	r.Tree.Code(c)
	r.Places.Code(c)
	r.Table.Code(c)
	Uint64(c, &r.Horizon)
}

// A FeedTree is the tree of one block's leaves.
type FeedTree struct {
	leaves []FeedLeaf
	tree   Tree
}

// NewFeedTree makes the tree of leaves that are in order of name.
func NewFeedTree(leaves []FeedLeaf) FeedTree {
	hashes := make([]Hash, len(leaves))
	for i, leaf := range leaves {
		hashes[i] = leaf.Hash()
	}
	return FeedTree{leaves: leaves, tree: NewTree(hashes)}
}

// Root returns a FeedRoot's Leaves and Tree.
func (t FeedTree) Root() (leaves uint64, tree Hash) { return uint64(len(t.leaves)), t.tree.Root() }

// Prove returns the proof of the hospital's tally.
func (t FeedTree) Prove(hospital string) FeedProof {
	at, found := slices.BinarySearchFunc(t.leaves, hospital, func(l FeedLeaf, name string) int { return strings.Compare(l.Hospital, name) })
	first, last := at, at
	if !found {
		first, last = max(at-1, 0), min(at, len(t.leaves)-1)
	}
	proof := FeedProof{First: uint64(first)}
	for i := first; i <= last; i++ {
		proof.Shown = append(proof.Shown, ShownLeaf{Leaf: t.leaves[i], Path: t.tree.Path(i)})
	}
	return proof
}

// A FeedProof shows a hospital's leaf, or else the leaves on each side of the place where it would be.
type FeedProof struct {
	First uint64 // the index of the first leaf that is shown
	Shown []ShownLeaf
}

// A ShownLeaf is a leaf with its path.
type ShownLeaf struct {
	Leaf FeedLeaf
	Path []Hash
}

// Code codes the proof.
func (p *FeedProof) Code(c *Codec) {
	Uint64(c, &p.First)
	Each(c, &p.Shown, func(s *ShownLeaf) {
		s.Leaf.Code(c)
		List(c, &s.Path)
	})
}

// ErrFeed means that a root does not have the tally that a hospital made of what it was given.
var ErrFeed = errors.New("the entries that were given are not those that the feed's signers say are owed")

// Check reports whether the root has this tally for the hospital.
func (r *FeedRoot) Check(hospital string, tally FeedTally, proof FeedProof) error {
	for i, shown := range proof.Shown {
		if !includes(r.Tree, r.Leaves, proof.First+uint64(i), shown.Leaf.Hash(), shown.Path) {
			return ErrFeed
		}
	}
	if tally.Count > 0 && len(proof.Shown) == 1 && proof.Shown[0].Leaf == tally.Leaf(r.Header, hospital) {
		return nil
	}
	if tally.Count == 0 && proof.showsNoLeaf(hospital, r.Leaves) {
		return nil
	}
	return ErrFeed
}

// showsNoLeaf reports whether the shown leaves, which are neighbours in a tree of that many, leave no place for the hospital's.
func (p *FeedProof) showsNoLeaf(hospital string, leaves uint64) bool {
	switch len(p.Shown) {
	case 0:
		return leaves == 0
	case 1:
		name := p.Shown[0].Leaf.Hospital
		return p.First == 0 && hospital < name || p.First == leaves-1 && name < hospital
	case 2:
		return p.Shown[0].Leaf.Hospital < hospital && hospital < p.Shown[1].Leaf.Hospital
	}
	return false
}
