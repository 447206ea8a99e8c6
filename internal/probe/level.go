//go:build bed

package probe

import (
	"os"
	"time"
)

var drawing = os.Getenv("KESTREL_DRAW") != ""

// Level draws one of a trial's levels. Every machine draws the same, afresh each second.
func Level(name string, levels int) int {
	if !drawing {
		return 0
	}
	x := uint64(time.Now().Unix())
	for _, c := range []byte(name) {
		x = (x ^ uint64(c)) * 0x9e3779b97f4a7c15
		x ^= x >> 29
	}
	return int((x * 0xbf58476d1ce4e5b9 >> 33) % uint64(levels))
}
