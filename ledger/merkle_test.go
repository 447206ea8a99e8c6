package ledger_test

import (
	"crypto/sha256"
	"encoding/hex"
	"math/bits"
	"slices"
	"testing"

	"example.com/kestrel/ledger"
)

// split, treeHash and auditPath follow the recursive definitions in RFC 6962, section 2.1.
func split(n int) int { return 1 << (bits.Len(uint(n-1)) - 1) }

func treeHash(entries [][]byte) ledger.Hash {
	switch len(entries) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return sha256.Sum256(append([]byte{0}, entries[0]...))
	}
	left, right := treeHash(entries[:split(len(entries))]), treeHash(entries[split(len(entries)):])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func auditPath(m int, entries [][]byte) []ledger.Hash {
	if len(entries) == 1 {
		return nil
	}
	k := split(len(entries))
	if m < k {
		return append(auditPath(m, entries[:k]), treeHash(entries[k:]))
	}
	return append(auditPath(m-k, entries[k:]), treeHash(entries[:k]))
}

func TestTreesOfEachSizeMatchTheRFC(t *testing.T) {
	var entries [][]byte
	for size := range 101 {
		leaves := ledger.LeafHashes(entries)
		h := ledger.PackHeader{Count: uint64(size), Root: ledger.Root(leaves)}
		if h.Root != treeHash(entries) {
			t.Fatalf("size %d: wrong root", size)
		}
		tree := ledger.NewTree(leaves)
		for i, leaf := range leaves {
			at, path := uint64(i), tree.Path(i)
			if !slices.Equal(path, auditPath(i, entries)) || !h.Holds(at, leaf, path) {
				t.Fatalf("size %d: wrong path for leaf %d", size, i)
			}
			wrong := h.Holds(at-1, leaf, path) || h.Holds(at+1, leaf, path) || h.Holds(at, leaf, append(path, leaf))
			for j := range path {
				damaged := slices.Clone(path)
				damaged[j][0] ^= 1
				wrong = wrong || h.Holds(at, leaf, damaged) || h.Holds(at, leaf, path[:j])
			}
			if wrong {
				t.Fatalf("size %d: leaf %d is accepted at another position or with a damaged path", size, i)
			}
		}
		entries = append(entries, []byte{byte(size)})
	}
}

func TestEmptyLeafHasTheWellKnownHash(t *testing.T) {
	if got := ledger.LeafHash(nil); hex.EncodeToString(got[:]) != "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d" {
		t.Errorf("got %x", got[:])
	}
}
