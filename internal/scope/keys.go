package scope

import (
	"fmt"
	"sync/atomic"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// A new block is judged many times: for the sets, for the node's own entries, for each reader and for each node that fetches.
	// So the keys of the last second or two of the peak are kept, which is at most 36 MB.
	recentBlocks     = 256
	maxRecentEntries = 1 << 13 // of one block
)

// An entryKey is the hash of an entry's key, if it has one.
type entryKey struct {
	hash    pack.KeyHash
	present bool
}

// recentKeys remembers the keys of the latest blocks. Its zero value is empty, and it is safe for concurrent use.
type recentKeys [recentBlocks]atomic.Pointer[blockKeys]

type blockKeys struct {
	height ledger.Height
	root   ledger.Hash // which decides the keys
	keys   []entryKey
}

// of returns the key at each of a block's positions. The result must not be changed.
func (r *recentKeys) of(b *ledger.Block) ([]entryKey, error) {
	slot := &r[b.Height%recentBlocks]
	known := slot.Load()
	if known != nil && known.root == b.Root {
		return known.keys, nil
	}
	keys := make([]entryKey, 0, b.Count)
	for i := range b.Packs {
		summary, err := pack.SharedSummary(&b.Packs[i].Pack)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", b.Height, err)
		}
		var from uint64
		for _, skip := range b.Packs[i].Skips {
			keys = appendKeys(keys, summary.Keys[from:skip.Index])
			from = skip.Index + skip.Count
		}
		keys = appendKeys(keys, summary.Keys[from:])
	}
	if len(keys) <= maxRecentEntries && (known == nil || known.height <= b.Height) {
		slot.Store(&blockKeys{b.Height, b.Root, keys})
	}
	return keys, nil
}

func appendKeys(keys []entryKey, more []pack.Key) []entryKey {
	for i := range more {
		keys = append(keys, entryKey{more[i].Hash, more[i].Kind != pack.NoKey})
	}
	return keys
}

// owned says of each of a block's entries whether it is a hospital's own.
func owned(b *ledger.Block, hospital string) []bool {
	own := make([]bool, 0, b.Count)
	for i := range b.Packs {
		signed := b.Packs[i].Signer.Hospital == hospital
		for range b.Packs[i].Taken() {
			own = append(own, signed)
		}
	}
	return own
}

// at returns the key at each of a block's ascending positions, and whether the entry there is the given hospital's own.
func (r *recentKeys) at(b *ledger.Block, positions []ledger.Position, hospital string) (keys []entryKey, own []bool, _ error) {
	all, err := r.of(b)
	if err != nil {
		return nil, nil, err
	} else if isAll(b, positions) {
		return all, owned(b, hospital), nil
	}
	places, err := pack.Places(b, positions)
	if err != nil {
		return nil, nil, err
	}
	keys, own = make([]entryKey, len(places)), make([]bool, len(places))
	for i, at := range places {
		keys[i], own[i] = all[positions[i]-b.First], b.Packs[at.Listing].Signer.Hospital == hospital
	}
	return keys, own, nil
}
