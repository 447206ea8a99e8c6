package rehearsal

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/bench"
)

func drawn(t *testing.T, p Plan) []Slot {
	t.Helper()
	if err := p.drawSlots(); err != nil {
		t.Fatal(err)
	}
	return p.Slots
}

func TestSlotsCoverTheRunAndHalfAreShams(t *testing.T) {
	p := Plan{Duration: 1230 * time.Second, ReplaceEvery: 20 * time.Second, WarmUp: 30 * time.Second, Seed: 1}
	slots, next := drawn(t, p), 30
	for pair := range slices.Chunk(slots, 2) {
		if pair[0].FromS != next || pair[0].ToS != next+20 || pair[1].FromS != next+20 || pair[0].Real == pair[1].Real {
			t.Errorf("the slots from %d s are %v", next, pair)
		}
		next = pair[1].ToS
	}
	if next != 1230 || !slices.Equal(slots, drawn(t, p)) {
		t.Errorf("the slots end at %d s, or the same seed drew others", next)
	}
	if p.Seed++; slices.Equal(slots, drawn(t, p)) {
		t.Error("another seed drew the same slots")
	}
	if p.NoShams = true; slices.ContainsFunc(drawn(t, p), func(s Slot) bool { return !s.Real }) {
		t.Error("a plan with no shams has one")
	}
	if p.ReplaceEvery = 0; len(drawn(t, p)) > 0 {
		t.Error("a plan with no replacements has slots")
	}
	if p.ReplaceEvery = 2500 * time.Millisecond; !errors.Is(p.drawSlots(), setup.ErrInput) {
		t.Error("slots of 2.5 s were drawn")
	}
}

func TestTheRuleForANoisySlot(t *testing.T) {
	p := Plan{Seats: []string{"seat@east"}}
	for i := range bench.Hospitals {
		p.Hospitals = append(p.Hospitals, bench.HospitalName(i))
	}
	for name, c := range map[string]struct {
		host  string
		theft Theft
		noisy bool
	}{
		"a quarter of a seat":    {"seat", Theft{Cores: 8, StolenMS: []int{0, 2000, 2000, 0}}, false},
		"more, for one second":   {"seat", Theft{Cores: 8, StolenMS: []int{0, 0, 2010, 0}}, true},
		"outside the slot":       {"seat", Theft{Cores: 8, StolenMS: []int{8000, 0, 0, 8000}}, false},
		"a hospital with 1%":     {"hospital-21", Theft{Cores: 4, StolenMS: []int{0, 1010, 0, 0}}, true},
		"a smaller hospital":     {"hospital-22", Theft{Cores: 4, StolenMS: []int{0, 4000, 0, 0}}, false},
		"a seat that began late": {"seat", Theft{Cores: 8, FromS: 2, StolenMS: []int{0, 0}}, true},
		"a seat that ended":      {"seat", Theft{Cores: 8, StolenMS: []int{0, 0}}, true},
		"a seat with no /proc":   {"seat", Theft{StolenMS: []int{0, 0, 0, 0}}, true},
	} {
		c.theft.Host = c.host
		thefts := []*Theft{&c.theft}
		for _, host := range append([]string{"seat"}, p.Hospitals...) {
			if host != c.host {
				thefts = append(thefts, &Theft{Host: host, Cores: 4, StolenMS: make([]int, 4)})
			}
		}
		if noise := noiseIn(Slot{FromS: 1, ToS: 3}, p.watched(), thefts); noise.Noisy != c.noisy {
			t.Errorf("%s: %+v", name, noise)
		}
	}
}

func TestAStallInAnySecondOfASlotIsReported(t *testing.T) {
	const seconds = 12
	slots := drawn(t, Plan{Duration: seconds * time.Second, ReplaceEvery: 4 * time.Second})
	for stalled := slots[0].FromS; stalled < seconds; stalled++ {
		sum := &bench.Sum{Windows: slices.Repeat([]float64{1}, seconds), Hospitals: []bench.Hospital{{Name: "north", GapSeriesMS: make([]float64, seconds)}}}
		sum.Series = make([]bench.Second, seconds)
		sum.Series[stalled], sum.Windows[stalled], sum.Hospitals[0].GapSeriesMS[stalled] = bench.Second{Second: stalled, P99MS: 900}, 0.2, 800
		reported := 0
		for _, slot := range slots {
			if o := outcomeOf(slot, sum); o.WorstSecondP99MS == 900 && o.WorstSecond == stalled && o.WorstWindowRatio == 0.2 && o.LongestGapMS == 800 {
				reported++
			}
		}
		if reported != 1 {
			t.Errorf("a stall in second %d is in %d slots", stalled, reported)
		}
	}
}

func TestTheExcessIsTheReplacementsAndNotTheNeighbours(t *testing.T) {
	var outcomes []Outcome
	for i := range 30 {
		neighbours := float64(100 + i)
		outcomes = append(outcomes,
			Outcome{WorstSecondP99MS: neighbours, WorstWindowRatio: 0.97},
			Outcome{Slot: Slot{Real: true}, Replacement: new(Replacement), WorstSecondP99MS: neighbours + 40, WorstWindowRatio: 0.95})
	}
	outcomes[58].WorstSecondP99MS += 3000
	outcomes[1].Replacement.Failure = "it never finished"
	c := compare(outcomes)
	if e := c.WorstSecondMS; e.Median != 40 || e.Mean != -60 || e.Within[0] < 25 || e.Within[0] >= 40 || e.Within[1] <= 40 || e.Within[1] > 55 {
		t.Errorf("the excess in the worst second is %v", e)
	}
	if c.WindowPoints.Median != 2 || c.Real.Met != 29 || c.Sham.Met != 29 {
		t.Errorf("the comparison is: %v", c)
	}
	if alone := compare(outcomes[:1]); alone.WorstSecondMS != nil {
		t.Errorf("one sham gives: %v", alone)
	}
}
