package pack

import (
	"example.com/kestrel/internal/pack/lanes"
	"example.com/kestrel/ledger"
)

var leafPrefix = []byte{ledger.LeafPrefix}

// hashTogether returns the hash of a body, which may be nil, and the leaf hashes of the entries. The two passes run side by side.
func hashTogether(body []byte, entries [][]byte) (ledger.Hash, []ledger.Hash) {
	hashes := make([]ledger.Hash, 1+len(entries))
	lanes.Sum(hashes, func(i int) lanes.Message {
		if i == 0 {
			return lanes.Message{Data: body}
		}
		return lanes.Message{Prefix: leafPrefix, Data: entries[i-1]}
	})
	return hashes[0], hashes[1:]
}

// BodyHashes returns what the headers of count packs should give as the hashes of their bodies. It is quicker than one at a time.
func BodyHashes(count int, body func(i int) []byte) []ledger.Hash {
	hashes := make([]ledger.Hash, count)
	lanes.Sum(hashes, func(i int) lanes.Message { return lanes.Message{Data: body(i)} })
	return hashes
}
