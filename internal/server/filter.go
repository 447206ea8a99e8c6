package server

import (
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A filter picks entries by origin and key. An empty field picks any.
type filter struct {
	origin, key string
	chart       []pack.KeyHash // in place of key, if the key is linked
	byOutline   pack.Filter
}

func newFilter(origin, key string) filter {
	return filter{origin, key, nil, pack.NewFilter(origin, key)}
}

func newChartFilter(origin string, keys []pack.KeyHash) filter {
	return filter{origin, "", keys, pack.NewChartFilter(origin, keys)}
}

func (f filter) any() bool { return f.origin != "" || f.key != "" || f.chart != nil }

func (f filter) picks(e *ledger.Entry) bool {
	return (f.origin == "" || e.Origin == f.origin) && (f.key == "" || e.Key == f.key) &&
		(f.chart == nil || slices.Contains(f.chart, pack.HashKey(e.Key)))
}

// A choice is the entries that a filter picks, from one position up to another.
type choice struct {
	filter
	from, stop ledger.Position
}

// needs says, from an outline alone, whether a pack may have a chosen entry.
func (c choice) needs(l *ledger.Listing, first ledger.Position) bool {
	return max(first, c.from) < min(first+ledger.Position(l.Taken()), c.stop) && c.byOutline.MayPick(&l.Pack)
}

// positions returns those of a block that its outline shows to be chosen.
func (c choice) positions(b *ledger.Block) (positions []ledger.Position, _ error) {
	if !c.any() {
		for p := max(c.from, b.First); p < min(c.stop, b.End()); p++ {
			positions = append(positions, p)
		}
		return positions, nil
	}
	picked, err := c.byOutline.Pick(b, c.from, c.stop)
	return pack.PositionsOf(picked), err
}

// wholeBlocks returns how many of a span's blocks, from the first, have the bodies that are needed. The first always has.
func wholeBlocks(span *ledger.Span, needed archive.Choice) int {
	for n := 1; n < len(span.Blocks); n++ {
		b := span.Blocks[n]
		first := b.First
		for i := range b.Packs {
			if b.Packs[i].Body == nil && needed(&b.Packs[i], first) {
				return n
			}
			first += ledger.Position(b.Packs[i].Taken())
		}
	}
	return len(span.Blocks)
}

// trimmed returns a copy of a span that has no body but those that are needed.
func (c choice) trimmed(span *ledger.Span) *ledger.Span {
	trimmed := &ledger.Span{Certificate: span.Certificate, Beyond: span.Beyond}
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
	return trimmed.WithBare()
}
