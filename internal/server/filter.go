package server

import (
	"fmt"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A filter picks entries by origin and key. An empty field picks any.
type filter struct {
	origin, key string
	keyHash     pack.KeyHash
}

func newFilter(origin, key string) filter { return filter{origin, key, pack.HashKey(key)} }

func (f filter) any() bool { return f.origin != "" || f.key != "" }

func (f filter) picks(e *ledger.Entry) bool {
	return (f.origin == "" || e.Origin == f.origin) && (f.key == "" || e.Key == f.key)
}

// A choice is the entries that a filter picks, from one position up to another.
type choice struct {
	filter
	from, stop ledger.Position
}

// needs says, from an outline alone, whether a pack may have a chosen entry.
func (c choice) needs(l *ledger.Listing, first ledger.Position) bool {
	switch {
	case max(first, c.from) >= min(first+ledger.Position(l.Taken()), c.stop), c.origin != "" && l.Signer.Hospital != c.origin:
		return false
	case c.key == "":
		return true
	}
	has, err := pack.HasKey(&l.Pack, c.keyHash)
	return has || err != nil
}

// wholeBlocks returns how many of a span's blocks, from the first, have the bodies that are needed. The first always has.
func (c choice) wholeBlocks(span *ledger.Span) int {
	for n := 1; n < len(span.Blocks); n++ {
		b := span.Blocks[n]
		first := b.First
		for i := range b.Packs {
			if b.Packs[i].Body == nil && c.needs(&b.Packs[i], first) {
				return n
			}
			first += ledger.Position(b.Packs[i].Taken())
		}
	}
	return len(span.Blocks)
}

// trimmed returns a copy of a span that has no body but those that are needed.
func (c choice) trimmed(span *ledger.Span) *ledger.Span {
	trimmed := &ledger.Span{Certificate: span.Certificate}
	for _, b := range span.Blocks {
		outline := b.Outline()
		first := b.First
		for i := range b.Packs {
			if c.needs(&b.Packs[i], first) {
				outline.Packs[i].Body = b.Packs[i].Body
			}
			first += ledger.Position(b.Packs[i].Taken())
		}
		trimmed.Blocks = append(trimmed.Blocks, outline)
	}
	return trimmed
}

// A chosen entry is one that a choice picks, and where it is in its span. It is good until the next is visited.
type chosen struct {
	ledger.Entry
	position       ledger.Position
	encoded        []byte
	block, listing int
	index          uint64      // in the pack
	tree           ledger.Tree // of the pack
}

// each visits the chosen entries of a span that has the bodies which are needed.
func (c choice) each(span *ledger.Span, visit func(*chosen)) (err error) {
	var e chosen
	var entries [][]byte
	for i, b := range span.Blocks {
		end := b.First
		for j := range b.Packs {
			l := &b.Packs[j]
			first := end
			end += ledger.Position(l.Taken())
			if !c.needs(l, first) {
				continue
			}
			if entries, e.tree, err = pack.Open(&l.Pack); err != nil {
				return fmt.Errorf("block %d: %w", b.Height, err)
			}
			for e.position = max(first, c.from); e.position < min(end, c.stop); e.position++ {
				e.block = i
				e.listing = j
				e.index = l.Skips.Index(uint64(e.position - first))
				e.encoded = entries[e.index]
				if err := e.Decode(e.encoded); err != nil {
					return fmt.Errorf("entry at position %d: %w", e.position, err)
				}
				if c.key == "" || e.Key == c.key {
					visit(&e)
				}
			}
		}
	}
	return nil
}

// decoded returns the chosen entries with no proof.
func (c choice) decoded(span *ledger.Span) (entries []*api.Entry, err error) {
	err = c.each(span, func(e *chosen) {
		entries = append(entries, plainEntry(&e.Entry, e.position, &span.Blocks[e.block].Header))
	})
	return entries, err
}

func plainEntry(e *ledger.Entry, position ledger.Position, block *ledger.Header) *api.Entry {
	entry := &api.Entry{
		Position: uint64(position), UnixMs: block.Time, Origin: e.Origin, System: e.System,
		Writer: e.Writer, Sequence: e.Sequence, Key: e.Key, Payload: e.Payload,
	}
	if e.Condition != nil {
		entry.UnchangedSince = e.Condition.String()
	}
	return entry
}

// selection proves each chosen entry.
func (c choice) selection(span *ledger.Span) (*api.Selection, error) {
	selection := &api.Selection{Commit: ledger.Marshal(new(span.Commit(0)))}
	var packs *ledger.PackTree
	var p *api.SelectedPack
	block, listing := -1, -1
	err := c.each(span, func(e *chosen) {
		if e.block != block {
			packs = ledger.NewPackTree(span.Blocks[e.block].Packs)
			block = e.block
			listing = -1
		}
		if e.listing != listing {
			p = &api.SelectedPack{Block: uint32(block), Placement: ledger.Marshal(packs.Place(e.listing))}
			listing = e.listing
			selection.Packs = append(selection.Packs, p)
		}
		var path []byte
		for _, hash := range e.tree.Path(int(e.index)) {
			path = append(path, hash[:]...)
		}
		p.Indexes = append(p.Indexes, e.index)
		p.Entries = append(p.Entries, e.encoded)
		p.Paths = append(p.Paths, path)
	})
	return selection, err
}
