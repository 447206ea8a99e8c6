package state

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// The state has a head of two chunks, retired members, levels of equal sizes, and pages of keys.
func TestASnapshotIsRebuiltFromItsChunksInAnyOrder(t *testing.T) {
	s := New(ledger.NewLineage(&ledger.Genesis{}))
	s.Frontier = ledger.Frontier{{1}}
	s.Membership.retired = s.Membership.retired.with(ledger.Key{1})
	for i := range 4 {
		h := &hospital{name: fmt.Sprint("hospital-", i)}
		for n := range maxRecentRows + 5000 {
			hash := sha256.Sum256(fmt.Append(nil, i, n))
			h.rows.add(row{rowID: rowID{WriterID: pack.WriterID{Hash: [16]byte(hash[:])}}})
		}
		s.Sessions.add(h)
	}
	var next ledger.Position
	addKeys := func(n int) {
		for range n {
			var key pack.KeyHash
			binary.BigEndian.PutUint64(key[:], uint64(next))
			s.Keys.add(key, next)
			next++
		}
	}
	addKeys(4*pageKeys - 1)
	want := s.Snapshot(9)
	checkpoint := &Block{Block: new(ledger.Block), Controls: Controls{Checkpoint: new(want.Hash())}}
	checkpoint.Header = ledger.Header{Height: 9, Parent: s.Frontier[0], First: next}
	if want.Head != 2 {
		t.Fatalf("the head has %d chunks", want.Head)
	}

	addKeys(pageKeys) // a folder also has chunks for the next snapshot
	s.Sessions.hospitals[0].rows.settleRecent(minLevelRows)
	loose := slices.Concat(want.Chunks, s.Keys.Pages()[3:], s.Sessions.hospitals[0].rows.settled[0].chunks)
	for seed := range uint64(3) {
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(loose), func(i, j int) { loose[i], loose[j] = loose[j], loose[i] })
		if got := Rebuild(checkpoint, loose); got == nil || got.Check(checkpoint) != nil || got.Lacks() > 0 {
			t.Errorf("order %d does not give the snapshot", seed)
		}
	}
	for i := range want.Chunks {
		if Rebuild(checkpoint, slices.Delete(slices.Clone(want.Chunks), i, i+1)) != nil {
			t.Errorf("there is a snapshot without chunk %d", i)
		}
	}
}
