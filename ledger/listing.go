package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

// A Listing is a pack as a block orders it. The pack's entries take
// consecutive positions, except for those that are skipped.
type Listing struct {
	Pack
	Skips Skips
}

// Taken returns how many of the pack's entries take a position.
func (l *Listing) Taken() uint64 { return l.Count - l.Skips.total() }

func (l *Listing) Code(c *Codec) {
	l.Pack.Code(c)
	l.Skips.Code(c)
}

// A Reason says why an entry took no position.
type Reason uint8

// The numbers are part of the format. Each comment says what a Skip's Detail holds.
const (
	Resent    Reason = 1 // the sequence number was used before; the height of the writer's latest run
	OutOfTurn Reason = 2 // the entry's run does not begin at the next sequence number; the number that the log takes next
	Expired   Reason = 3 // the log may have forgotten the writer; 0
	Postdated Reason = 4 // the writer's id is dated beyond the end of the log; 0
	Conflict  Reason = 5 // the condition failed; the position of the entry that won
	TooOld    Reason = 6 // the condition's mark is older than the acceptors can judge; the oldest that they can
	BadMark   Reason = 7 // the log cannot go by the mark; a [MarkFault]
	Unlinked  Reason = 8 // the entry names other entries before it than the log has (see [WriterLink]); 0
)

var reasonNames = [...]string{
	Resent:    "resent",
	OutOfTurn: "gap",
	Expired:   "expired",
	Postdated: "postdated",
	Conflict:  "conflict",
	TooOld:    "too old",
	BadMark:   "bad mark",
	Unlinked:  "unlinked",
}

func (r Reason) String() string {
	if r < Resent || r > Unlinked {
		return fmt.Sprintf("reason %d", uint8(r))
	}
	return reasonNames[r]
}

// Final reports whether an entry that is skipped for this reason has used up its sequence number.
func (r Reason) Final() bool { return r >= Conflict && r <= BadMark }

// A Skip is consecutive entries of a pack that take no position, for one reason.
type Skip struct {
	Index, Count uint64
	Reason       Reason
	Detail       uint64
}

// Skips is a pack's skips, in order.
type Skips []Skip

// Find returns the skip that covers the entry at index. If there is none, it
// returns how many entries of the pack take a position before that entry.
func (s Skips) Find(index uint64) (offset uint64, skip *Skip) {
	offset = index
	for i := 0; i < len(s) && s[i].Index <= index; i++ {
		if index-s[i].Index < s[i].Count {
			return 0, &s[i]
		}
		offset -= s[i].Count
	}
	return offset, nil
}

// Index is the inverse of Find: it returns the index of the entry that takes the pack's position at offset.
func (s Skips) Index(offset uint64) uint64 {
	for i := 0; i < len(s) && s[i].Index <= offset; i++ {
		offset += s[i].Count
	}
	return offset
}

func (s Skips) total() (n uint64) {
	for i := range s {
		n += s[i].Count
	}
	return n
}

// check requires skips that ascend, do not overlap, and lie within a pack of count entries.
func (s Skips) check(count uint64) error {
	var end uint64
	for _, skip := range s {
		begins := end <= skip.Index && skip.Index < count
		fits := 0 < skip.Count && skip.Count <= count-skip.Index
		known := Resent <= skip.Reason && skip.Reason <= Unlinked
		if !begins || !fits || !known {
			return errors.New("a pack's skips overlap, lie outside the pack, or have no known reason")
		}
		end = skip.Index + skip.Count
	}
	return nil
}

func (s *Skips) Code(c *Codec) {
	Each(c, (*[]Skip)(s), func(skip *Skip) {
		Uint64(c, &skip.Index)
		Uint64(c, &skip.Count)
		Byte(c, &skip.Reason)
		Uint64(c, &skip.Detail)
	})
}

// A Subtree is a node of the tree over a block's listings. Each node commits to the number of positions
// below each of its children. So a header admits only one entry at a position, whoever signed the header.
type Subtree struct {
	Hash  Hash
	Count uint64
}

func listingLeaf(h *PackHeader, skips Skips) Subtree {
	id := h.ID()
	return Subtree{sha256.Sum256(Append(append([]byte{2}, id[:]...), &skips)), h.Count - skips.total()}
}

func joinSubtrees(left, right Subtree) Subtree {
	b := append(make([]byte, 0, 1+2*(sha256.Size+8)), 3)
	b = binary.BigEndian.AppendUint64(append(b, left.Hash[:]...), left.Count)
	b = binary.BigEndian.AppendUint64(append(b, right.Hash[:]...), right.Count)
	return Subtree{sha256.Sum256(b), left.Count + right.Count}
}

// A PackTree is the tree over a block's listings, in the shape of RFC 6962.
type PackTree struct {
	packs  []Listing
	levels [][]Subtree // leaves first
}

// NewPackTree builds the tree over a block's listings.
func NewPackTree(packs []Listing) *PackTree {
	level := make([]Subtree, len(packs))
	for i := range packs {
		level[i] = listingLeaf(&packs[i].PackHeader, packs[i].Skips)
	}
	t := &PackTree{packs, [][]Subtree{level}}
	for len(level) > 1 {
		above := make([]Subtree, 0, (len(level)+1)/2)
		for ; len(level) > 1; level = level[2:] {
			above = append(above, joinSubtrees(level[0], level[1]))
		}
		level = append(above, level...)
		t.levels = append(t.levels, level)
	}
	return t
}

// Root returns a header's Root and Count.
func (t *PackTree) Root() Subtree {
	if len(t.packs) == 0 {
		return Subtree{Hash: sha256.Sum256(nil)}
	}
	return t.levels[len(t.levels)-1][0]
}

// Place returns the proof that the block lists its pack at index.
func (t *PackTree) Place(index int) *Placement {
	p := &Placement{PackHeader: t.packs[index].PackHeader, Skips: t.packs[index].Skips}
	for _, level := range t.levels {
		if sibling := index ^ 1; sibling < len(level) {
			p.Path = append(p.Path, Sibling{sibling < index, level[sibling]})
		}
		index /= 2
	}
	return p
}

// A Placement proves that a block lists a pack, and which positions the pack's entries take.
type Placement struct {
	PackHeader
	Skips Skips
	Path  []Sibling // from the bottom up
}

// A Sibling is one step of a placement's path.
type Sibling struct {
	OnLeft bool
	Subtree
}

// maxPlacementSteps is more than any block's tree is high.
const maxPlacementSteps = 32

// Locate checks the placement against a block's header, and returns the position of the pack's
// first entry that takes one. It does not check the pack's signature.
func (p *Placement) Locate(block *Header) (Position, error) {
	if err := errors.Join(p.checkBounds(), p.Skips.check(p.Count)); err != nil {
		return 0, err
	}
	node := listingLeaf(&p.PackHeader, p.Skips)
	before := uint64(0)
	for i, sibling := range p.Path {
		if _, carry := bits.Add64(node.Count, sibling.Count, 0); carry != 0 || i == maxPlacementSteps {
			return 0, errors.New("a pack's path is too long, or counts too many positions")
		}
		if sibling.OnLeft {
			node = joinSubtrees(sibling.Subtree, node)
			before += sibling.Count
		} else {
			node = joinSubtrees(node, sibling.Subtree)
		}
	}
	if node != (Subtree{block.Root, block.Count}) {
		return 0, fmt.Errorf("block %d does not list this pack", block.Height)
	}
	return block.First + Position(before), nil
}

func (p *Placement) Code(c *Codec) {
	p.PackHeader.Code(c)
	p.Skips.Code(c)
	Each(c, &p.Path, func(s *Sibling) {
		c.Bool(&s.OnLeft)
		s.Hash.Code(c)
		Uint64(c, &s.Count)
	})
}
