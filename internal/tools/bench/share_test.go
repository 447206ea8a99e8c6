package bench

import (
	"testing"
	"time"
)

func TestTheLongestGapOfSeveralSharesIsWhenNoneWasAnswered(t *testing.T) {
	share := func(offered, acked []uint32) *Result {
		return &Result{Tally: &Tally{Duration: 100 * time.Millisecond, Offered: offered, Acked: acked}}
	}
	first := share([]uint32{0, 0, 0, 0, 1, 1, 0, 0, 0, 0}, []uint32{0, 0, 0, 0, 0, 0, 0, 0, 0, 2})
	second := share([]uint32{0, 0, 0, 0, 1, 0, 0, 0, 0, 0}, []uint32{0, 0, 0, 0, 0, 0, 1, 0, 0, 0})
	if alone, both := Add([]*Result{first}, 1).LongestGapMS, Add([]*Result{first, second}, 2).LongestGapMS; alone != 40 || both != 20 {
		t.Errorf("the longest gap is %v ms alone, want 40, and %v ms with the other, want 20", alone, both)
	}
}
