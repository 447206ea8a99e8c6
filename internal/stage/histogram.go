package stage

import (
	"slices"
	"time"
)

// bounds are the upper ends of the buckets, in seconds.
var bounds = [...]float64{.001, .002, .003, .005, .0075, .01, .015, .02, .03, .05, .075, .1, .25, .5, 1, 2.5, 5, 10}

// A Histogram counts waits. It is not safe for concurrent use.
type Histogram struct {
	Count   uint64
	Seconds float64 // of all the waits together

	counts [len(bounds) + 1]uint64
}

// Add counts n waits of one length.
func (h *Histogram) Add(wait time.Duration, n uint64) {
	bucket, _ := slices.BinarySearch(bounds[:], wait.Seconds())
	h.counts[bucket] += n
	h.Seconds += wait.Seconds() * float64(n)
	h.Count += n
}

// Buckets returns how many waits took no more than each of some numbers of seconds.
func (h *Histogram) Buckets() map[float64]uint64 {
	buckets := map[float64]uint64{}
	total := uint64(0)
	for i, bound := range bounds {
		total += h.counts[i]
		buckets[bound] = total
	}
	return buckets
}
