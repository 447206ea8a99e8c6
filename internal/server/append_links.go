package server

import (
	"cmp"
	"slices"

	"example.com/kestrel/ledger"
)

// fillLinks gives each entry of a batch that has no link the one that follows its writer's entry before it, if the batch has that entry.
// The log takes a writer's entries by their sequence numbers, whatever their order in the request.
func fillLinks(entries []ledger.Entry, encoded [][]byte, links []ledger.WriterLink) {
	type place struct {
		writer   string
		sequence uint64
	}
	order := make([]int, len(entries))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(entries[a].Sequence, entries[b].Sequence) })
	linked := map[place]int{} // the index of each entry whose link is known
	for _, i := range order {
		e := &entries[i]
		if before, ok := linked[place{e.Writer, e.Sequence - 1}]; ok && links[i] == 0 {
			links[i] = links[before].Add(ledger.LeafHash(encoded[before]))
		}
		if links[i] != 0 || e.Sequence == 1 {
			linked[place{e.Writer, e.Sequence}] = i
		}
	}
}

// linkText returns a link as an answer gives it: empty if it is not known.
func linkText(link ledger.WriterLink) string {
	if link == 0 {
		return ""
	}
	return link.String()
}
