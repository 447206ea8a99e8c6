package paxos

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"example.com/kestrel/ledger"
)

// The leader signs each entry, and each acceptor verifies that and signs a vote
// for each, which the leader verifies until it has a majority. This is the least
// that a signature for each entry can cost: they are not stored, and no one else checks them.

// entriesAtOnce is how many entries a goroutine takes at a time.
const entriesAtOnce = 4

// entryMessage returns the bytes that propose, or vote for, the block's i-th entry.
func entryMessage(kind ledger.Kind, log ledger.Hash, b *ledger.Block, i int) []byte {
	m := append(make([]byte, 0, 128), "kestrel entry"...)
	m = append(append(append(m, byte(kind)), log[:]...), b.Charter[:]...)
	return append(binary.BigEndian.AppendUint64(m, uint64(b.First)+uint64(i)), b.Leaves[i][:]...)
}

func signEntries(kind ledger.Kind, log ledger.Hash, b *ledger.Block, key ed25519.PrivateKey) []ledger.Signature {
	signatures := make([]ledger.Signature, len(b.Leaves))
	onAllCores(len(signatures), func(i int) {
		signatures[i] = ledger.Signature(ed25519.Sign(key, entryMessage(kind, log, b, i)))
	})
	return signatures
}

func verifyEntries(kind ledger.Kind, log ledger.Hash, b *ledger.Block, by ledger.Key, signatures []ledger.Signature) error {
	if len(signatures) != len(b.Leaves) {
		return fmt.Errorf("block %d has %d entries and %d signatures", b.Height, len(b.Leaves), len(signatures))
	}
	var bad atomic.Bool
	onAllCores(len(signatures), func(i int) {
		if !ed25519.Verify(by[:], entryMessage(kind, log, b, i), signatures[i][:]) {
			bad.Store(true)
		}
	})
	if bad.Load() {
		return fmt.Errorf("an entry of block %d: %w", b.Height, ledger.ErrSignature)
	}
	return nil
}

func onAllCores(n int, do func(i int)) {
	var taken atomic.Int64
	work := func() {
		for i := 0; i < n; {
			end := int(taken.Add(entriesAtOnce))
			for i = end - entriesAtOnce; i < min(end, n); i++ {
				do(i)
			}
		}
	}
	var wg sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), n/entriesAtOnce) - 1 {
		wg.Go(work)
	}
	work()
	wg.Wait()
}
