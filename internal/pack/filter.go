package pack

import "example.com/kestrel/ledger"

// A Filter picks entries by what outlines say of them. So a node and its reader agree on which entries it picks.
// The zero value picks all.
type Filter struct {
	origin string
	keyed  bool
	key    KeyHash
}

// NewFilter picks the entries from one hospital, or with one key's hash, or both. An empty argument picks any.
func NewFilter(origin, key string) Filter { return Filter{origin, key != "", HashKey(key)} }

// MayPick reports whether a pack may have an entry that the filter picks. It seldom parses the summary.
func (f Filter) MayPick(p *ledger.Pack) bool {
	if f.origin != "" && p.Signer.Hospital != f.origin {
		return false
	} else if !f.keyed {
		return true
	}
	has, err := HasKey(p, f.key)
	return has || err != nil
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
			if !f.keyed || key.Hash == f.key {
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
