package server

import (
	"context"
	"fmt"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// found is the entries that a call has read. Its methods put them in each of the forms that the API has.
type found struct {
	span *ledger.Span
	want choice
	// If proved is not nil, it is all the entries that may be given. Otherwise they are in the span's bodies.
	proved []pack.Proved
	prover *pack.Prover   // opens those bodies
	trees  *pack.Excerpts // keeps the blocks' trees of packs; may be nil

	unlisted bool // the caller is scoped, and is to have neither the outlines nor a list
}

// readBlock returns a span that begins with a block, and has the bodies that are needed unless this node is scoped.
func (s *host) readBlock(ctx context.Context, height ledger.Height, needed archive.Choice) (*ledger.Span, error) {
	if s.held != nil {
		return s.blocks.Outlines(ctx, height, 1)
	}
	return s.blocks.ReadSome(ctx, height, 1, needed)
}

// withHeld adds what readBlock leaves out at a scoped node. The positions are those that the choice picks, and have been granted.
func (s *host) withHeld(ctx context.Context, span *ledger.Span, want choice, positions []ledger.Position) (found, error) {
	if s.held == nil {
		return found{span: span, want: want, prover: &s.prover}, nil
	}
	proved, err := s.held.Read(ctx, span.Blocks[:1], positions)
	return found{span: span, want: want, proved: proved}, err
}

// A chosen entry is one that a choice picks, and where it is in its span. It is good until the next is visited.
type chosen struct {
	ledger.Entry
	pack.Place
	position ledger.Position
	encoded  []byte
	block    int
	tree     ledger.Tree   // of the pack, if that was opened
	given    []ledger.Hash // otherwise the path
}

func (e *chosen) path() []ledger.Hash {
	if e.tree == nil {
		return e.given
	}
	return e.tree.Path(int(e.Index))
}

// each visits the entries, in order.
func (f found) each(visit func(*chosen)) error {
	offer := func(e *chosen) error {
		if err := e.Decode(e.encoded); err != nil {
			return fmt.Errorf("entry at position %d: %w", e.position, err)
		} else if f.want.picks(&e.Entry) {
			visit(e)
		}
		return nil
	}
	if f.proved != nil {
		return f.eachProved(offer)
	}
	return f.eachInBodies(offer)
}

func (f found) eachProved(offer func(*chosen) error) error {
	var e chosen
	rest := f.proved
	for i, b := range f.span.Blocks {
		var proved []pack.Proved
		proved, rest = pack.CutProved(rest, b.End())
		places, err := pack.Places(b, pack.Positions(proved))
		for j := 0; j < len(proved) && err == nil; j++ {
			e.block, e.Place = i, places[j]
			e.position, e.encoded, e.given = proved[j].Position, proved[j].Entry, proved[j].Path
			err = offer(&e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f found) eachInBodies(offer func(*chosen) error) (err error) {
	var e chosen
	var entries [][]byte
	for i, b := range f.span.Blocks {
		end := b.First
		for j := range b.Packs {
			l := &b.Packs[j]
			first := end
			end += ledger.Position(l.Taken())
			if !f.want.needs(l, first) {
				continue
			}
			if entries, e.tree, err = f.prover.Open(&l.Pack); err != nil {
				return fmt.Errorf("block %d: %w", b.Height, err)
			}
			for e.position = max(first, f.want.from); e.position < min(end, f.want.stop); e.position++ {
				e.block = i
				e.Place = pack.Place{Listing: j, Index: l.Skips.Index(uint64(e.position - first))}
				e.encoded = entries[e.Index]
				if err := offer(&e); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// decoded returns the entries with no proof.
func (f found) decoded() (entries []*api.Entry, err error) {
	err = f.each(func(e *chosen) {
		entries = append(entries, plainEntry(&e.Entry, e.position, &f.span.Blocks[e.block].Header))
	})
	return entries, err
}

func plainEntry(e *ledger.Entry, position ledger.Position, block *ledger.Header) *api.Entry {
	entry := &api.Entry{
		Position: uint64(position), UnixMs: block.Time, Origin: e.Origin, System: e.System,
		Writer: e.Writer, Sequence: e.Sequence, Key: e.Key, Payload: e.Payload,
	}
	if e.Condition != nil {
		text, _ := e.Condition.MarshalText() // the form that every release parses
		entry.UnchangedSince = string(text)
	}
	return entry
}

// eachPlaced is each, with the placement of each entry's pack. One pack's entries share it.
func (f found) eachPlaced(visit func(*chosen, *ledger.Placement)) error {
	var packs *ledger.PackTree
	var placement *ledger.Placement
	block, listing := -1, -1
	return f.each(func(e *chosen) {
		if e.block != block {
			packs = f.tree(f.span.Blocks[e.block])
			block = e.block
			listing = -1
		}
		if e.Listing != listing {
			placement = packs.Place(e.Listing)
			listing = e.Listing
		}
		visit(e, placement)
	})
}

func (f found) tree(b *ledger.Block) *ledger.PackTree {
	if f.trees == nil {
		return ledger.NewPackTree(b.Packs)
	}
	return f.trees.Tree(b)
}

// selection proves each entry.
func (f found) selection() (*api.Selection, error) {
	selection := &api.Selection{Commit: ledger.Marshal(new(f.span.Commit(0)))}
	var p *api.SelectedPack
	var last *ledger.Placement
	err := f.eachPlaced(func(e *chosen, placement *ledger.Placement) {
		if placement != last {
			p = &api.SelectedPack{Block: uint32(e.block), Placement: ledger.Marshal(placement)}
			last = placement
			selection.Packs = append(selection.Packs, p)
		}
		p.Indexes = append(p.Indexes, e.Index)
		p.Entries = append(p.Entries, e.encoded)
		p.Paths = append(p.Paths, api.JoinPath(e.path()))
	})
	return selection, err
}

// receipts returns one for each entry, without the lineage.
func (f found) receipts() (receipts []*ledger.Receipt, err error) {
	err = f.eachPlaced(func(e *chosen, placement *ledger.Placement) {
		receipts = append(receipts, &ledger.Receipt{
			Position: e.position, Entry: e.Entry, Index: e.Index, Path: e.path(), Pack: placement, Commit: f.span.Commit(e.block),
		})
	})
	return receipts, err
}

// outlined returns the outlines, with no body, and the entries that they show to be picked.
func (f found) outlined() (outlines []byte, _ *api.ProvedEntries, _ error) {
	entries := new(api.ProvedEntries)
	entries.Add(f.proved...)
	for i := 0; i < len(f.span.Blocks) && f.proved == nil; i++ {
		positions, err := f.want.positions(f.span.Blocks[i])
		if err != nil {
			return nil, nil, err
		}
		proved, err := f.prover.Prove(f.span.Blocks[i], positions)
		if err != nil {
			return nil, nil, err
		}
		entries.Add(proved...)
	}
	return ledger.Marshal(choice{}.trimmed(f.span)), entries, nil
}
