package main

import (
	"testing"

	"example.com/kestrel/internal/lab/slowtest"
)

func TestSwapWithScopedHospitals(t *testing.T) {
	slowtest.Mark(t)
	swapWith(t, "--scoped 2", "released_ms", "others_delivered", "delivery_p99_ms")
}
