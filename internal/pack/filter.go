package pack

import (
	"slices"

	"example.com/kestrel/ledger"
)

// A Filter picks entries by what outlines say of them. So a node and its reader agree on which entries it picks.
// The zero value picks all.
type Filter struct {
	origin string
	keys   []KeyHash // if empty, any key will do
}

// NewFilter picks the entries from one hospital, or with one key's hash, or both. An empty argument picks any.
func NewFilter(origin, key string) Filter {
	if key == "" {
		return Filter{origin: origin}
	}
	return NewChartFilter(origin, []KeyHash{HashKey(key)})
}

// NewChartFilter is NewFilter for the entries that have any of several keys.
func NewChartFilter(origin string, keys []KeyHash) Filter { return Filter{origin, keys} }

// MayPick reports whether a pack may have an entry that the filter picks. It seldom parses the summary.
func (f Filter) MayPick(p *ledger.Pack) bool {
	if f.origin != "" && p.Signer.Hospital != f.origin {
		return false
	}
	return len(f.keys) == 0 || slices.ContainsFunc(f.keys, func(key KeyHash) bool {
		has, err := HasKey(p, key)
		return has || err != nil
	})
}

// Outlined is what an outline says of one entry.
type Outlined struct {
	Position ledger.Position
	Origin   string
	Key      KeyHash // zero if it has none
}

// Pick returns a block's entries that the filter picks, from one position up to another.
func (f Filter) Pick(b *ledger.Block, from, stop ledger.Position) (picked []Outlined, _ error) {
	end := b.First
	for i := range b.Packs {
		l := &b.Packs[i]
		first := end
		end += ledger.Position(l.Taken())
		if max(first, from) >= min(end, stop) || !f.MayPick(&l.Pack) {
			continue
		}
		summary, err := ParseSummary(&l.Pack)
		if err != nil {
			return nil, err
		}
		for position := max(first, from); position < min(end, stop); position++ {
			key := &summary.Keys[l.Skips.Index(uint64(position-first))]
			if len(f.keys) == 0 || slices.Contains(f.keys, key.Hash) {
				picked = append(picked, Outlined{position, l.Signer.Hospital, key.Hash})
			}
		}
	}
	return picked, nil
}

// PositionsOf returns those of the entries.
func PositionsOf(picked []Outlined) []ledger.Position {
	positions := make([]ledger.Position, len(picked))
	for i := range picked {
		positions[i] = picked[i].Position
	}
	return positions
}
