package ranges

import (
	"slices"
	"testing"

	"example.com/kestrel/ledger"
)

func setOf(bits uint) (set Ranges) {
	for h := range ledger.Height(7) {
		if bits>>h&1 == 1 {
			set = set.With(Range{h, h})
		}
	}
	return set
}

func TestEveryPairOfSmallSets(t *testing.T) {
	for x := range uint(128) {
		for y := range uint(128) {
			a, b := setOf(x), setOf(y)
			if !slices.Equal(a.Union(b), setOf(x|y)) || !slices.Equal(a.Minus(b), setOf(x&^y)) || !slices.Equal(a.Common(b), setOf(x&y)) {
				t.Fatalf("%v and %v: the union is %v, the difference %v, and they have %v in common", a, b, a.Union(b), a.Minus(b), a.Common(b))
			}
			if len(b) == 1 && !slices.Equal(a.Within(b[0]), setOf(x&y)) {
				t.Fatalf("%v within %v is %v", a, b, a.Within(b[0]))
			}
		}
	}
}
