package rehearsal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/bench"
)

// requestAfter is when in its slot a replacement is asked for. The appends that it delays may have been due a little earlier.
const requestAfter = time.Second

// A Slot is some whole seconds of the load, with a real replacement or a sham.
// The slots follow each other from the warm-up to the end, so no stall falls between two.
type Slot struct {
	FromS int  `json:"from_s"`
	ToS   int  `json:"to_s"`
	Real  bool `json:"real"`
}

// drawSlots makes one of each two slots real, by the toss of a coin. Both kinds then meet a host's slow changes alike.
// An odd slot at the end is real.
func (p *Plan) drawSlots() error {
	if p.ReplaceEvery%time.Second != 0 || p.WarmUp%time.Second != 0 || p.WarmUp < 0 || p.ReplaceEvery != 0 && p.ReplaceEvery <= requestAfter {
		return fmt.Errorf("%w: the warm-up and the time between replacements must be whole seconds, and the latter over %v", setup.ErrInput, requestAfter)
	}
	if p.Seed == 0 {
		p.Seed = uint64(rand.Uint32()) + 1
	}
	length, from, end := int(p.ReplaceEvery/time.Second), int(p.WarmUp/time.Second), int(p.Duration/time.Second)
	if from == 0 {
		from = length / 2
	}
	p.Slots = nil
	for ; length > 0 && time.Duration(from)*time.Second+requestAfter < p.Duration; from += length {
		p.Slots = append(p.Slots, Slot{from, min(from+length, end), true})
	}
	coin := rand.New(rand.NewPCG(p.Seed, 0))
	for pair := range slices.Chunk(p.Slots, 2) {
		if len(pair) == 2 && !p.NoShams {
			pair[coin.IntN(2)].Real = false
		}
	}
	return nil
}

// An Outcome is what writers felt in one slot.
type Outcome struct {
	Slot
	WorstWindowRatio float64      `json:"worst_window_ratio"`
	WorstSecondP99MS float64      `json:"worst_second_p99_ms"`
	WorstSecond      int          `json:"worst_second"`
	LongestGapMS     float64      `json:"longest_gap_ms"` // of any one hospital
	LongestGapAt     string       `json:"longest_gap_at,omitempty"`
	Checks           *bench.Waits `json:"checks,omitempty"` // the pharmacies'
	Noise
	Replacement *Replacement `json:"replacement,omitempty"` // nil in a sham, and if the desk left no results
}

func outcomeOf(slot Slot, sum *bench.Sum) Outcome {
	o := Outcome{Slot: slot}
	if windows := during(slot, sum.Windows); len(windows) > 0 {
		o.WorstWindowRatio = slices.Min(windows)
	}
	for _, s := range during(slot, sum.Series) {
		if s.P99MS > o.WorstSecondP99MS {
			o.WorstSecondP99MS, o.WorstSecond = s.P99MS, s.Second
		}
	}
	if sum.Checks != nil {
		o.Checks = new(sum.Checks.During(slot.FromS, slot.ToS))
	}
	for _, h := range sum.Hospitals {
		for _, gap := range during(slot, h.GapSeriesMS) {
			if gap > o.LongestGapMS {
				o.LongestGapMS, o.LongestGapAt = gap, h.Name
			}
		}
	}
	return o
}

// during returns a slot's part of a series that has one element for each second.
func during[T any](slot Slot, series []T) []T {
	return series[min(slot.FromS, len(series)):min(slot.ToS, len(series))]
}

const outcomesHeading = "    from  slot   window  worst second  longest gap  checks' p99  released  stolen"

func (o Outcome) String() string {
	kind, released, noise := "sham", "", "clean"
	switch {
	case o.failed():
		kind, released = "real", "FAILED"
	case o.Real:
		kind, released = "real", fmt.Sprintf("%.1f s", o.Replacement.ReleasedMS/1000)
	}
	switch {
	case len(o.Unrecorded) > 0:
		noise = fmt.Sprintf("noisy: no record from %v", o.Unrecorded)
	case o.Noisy:
		noise = "noisy at " + o.StolenFrom
	}
	checks := ""
	if o.Checks != nil {
		checks = fmt.Sprintf("%.0f ms", o.Checks.P99MS)
	}
	return fmt.Sprintf("  %4d s  %s %8.3f %10.0f ms %9.0f ms %12s %9s %6.0f%%  %s",
		o.FromS, kind, o.WorstWindowRatio, o.WorstSecondP99MS, o.LongestGapMS, checks, released, 100*o.StolenShare, noise)
}

// failed reports a replacement that did not finish, or of which nothing is known.
func (o Outcome) failed() bool {
	return o.Real && (o.Replacement == nil || o.Replacement.Failure != "")
}
