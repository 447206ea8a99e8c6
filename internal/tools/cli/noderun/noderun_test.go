package noderun

import (
	"math"
	"runtime"
	"testing"
)

func TestANodeFitsItsContainersMemory(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct{ set, limit, want int64 }{
		{0, math.MaxInt64, 4 * gib},
		{16 * gib, math.MaxInt64, 16 * gib},
		{0, 8 * gib, 4 * gib},
		{0, 4 * gib, 3.5 * gib},
		{16 * gib, 8 * gib, 7 * gib},
	} {
		if got := memoryWithin(c.set, c.limit); got != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}

func TestANodeKeepsToItsContainersProcessors(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // as Go sets it under a limit
	setProcessors()
	if got := runtime.GOMAXPROCS(runtime.NumCPU()); got != 1 && runtime.NumCPU() > 1 {
		t.Errorf("under a limit it runs %d goroutines at once", got)
	}
	setProcessors()
	if got := runtime.GOMAXPROCS(0); got != processors {
		t.Errorf("with no limit it runs %d goroutines at once", got)
	}
}
