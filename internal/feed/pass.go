package feed

import (
	"fmt"

	"example.com/kestrel/internal/chart"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A share is the positions that one hospital is owed of one block.
type share struct {
	hospital  string
	positions []ledger.Position
}

// A pass applies the rule of package scope to each block in turn, for all hospitals at once. It does no I/O, and has no clock.
type pass struct {
	table *table

	// These are of the block in hand, and are used again for the next.
	today, horizon day
	links          *state.Links        // nil if there are none
	owed           [][]ledger.Position // by a hospital's number
	owing          []uint16            // the numbers that have some
	others         []uint16
	summaries      []*pack.Summary
	shares         []share
}

// step adds a block to the table, and returns what the block owes each hospital. The result lasts until the next step.
// It leaves out the hospitals that are beyond their share of rows, and returns their names. The scopes and links are those of the block, or later.
func (p *pass) step(b *ledger.Block, scopes *state.Scopes, links *state.Links) (_ []share, spilled []string, _ error) {
	for _, number := range p.owing {
		p.owed[number] = p.owed[number][:0]
	}
	p.owing, p.shares, p.links = p.owing[:0], p.shares[:0], nil
	p.today, p.horizon = dayOf(b.Time/state.DayMillis), dayOf(scopes.Horizon(&b.Header))
	if !chart.Empty(links) {
		p.links = links
	}
	if err := p.parse(b); err != nil {
		return nil, nil, err
	}
	position := b.First
	for i, summary := range p.summaries {
		origin := p.table.member(b.Packs[i].Signer.Hospital)
		for len(p.owed) < len(p.table.members) {
			p.owed = append(p.owed, nil)
		}
		var from uint64
		for _, skip := range b.Packs[i].Skips {
			position = p.take(origin, summary.Keys[from:skip.Index], position)
			from = skip.Index + skip.Count
		}
		position = p.take(origin, summary.Keys[from:], position)
	}
	for _, number := range p.owing {
		if m := p.table.members[number]; !m.spilled.Load() {
			p.shares = append(p.shares, share{m.name, p.owed[number]})
		}
	}
	for _, m := range p.table.members[1:] {
		if b.Count > 0 && m.spilled.Load() {
			spilled = append(spilled, m.name)
		}
	}
	return p.shares, spilled, nil
}

// parse reads a block's summaries, and brings their keys' rows into the cache.
func (p *pass) parse(b *ledger.Block) error {
	p.summaries = p.summaries[:0]
	for i := range b.Packs {
		summary, err := pack.SharedSummary(&b.Packs[i].Pack)
		if err != nil {
			return fmt.Errorf("block %d: %w", b.Height, err)
		}
		p.summaries = append(p.summaries, summary)
	}
	var warmed day
	for _, summary := range p.summaries {
		for i := range summary.Keys {
			warmed += p.table.warm(&summary.Keys[i].Hash)
		}
	}
	keepAlive(warmed)
	return nil
}

// take judges one hospital's entries at consecutive positions, and returns the next position.
func (p *pass) take(origin *member, keys []pack.Key, position ledger.Position) ledger.Position {
	var added int64
	for i := range keys {
		p.owe(origin.number, position)
		if keys[i].Kind != pack.NoKey && p.shareOut(origin, &keys[i].Hash, position) {
			added++
		}
		position++
	}
	p.table.count(origin, added)
	return position
}

// shareOut owes an entry to the other hospitals of its chart, and makes its key the origin's patient. It reports whether that took a new row.
func (p *pass) shareOut(origin *member, key *pack.KeyHash, position ledger.Position) bool {
	others, own := p.table.treating(p.others[:0], key, origin.number, p.horizon)
	if p.links != nil {
		linked := chart.Sharing(p.links, *key, position)
		for i := range linked {
			others, _ = p.table.treating(others, &linked[i], origin.number, p.horizon)
		}
	}
	for _, number := range others {
		p.owe(number, position)
	}
	p.others = others
	if own == nil {
		return p.table.insert(origin, key, p.today, p.horizon)
	}
	if own.day != p.today { // a write would dirty the cache's line
		own.day = p.today
	}
	return false
}

func (p *pass) owe(hospital uint16, position ledger.Position) {
	owed := p.owed[hospital]
	if len(owed) == 0 {
		p.owing = append(p.owing, hospital)
	} else if owed[len(owed)-1] == position { // by two keys of one chart
		return
	}
	p.owed[hospital] = append(owed, position)
}
