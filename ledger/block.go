package ledger

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
)

// A Height counts blocks. Genesis stands at 0.
type Height uint64

// A Position counts entries, from 0 and with no gaps.
type Position uint64

// A Header describes one block. It says nothing of how the entries travelled.
type Header struct {
	Round   Round
	Charter Hash
	Height  Height
	Parent  Hash
	Skip    Hash // of the ancestor at Jump(Height), or zero if that is 0
	First   Position
	Count   uint64
	Time    uint64 // the leader's clock in Unix milliseconds, or the parent's time if that is later
	Root    Hash   // of the tree over the listings
	Nonces  Hash   // the RFC 6962 root of the barriers, which fresh reads wait for
	Control Hash   // of the control records, which take no position
}

// End is the position after the block's last entry.
func (h *Header) End() Position { return h.First + Position(h.Count) }

// Hash names the block and, through Parent, every block before it.
func (h *Header) Hash() Hash { return digest(kindHeader, h) }

// Tip returns the block's name and rank.
func (h *Header) Tip() Tip { return Tip{h.Round, h.Height, h.Hash()} }

func (h *Header) Code(c *Codec) {
	h.Round.Code(c)
	h.Charter.Code(c)
	Uint64(c, &h.Height)
	h.Parent.Code(c)
	h.Skip.Code(c)
	Uint64(c, &h.First)
	Uint64(c, &h.Count)
	Uint64(c, &h.Time)
	h.Root.Code(c)
	h.Nonces.Code(c)
	h.Control.Code(c)
}

// A Tip names a block and ranks it against others.
type Tip struct {
	Round  Round
	Height Height
	Hash   Hash
}

// Above orders tips by round, then height.
func (t Tip) Above(o Tip) bool {
	return cmp.Or(t.Round.Compare(o.Round), cmp.Compare(t.Height, o.Height)) > 0
}

func (t Tip) String() string { return fmt.Sprintf("block %d of round %v", t.Height, t.Round) }

func (t *Tip) Code(c *Codec) {
	t.Round.Code(c)
	Uint64(c, &t.Height)
	t.Hash.Code(c)
}

// A Proposal is a header with its leader's signature.
type Proposal struct {
	Header
	Signature Signature
}

// Statement returns the proposal in the form that all statements share.
func (p *Proposal) Statement() Statement {
	return Statement{Kind: KindProposal, By: p.Round.Leader, Header: &p.Header, Signature: p.Signature}
}

func (p *Proposal) Code(c *Codec) {
	p.Header.Code(c)
	p.Signature.Code(c)
}

// A Block is a proposal with what it orders. It is not changed once shared.
//
// A copy of a block may carry any of its packs' bodies. One with all of them is whole.
// One without them is an outline, which is enough to follow the log.
type Block struct {
	Proposal
	Packs   []Listing
	Records []byte // the control records, which only nodes interpret
}

// CheckBody requires the listings and the records that the header names. It compares
// summaries and bodies with their hashes, and does not look inside them.
func (b *Block) CheckBody() error {
	for i := range b.Packs {
		l := &b.Packs[i]
		if err := errors.Join(l.CheckHashes(), l.Skips.check(l.Count)); err != nil {
			return fmt.Errorf("block %d: %w", b.Height, err)
		}
	}
	if NewPackTree(b.Packs).Root() != (Subtree{b.Root, b.Count}) || sha256.Sum256(b.Records) != b.Control {
		return fmt.Errorf("block %d: its packs or control records differ from its header", b.Height)
	}
	return nil
}

// Whole reports whether the block carries the body of every pack.
func (b *Block) Whole() bool {
	return !slices.ContainsFunc(b.Packs, func(l Listing) bool { return l.Body == nil })
}

// Outline returns a copy of the block that carries no bodies.
func (b *Block) Outline() *Block {
	outline := &Block{b.Proposal, slices.Clone(b.Packs), b.Records}
	for i := range outline.Packs {
		outline.Packs[i].Body = nil
	}
	return outline
}

// Find returns the listing, and the index in it, of the entry at a position that the block holds.
func (b *Block) Find(position Position) (listing int, index uint64) {
	offset := uint64(position - b.First)
	for ; offset >= b.Packs[listing].Taken(); listing++ {
		offset -= b.Packs[listing].Taken()
	}
	return listing, b.Packs[listing].Skips.Index(offset)
}

func (b *Block) Code(c *Codec) {
	b.Proposal.Code(c)
	List(c, &b.Packs)
	c.Bytes(&b.Records)
}

// A Vote is one acceptor's signature in a certificate.
type Vote struct {
	By        Seat
	Signature Signature
}

func (v *Vote) Code(c *Codec) {
	v.By.Code(c)
	v.Signature.Code(c)
}

// A Certificate is votes for one block from a majority of its round's
// acceptors. It commits that block and its ancestors.
type Certificate struct {
	Tip   Tip
	Votes []Vote
}

// Statements returns the votes in the form that all statements share.
func (c *Certificate) Statements() []Statement {
	statements := make([]Statement, len(c.Votes))
	for i, v := range c.Votes {
		statements[i] = Statement{Kind: KindVote, By: v.By, Tip: c.Tip, Signature: v.Signature}
	}
	return statements
}

func (c *Certificate) Code(codec *Codec) {
	c.Tip.Code(codec)
	List(codec, &c.Votes)
}

// A Span is consecutive committed blocks, the last of them certified.
type Span struct {
	Blocks      []*Block
	Certificate Certificate
	// Beyond is empty, unless an outline is lost between the blocks and their certificate. It then leads from one to the other.
	// It is not encoded: see [Span.WithBare].
	Beyond []Proposal
}

// Commit returns the proof that Blocks[i] and those after it are committed.
func (s *Span) Commit(i int) Commit {
	commit := Commit{Certificate: s.Certificate}
	for _, b := range s.Blocks[i:] {
		commit.Proposals = append(commit.Proposals, b.Proposal)
	}
	commit.Proposals = append(commit.Proposals, s.Beyond...)
	return commit
}

func (s *Span) Code(c *Codec) {
	Pointers(c, &s.Blocks)
	s.Certificate.Code(c)
}

// A Commit is a span without its bodies: the proof that its blocks are in the
// log for good. It holds no patient data.
type Commit struct {
	Proposals   []Proposal
	Certificate Certificate
}

func (c *Commit) Code(codec *Codec) {
	List(codec, &c.Proposals)
	c.Certificate.Code(codec)
}
