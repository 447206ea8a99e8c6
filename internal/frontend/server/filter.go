package server

import (
	"fmt"
	"slices"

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
	summary, err := pack.ParseSummary(&l.Pack)
	return err != nil || slices.ContainsFunc(summary.Keys, func(k pack.Key) bool { return k.Hash == c.keyHash })
}

// trimmed returns a copy of a span that has no body but those that are needed.
func (c choice) trimmed(span *ledger.Span) *ledger.Span {
	trimmed := &ledger.Span{Certificate: span.Certificate}
	for _, b := range span.Blocks {
		outline, first := b.Outline(), b.First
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
			l, first := &b.Packs[j], end
			if end += ledger.Position(l.Taken()); !c.needs(l, first) {
				continue
			}
			if entries, e.tree, err = pack.Open(&l.Pack); err != nil {
				return fmt.Errorf("block %d: %w", b.Height, err)
			}
			for e.position = max(first, c.from); e.position < min(end, c.stop); e.position++ {
				e.block, e.listing, e.index = i, j, l.Skips.Index(uint64(e.position-first))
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
		entry := &api.Entry{
			Position: uint64(e.position), UnixMs: span.Blocks[e.block].Time, Origin: e.Origin, System: e.System,
			Writer: e.Writer, Sequence: e.Sequence, Key: e.Key, Payload: e.Payload,
		}
		if e.Condition != nil {
			entry.UnchangedSince = e.Condition.String()
		}
		entries = append(entries, entry)
	})
	return entries, err
}

// selection proves each chosen entry.
func (c choice) selection(span *ledger.Span) (*api.Selection, error) {
	selection := &api.Selection{Commit: ledger.Marshal(new(span.Commit(0)))}
	var packs *ledger.PackTree
	var p *api.SelectedPack
	block, listing := -1, -1
	err := c.each(span, func(e *chosen) {
		if e.block != block {
			packs, block, listing = ledger.NewPackTree(span.Blocks[e.block].Packs), e.block, -1
		}
		if e.listing != listing {
			p, listing = &api.SelectedPack{Block: uint32(block), Placement: ledger.Marshal(packs.Place(e.listing))}, e.listing
			selection.Packs = append(selection.Packs, p)
		}
		var path []byte
		for _, hash := range e.tree.Path(int(e.index)) {
			path = append(path, hash[:]...)
		}
		p.Indexes, p.Entries, p.Paths = append(p.Indexes, e.index), append(p.Entries, e.encoded), append(p.Paths, path)
	})
	return selection, err
}
