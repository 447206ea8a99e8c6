package ledger

import "testing"

func TestAMemoChangesNoVerdict(t *testing.T) {
	var memo PathMemo
	for count := 1; count < 40; count++ {
		leaves := make([]Hash, count)
		for i := range leaves {
			leaves[i] = LeafHash([]byte{byte(count), byte(i)})
		}
		tree := NewTree(leaves)
		h := &PackHeader{Root: tree.Root(), Count: uint64(count)}
		for i, leaf := range leaves {
			path := tree.Path(i)
			for step := range path {
				if !memo.Holds(h, uint64(i), leaf, path) {
					t.Fatalf("leaf %d of %d is refused", i, count)
				}
				path[step][0] ^= 1
				if memo.Holds(h, uint64(i), leaf, path) {
					t.Fatalf("leaf %d of %d passes with step %d altered", i, count, step)
				}
				path[step][0] ^= 1
			}
			if memo.Holds(h, uint64(i), Hash{}, path) || memo.Holds(h, uint64(i^1), leaf, path) {
				t.Fatalf("leaf %d of %d passes as another", i, count)
			}
		}
	}
}
