package state

import (
	"bytes"
	"slices"

	"example.com/kestrel/ledger"
)

// WithRetired returns the membership as it would be if the keys had been members long ago.
func (r *Membership) WithRetired(keys []ledger.Key) *Membership {
	next, hashes := *r, slices.Collect(slices.Chunk(r.retired.Data, retiredHashBytes))
	for _, key := range keys {
		hashes = append(hashes, retiredHash(key))
	}
	slices.SortFunc(hashes, bytes.Compare)
	next.retired = newRetired(slices.Concat(hashes...))
	return &next
}
