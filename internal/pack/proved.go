package pack

import (
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// A Proved entry can be checked against its block's outline, with no other entry of its pack.
type Proved struct {
	Position ledger.Position
	Entry    []byte        // encoded
	Path     []ledger.Hash // from the entry to its pack's root
}

func (p *Proved) Code(c *ledger.Codec) {
	ledger.Uint64(c, &p.Position)
	c.Bytes(&p.Entry)
	ledger.List(c, &p.Path)
}

// A Place is where a block lists an entry.
type Place struct {
	Listing int    // an index into the block's packs
	Index   uint64 // of the entry in that pack
}

// Places finds positions in a block, in one pass. It fails unless they ascend, and the block holds them all.
func Places(b *ledger.Block, positions []ledger.Position) ([]Place, error) {
	places := make([]Place, len(positions))
	listing, first, least := 0, b.First, b.First
	for i, position := range positions {
		if position < least || position >= b.End() {
			return nil, fmt.Errorf("position %d is out of order, or is not in block %d", position, b.Height)
		}
		for uint64(position-first) >= b.Packs[listing].Taken() {
			first += ledger.Position(b.Packs[listing].Taken())
			listing++
		}
		places[i] = Place{listing, b.Packs[listing].Skips.Index(uint64(position - first))}
		least = position + 1
	}
	return places, nil
}

// Prove returns the entries at some ascending positions, from a block that has their packs' bodies.
// Each shares memory with the rest of its pack.
func Prove(b *ledger.Block, positions []ledger.Position) ([]Proved, error) {
	return prove(b, positions, Open)
}

func prove(b *ledger.Block, positions []ledger.Position, open func(*ledger.Pack) ([][]byte, ledger.Tree, error)) ([]Proved, error) {
	places, err := Places(b, positions)
	if err != nil {
		return nil, err
	}
	proved := make([]Proved, len(places))
	var entries [][]byte
	var tree ledger.Tree
	for i, at := range places {
		if i == 0 || at.Listing != places[i-1].Listing {
			if entries, tree, err = open(&b.Packs[at.Listing].Pack); err != nil {
				return nil, fmt.Errorf("block %d: %w", b.Height, err)
			}
		}
		proved[i] = Proved{positions[i], entries[at.Index], tree.Path(int(at.Index))}
	}
	return proved, nil
}

// CheckProved requires that a block holds the entries, in order, and returns their places. The caller has verified the outline.
func CheckProved(outline *ledger.Block, proved []Proved) ([]Place, error) {
	places, err := Places(outline, Positions(proved))
	if err != nil {
		return nil, err
	}
	for i, at := range places {
		if p := &proved[i]; !outline.Packs[at.Listing].Holds(at.Index, ledger.LeafHash(p.Entry), p.Path) {
			return nil, fmt.Errorf("the log does not hold the entry that is given for position %d", p.Position)
		}
	}
	return places, nil
}

// CutProved splits entries at the first that is not before a position.
func CutProved(proved []Proved, at ledger.Position) (before, rest []Proved) {
	n := 0
	for n < len(proved) && proved[n].Position < at {
		n++
	}
	return proved[:n], proved[n:]
}

// Positions returns those of the entries.
func Positions(proved []Proved) []ledger.Position {
	positions := make([]ledger.Position, len(proved))
	for i := range proved {
		positions[i] = proved[i].Position
	}
	return positions
}

// Holding picks the packs that have any of some ascending positions, given each pack's first.
func Holding(positions []ledger.Position) func(*ledger.Listing, ledger.Position) bool {
	return func(l *ledger.Listing, first ledger.Position) bool {
		i, _ := slices.BinarySearch(positions, first)
		return i < len(positions) && uint64(positions[i]-first) < l.Taken()
	}
}

// Receipts returns one, with no lineage, for each of some entries that a block is known to hold. One pack's receipts share their placement.
func Receipts(b *ledger.Block, commit ledger.Commit, proved []Proved) ([]ledger.Receipt, error) {
	places, err := Places(b, Positions(proved))
	if err != nil {
		return nil, err
	}
	packs := ledger.NewPackTree(b.Packs)
	receipts := make([]ledger.Receipt, len(proved))
	var placement *ledger.Placement
	for i, at := range places {
		if i == 0 || at.Listing != places[i-1].Listing {
			placement = packs.Place(at.Listing)
		}
		receipts[i] = ledger.Receipt{Position: proved[i].Position, Index: at.Index, Path: proved[i].Path, Pack: placement, Commit: commit}
		if err := receipts[i].Entry.Decode(proved[i].Entry); err != nil {
			return nil, fmt.Errorf("position %d: %w", proved[i].Position, err)
		}
	}
	return receipts, nil
}
