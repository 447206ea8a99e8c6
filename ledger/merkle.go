package ledger

import (
	"crypto/sha256"
	"slices"
)

// The tree is that of RFC 6962. It is written out here, in few lines, so that
// a verifier depends on nothing but the standard library.

// LeafHash hashes one encoded entry.
func LeafHash(entry []byte) Hash {
	var leaf Hash
	h := sha256.New()
	h.Write([]byte{0})
	h.Write(entry)
	h.Sum(leaf[:0])
	return leaf
}

// LeafHashes hashes each encoded entry.
func LeafHashes(entries [][]byte) []Hash {
	leaves := make([]Hash, len(entries))
	for i, entry := range entries {
		leaves[i] = LeafHash(entry)
	}
	return leaves
}

func join(left, right Hash) Hash {
	b := [1 + 2*sha256.Size]byte{1}
	copy(b[1:], left[:])
	copy(b[1+sha256.Size:], right[:])
	return sha256.Sum256(b[:])
}

// pair appends the level above to into. An odd last hash moves up unchanged.
func pair(into, level []Hash) []Hash {
	for ; len(level) > 1; level = level[2:] {
		into = append(into, join(level[0], level[1]))
	}
	return append(into, level...)
}

// Root returns the root of the tree over leaves.
func Root(leaves []Hash) Hash {
	if len(leaves) == 0 {
		return sha256.Sum256(nil)
	}
	level := slices.Clone(leaves)
	for len(level) > 1 {
		level = pair(level[:0], level)
	}
	return level[0]
}

// A Tree keeps every level, leaves first, so that many paths can be read off it.
type Tree [][]Hash

// NewTree builds the tree over leaves.
func NewTree(leaves []Hash) Tree {
	tree := Tree{leaves}
	for level := leaves; len(level) > 1; tree = append(tree, level) {
		level = pair(make([]Hash, 0, (len(level)+1)/2), level)
	}
	return tree
}

// Root returns the root of the tree.
func (t Tree) Root() Hash { return Root(t[len(t)-1]) }

// Path returns the siblings of leaf index, from the bottom up.
func (t Tree) Path(index int) []Hash {
	path := make([]Hash, 0, len(t)-1)
	for _, level := range t {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		index /= 2
	}
	return path
}

// A PathMemo remembers the last two hashes that were joined at each step of a path. Neighbouring
// leaves share all but their first steps, so their paths then take about one hash each. The zero value is ready for use.
type PathMemo struct {
	steps [16]struct { // by how many are left above
		left, right, joined Hash
		known               bool
	}
}

// join is [join] for a memo that may be nil.
func (m *PathMemo) join(above int, left, right Hash) Hash {
	if m == nil || above >= len(m.steps) {
		return join(left, right)
	}
	s := &m.steps[above]
	if !s.known || s.left != left || s.right != right {
		s.left, s.right, s.joined, s.known = left, right, join(left, right), true
	}
	return s.joined
}

// includes reports whether path shows leaf at index, in the tree of count leaves under root.
func includes(root Hash, count, index uint64, leaf Hash, path []Hash) bool {
	return (*PathMemo)(nil).includes(root, count, index, leaf, path)
}

func (m *PathMemo) includes(root Hash, count, index uint64, leaf Hash, path []Hash) bool {
	if index >= count {
		return false
	}
	hash := leaf
	for last := count - 1; last > 0; index, last = index/2, last/2 {
		switch {
		case index == last && index%2 == 0: // no sibling at this level
		case len(path) == 0:
			return false
		case index%2 == 0:
			hash = m.join(len(path)-1, hash, path[0])
			path = path[1:]
		default:
			hash = m.join(len(path)-1, path[0], hash)
			path = path[1:]
		}
	}
	return len(path) == 0 && hash == root
}
