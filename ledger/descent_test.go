package ledger_test

import (
	"math"
	"math/bits"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestJumpFollowsItsRecurrence(t *testing.T) {
	jump := []ledger.Height{0}
	for h := ledger.Height(1); h < 5000; h++ {
		want := h - 1
		if j := jump[h-1]; h-1-j == j-jump[j] {
			want = jump[j]
		}
		if jump = append(jump, want); ledger.Jump(h) != want {
			t.Fatalf("block %d jumps to %d, want %d", h, ledger.Jump(h), want)
		}
	}
}

func TestDescentIsShortAtAnyAge(t *testing.T) {
	for _, from := range []ledger.Height{1000, 86_724_000_000, math.MaxUint64} {
		for _, to := range []ledger.Height{1, 2, from / 3, from / 2, from - 1} {
			if n := len(ledger.Descent(from, to)); n > 3*bits.Len64(uint64(from)) {
				t.Errorf("from %d to %d takes %d steps", from, to, n)
			}
		}
	}
}

func TestDescentFindsEveryAncestorAndNoOther(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	other := l.Fork()
	for range 40 {
		l.Append("5 mg")
		other.Append("50 mg")
	}
	for _, top := range l.Blocks {
		for to := ledger.Height(2); to < top.Height; to++ {
			headers := ledger.Headers{top.Hash(): &top.Header}
			for _, height := range ledger.Descent(top.Height, to) {
				if height > to {
					headers[l.Block(height).Hash()], headers[other.Block(height).Hash()] = &l.Block(height).Header, &other.Block(height).Header
				}
			}
			if reached := headers.Ancestry(top.Hash()); !reached[l.Block(to).Hash()] || reached[other.Block(to).Hash()] {
				t.Fatalf("from %d, the wrong block %d is reached", top.Height, to)
			}
		}
	}
}

func TestNoncePathHoldsOnlyItsOwnNonce(t *testing.T) {
	var leaves []ledger.Hash
	for n := range 20 {
		leaves = append(leaves, ledger.Nonce{byte(n)}.Leaf())
		tree := ledger.NewTree(leaves)
		header := ledger.Header{Nonces: tree.Root()}
		for i := range leaves {
			if !header.Follows(ledger.Nonce{byte(i)}, tree.Steps(i)) || header.Follows(ledger.Nonce{byte(i + 1)}, tree.Steps(i)) {
				t.Fatalf("nonce %d of %d", i, len(leaves))
			}
		}
	}
}
