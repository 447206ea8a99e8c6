package bench

import (
	"math"
	"math/bits"
	"time"
)

// precisionBits keeps every percentile within 1% of the truth.
const precisionBits = 7

// A histogram counts waits in buckets that widen as the waits grow. It rounds
// up, so that no figure is better than what happened. Its zero value is empty.
type histogram struct {
	buckets []uint64
	count   uint64
	longest time.Duration
}

func bucketOf(wait time.Duration) int {
	micros := uint64((max(wait, 0) + time.Microsecond - 1) / time.Microsecond)
	shift := max(0, bits.Len64(micros)-precisionBits-1)
	return shift<<precisionBits + int(micros>>shift)
}

// ceilingOf returns the longest wait that falls in a bucket.
func ceilingOf(bucket int) time.Duration {
	shift := max(0, bucket>>precisionBits-1)
	return time.Duration((bucket-shift<<precisionBits+1)<<shift-1) * time.Microsecond
}

func (h *histogram) add(wait time.Duration, times uint64) {
	*grown(&h.buckets, bucketOf(wait)) += times
	h.count += times
	h.longest = max(h.longest, wait)
}

func (h *histogram) merge(other *histogram) {
	for bucket, times := range other.buckets {
		*grown(&h.buckets, bucket) += times
	}
	h.count += other.count
	h.longest = max(h.longest, other.longest)
}

// percentile returns the least wait that the given percentage of waits do not exceed.
func (h *histogram) percentile(percent uint64) time.Duration {
	rank, seen := (h.count*percent+99)/100, uint64(0)
	for bucket, times := range h.buckets {
		seen += times
		if seen >= rank {
			return min(ceilingOf(bucket), h.longest)
		}
	}
	return 0
}

// grown returns element i of a slice, which it lengthens if need be.
func grown[T any](slice *[]T, i int) *T {
	if i >= len(*slice) {
		*slice = append(*slice, make([]T, i+1-len(*slice))...)
	}
	return &(*slice)[i]
}

// Milliseconds returns d in the unit of the figures, to the microsecond.
func Milliseconds(d time.Duration) float64 { return math.Ceil(float64(d)/1e3) / 1e3 }
