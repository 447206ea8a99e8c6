package state

import (
	"bytes"
	"slices"

	"example.com/kestrel/ledger"
)

// MaxRecentBytes is the most that one hospital's recent rows can add to the head of a snapshot.
const MaxRecentBytes = maxRecentRows * (rowBytes + 3*2) // three of a row's numbers can take ten bytes in place of eight

// WithRetired returns the membership as it would be if the keys had been members long ago.
func (r *Membership) WithRetired(keys []ledger.Key) *Membership {
	next, hashes := *r, slices.Collect(slices.Chunk(join(r.retired.chunks), retiredHashBytes))
	for _, key := range keys {
		hashes = append(hashes, retiredHash(key))
	}
	slices.SortFunc(hashes, bytes.Compare)
	next.retired = newRetired(slices.Concat(hashes...))
	return &next
}

func (cs Checks) With(add Check, now ledger.Height) Checks { return cs.with(add, now) }

const BlockTimeOfADay = blockTimeOfADay
