package space

import (
	"time"

	"example.com/kestrel/internal/headroom"
)

const (
	// A forecast goes by the growth of between leastForecastOver and forecastOver.
	forecastOver      = time.Minute
	leastForecastOver = 2 * time.Second
	sampleEvery       = time.Second
)

// A forecast is the latest samples of what the node cannot drop, oldest first.
// It goes by the node's own bytes and not by the disk's, which other programs make jump.
type forecast []sample

type sample struct {
	at    time.Time
	bytes int64
}

// add takes a sample, and returns how long the bytes that are left last at the recent pace, or 0.
func (f *forecast) add(now time.Time, bytes, left int64) time.Duration {
	// What a trim has freed says nothing of how fast the log grows, so the pace counts from the last fall.
	for len(*f) > 0 && (now.Sub((*f)[0].at) > forecastOver || (*f)[0].bytes > bytes) {
		*f = (*f)[1:]
	}
	if n := len(*f); n == 0 || now.Sub((*f)[n-1].at) >= sampleEvery {
		*f = append(*f, sample{now, bytes})
	}
	first := (*f)[0]
	took, grown := now.Sub(first.at), bytes-first.bytes
	if took < leastForecastOver || grown <= 0 || left <= 0 {
		return 0
	}
	return max(time.Second, time.Duration(min(float64(left)/float64(grown)*float64(took), float64(headroom.LongestLeft))))
}
