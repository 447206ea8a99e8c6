package bench

import (
	"os"
	"runtime"

	"example.com/kestrel/internal/tools/heap"
)

const (
	// maxBallastBytes spaces the generator's collections about half a second apart at the peak rate.
	maxBallastBytes = 100 << 20
	// A load of a thousand appends a second is worth huge pages. They cover the ballast, the checker and their garbage.
	leastHugeBytes = 1 << 20
	hugeBytes      = 4 * maxBallastBytes
)

// steadyHeap keeps the generator's own pauses out of the waits that it reports, for
// as long as the result is kept. With its small heap it would collect garbage a dozen
// times a second, and spend its first second taking pages from the system.
func steadyHeap(rate float64) (ballast []byte) {
	bytes := maxBallastBytes
	if rate > 0 {
		bytes = int(min(rate*meanPayloadBytes, maxBallastBytes))
	}
	if bytes >= leastHugeBytes {
		heap.PreferHugePages(hugeBytes)
	}
	ballast = make([]byte, bytes) // never touched, so it takes no memory
	touched := make([]byte, 3*bytes/2)
	for i := 0; i < len(touched); i += os.Getpagesize() {
		touched[i] = 1
	}
	runtime.GC()
	return ballast
}
