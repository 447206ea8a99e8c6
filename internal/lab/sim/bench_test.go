package sim

import (
	"testing"
	"time"
)

// This is the processor time that seven cores spend on one block, with the simulator's checks.
func BenchmarkBlock(b *testing.B) {
	w := New(Options{Acceptors: 7})
	if !w.Await(time.Minute, w.Healthy) {
		b.Fatal("the cluster did not start")
	}
	for b.Loop() {
		if !w.Append(time.Minute) {
			b.Fatal("an append got no answer")
		}
	}
}
