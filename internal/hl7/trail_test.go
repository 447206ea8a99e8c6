package hl7

import (
	"math"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// Whatever lies between a recovery's base and the landmark below it is needlessly delivered again.
func TestATrailHasALandmarkNearAnyBase(t *testing.T) {
	const top = 5000
	for _, step := range []ledger.Position{1, 7} {
		path := filepath.Join(t.TempDir(), "cursor")
		trail, err := openTrail(path)
		check(t, err)
		for next := step; next <= top; next += step {
			trail.add(client.Landmark{Next: next, Block: ledger.Hash{1}})
		}
		check(t, trail.close())
		landmarks := new(cursor).landmarks(path)
		for base := range ledger.Position(top) {
			below := ledger.Position(0)
			for _, l := range landmarks {
				if l.Next <= base {
					below = max(below, l.Next)
				}
			}
			if base-below >= step+(top-base)/2 {
				t.Fatalf("in steps of %d, if the last %d entries are lost, %d more are delivered again", step, top-base, base-below)
			}
		}
	}
}

func TestTheLongestCursorIsNoLongerThanAnother(t *testing.T) {
	const most = math.MaxUint64
	c := cursor{Log: ledger.Hash{}.String(), Era: most, Next: most, From: most, Filter: strings.Repeat("f", 16), Began: most, Last: client.Landmark{Next: most}}
	if n := len(c.encode()); n != cursorBytes {
		t.Errorf("it has %d bytes", n)
	}
}
