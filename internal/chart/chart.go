// Package chart answers a node's questions about linked keys, from the replicated table of links.
// A chart is a key and all the keys that are linked to it. docs/use/links.md has the rules.
//
// Each function needs a table that has every record up to the position that it is asked about. A nil table is empty.
package chart

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// MaxPairs bounds the pairs that a [Chart] lists. All that stand linked are among them.
const MaxPairs = 256

// A Chart is a key's chart at some position. Every honest node makes the same one, whichever of its keys is named.
type Chart struct {
	Keys []pack.KeyHash // ascending; never empty
	// Pairs has the latest record of each pair that has a key in the chart, in the order of the log. The oldest undos may be left out.
	Pairs []state.Link
}

// Linked reports whether the chart has more than one key.
func (c Chart) Linked() bool { return len(c.Keys) > 1 }

// Changed returns the position after the last link or undo that changed the chart, or 0.
// Whatever changes a chart has an entry on a key that is in the chart afterwards.
func (c Chart) Changed() ledger.Position {
	if len(c.Pairs) == 0 {
		return 0
	}
	return c.Pairs[len(c.Pairs)-1].Position + 2
}

// Empty reports whether a table has no record.
func Empty(table *state.Links) bool { return table == nil || table.Len() == 0 }

// Of returns a key's chart, by the records that begin before end.
func Of(table *state.Links, key pack.KeyHash, end ledger.Position) Chart {
	if Empty(table) {
		return Chart{Keys: []pack.KeyHash{key}}
	}
	c := Chart{Keys: table.Chart(nil, key, end)}
	slices.SortFunc(c.Keys, func(a, b pack.KeyHash) int { return slices.Compare(a[:], b[:]) })
	seen := map[[2]pack.KeyHash]bool{}
	undos := MaxPairs - ledger.MaxChartKeys
	for _, link := range slices.Backward(recordsOf(table, c.Keys)) {
		if link.Position >= end || seen[link.Keys] {
			continue
		}
		seen[link.Keys], seen[[2]pack.KeyHash{link.Keys[1], link.Keys[0]}] = true, true
		if link.Undo {
			undos--
		}
		if !link.Undo || undos >= 0 {
			c.Pairs = append(c.Pairs, link)
		}
	}
	slices.Reverse(c.Pairs)
	return c
}

// recordsOf returns each record that names any of the keys, in the order of the log.
func recordsOf(table *state.Links, keys []pack.KeyHash) (records []state.Link) {
	for _, key := range keys {
		records = slices.AppendSeq(records, table.Of(key))
	}
	slices.SortFunc(records, func(a, b state.Link) int { return cmp.Compare(a.Position, b.Position) })
	return slices.Compact(records)
}

// Sharing returns the other keys whose hospitals are owed the entry that a key has at a position.
// Both entries of a link, and both of its undo, count as made while the link stands. So whoever is owed one of a pair is owed the other.
func Sharing(table *state.Links, key pack.KeyHash, position ledger.Position) []pack.KeyHash {
	if Empty(table) {
		return nil
	}
	end, named := position+1, false
	for link := range table.Of(key) {
		named = true
		if link.Undo && link.Position <= position && position < link.Position+2 {
			end = link.Position
		}
	}
	if !named {
		return nil
	}
	return table.Chart(nil, key, end)[1:]
}

// Changes returns every link and undo that has changed a key's chart, in the order of the log.
func Changes(table *state.Links, key pack.KeyHash) (changes []state.Link) {
	for end := ledger.Position(0); !Empty(table); {
		records := recordsOf(table, table.Chart(nil, key, end))
		next := slices.IndexFunc(records, func(link state.Link) bool { return link.Position >= end })
		if next < 0 {
			break
		}
		changes = append(changes, records[next])
		end = records[next].Position + 2
	}
	return changes
}

// Advance is a [pack.Advance] for a whole chart, given one for a single key and a table that is true up to a mark.
//
// The new mark is never beyond the table. So if the chart changed between the two marks, one of the keys that are asked about has an entry there.
func Advance(table *state.Links, tableEnd ledger.Mark, one pack.Advance, key pack.KeyHash, since ledger.Mark) (_ ledger.Position, lost bool) {
	since = since.Plain()
	if since.Era != tableEnd.Era || since.Position >= tableEnd.Position {
		return since.Position, false
	}
	var room [ledger.MaxChartKeys]pack.KeyHash
	keys := append(room[:0], key)
	if !Empty(table) {
		keys = table.Chart(room[:0], key, tableEnd.Position)
	}
	clearTo := tableEnd.Position
	for _, key := range keys {
		position, lost := one(key, since)
		if lost {
			return position, true
		}
		clearTo = min(clearTo, position)
	}
	return clearTo, false
}
