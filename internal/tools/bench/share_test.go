package bench

import (
	"slices"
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

func TestAHospitalThatStopsShowsThoughTheSumHidesIt(t *testing.T) {
	share := func(hospital int, each uint32) *Result {
		steps := slices.Repeat([]uint32{each}, 300)
		return &Result{Tally: &Tally{Hospital: hospital, Duration: 3 * time.Second, Offered: steps, Acked: slices.Clone(steps)}}
	}
	small := share(1, 1)
	clear(small.Tally.Acked[150:230])
	small.Tally.Acked[230] += 80
	sum := Add([]*Result{small, share(0, 1000)}, 2)
	if h := sum.Hospitals[1]; sum.LongestGapMS != 0 || h.Name != "hospital-02" || h.LongestGapAtS != 1 || !slices.Equal(h.GapSeriesMS, []float64{0, 790, 0}) {
		t.Errorf("the sum's gap is %v ms, and the hospital is %+v", sum.LongestGapMS, h)
	}
}

func TestASavedSecondRoundsItsWaitsUpALittle(t *testing.T) {
	var waits, saved histogram
	for wait := 20 * time.Millisecond; wait < 2*time.Second; wait += wait / 300 {
		waits.add(wait, 1)
	}
	countsOf(&waits, coarseBuckets).addTo(&saved)
	for percent := uint64(1); percent <= 100; percent++ {
		if was, is := waits.percentile(percent), saved.percentile(percent); is < was || is > was+was*3/100 {
			t.Errorf("percentile %d was %v, and is %v", percent, was, is)
		}
	}
}
