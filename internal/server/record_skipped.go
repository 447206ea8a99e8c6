package server

import (
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// skippedKeys returns the keys of the entries that a span's packs carry, and that the log did not take: resends and refused orders.
// Those have no position, so no range in a record covers them.
func skippedKeys(span *ledger.Span) (keys []pack.KeyHash) {
	for _, b := range span.Blocks {
		for i := range b.Packs {
			l := &b.Packs[i]
			if l.Body == nil || len(l.Skips) == 0 {
				continue
			}
			summary, err := pack.SharedSummary(&l.Pack)
			if err != nil { // no committed block has such a pack
				continue
			}
			for _, skip := range l.Skips {
				for _, key := range summary.Keys[skip.Index : skip.Index+skip.Count] {
					if key.Kind != pack.NoKey {
						keys = append(keys, key.Hash)
					}
				}
			}
		}
	}
	return keys
}
