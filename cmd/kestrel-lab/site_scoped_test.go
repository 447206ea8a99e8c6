package main

import (
	"testing"

	"example.com/kestrel/internal/lab/slowtest"
)

// Few patients are shared, so the 600 appends of swapWith may have none.
func TestSwapWithScopedHospitals(t *testing.T) {
	slowtest.Mark(t)
	swapAt(t, 1500, "--scoped 2", "released_ms", "others_delivered", "delivery_p99_ms")
}
