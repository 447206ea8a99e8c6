package bench

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"
)

// Every period holds one burst, at a random moment. The rest of the period is
// quieter by as much, so that each period offers the mean rate.
const (
	burstPeriod = time.Second
	burstShare  = 0.05 // of the period
	burstRate   = 2.0  // times the mean
	calmRate    = (1 - burstShare*burstRate) / (1 - burstShare)
)

// schedule yields, in order, the times at which rate×duration appends are due.
// It depends on nothing that the cluster does: that is what makes the load open loop.
func schedule(random *rand.Rand, rate float64, duration time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		total := math.Round(rate * duration.Seconds())
		periods := max(1, math.Round(float64(duration)/float64(burstPeriod)))
		current := -1.0
		burstAt := 0.0
		bursts := rand.New(rand.NewPCG(random.Uint64(), 0))
		for i := 0.0; i < total; i++ {
			period, share := math.Modf((i + random.Float64()) / total * periods)
			if period != current {
				current = period
				burstAt = bursts.Float64() * (1 - burstShare)
			}
			due := time.Duration((period + warp(share, burstAt)) / periods * float64(duration))
			if !yield(min(due, duration-1)) {
				return
			}
		}
	}
}

// warp returns how much of a period has passed when the given share of its appends is due.
func warp(share, burstAt float64) float64 {
	before, during := burstAt*calmRate, burstShare*burstRate
	switch {
	case share < before:
		return share / calmRate
	case share < before+during:
		return burstAt + (share-before)/burstRate
	default:
		return burstAt + burstShare + (share-before-during)/calmRate
	}
}

// ramp is schedule for a rate that climbs to its full height in equal steps of a second.
func ramp(random *rand.Rand, rate float64, climb, duration time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		var from time.Duration
		for length := time.Second; from < duration; from += length {
			if from >= climb {
				length = duration - from
			}
			part := rand.New(rand.NewPCG(random.Uint64(), 0)) // so that shares of different rates keep the same bursts
			for due := range schedule(part, rate*min(1, float64(from+time.Second)/float64(climb)), min(length, duration-from)) {
				if !yield(from + due) {
					return
				}
			}
		}
	}
}

// A Surge multiplies the rate for a part of a run.
type Surge struct {
	At, For time.Duration
	Times   float64
}

func (s Surge) schedule(random *rand.Rand, rate float64, duration time.Duration) iter.Seq[time.Duration] {
	edges := []time.Duration{0, min(s.At, duration), min(s.At+s.For, duration), duration}
	return func(yield func(time.Duration) bool) {
		for i, times := range []float64{1, s.Times, 1} {
			for due := range schedule(random, times*rate, edges[i+1]-edges[i]) {
				if !yield(edges[i] + due) {
					return
				}
			}
		}
	}
}
