package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/kestrel/internal/pack"
)

func BenchmarkSortingRecentRows(b *testing.B) {
	var recent []row
	for i := range maxRecentRows {
		recent = append(recent, row{rowID: rowID{WriterID: pack.HashWriter(fmt.Sprint(i))}})
	}
	for b.Loop() {
		t := rows{recent: slices.Clone(recent)}
		t.takeRecent()
	}
}

func TestRowsWhoseHashesBeginAlikeAreSorted(t *testing.T) {
	var recent rows
	for i := range 1000 {
		id := rowID{WriterID: pack.WriterID{Date: rand.Uint64N(3)}, cohort: uint64(1000 - i)}
		id.Hash[0], id.Hash[7], id.Hash[15] = byte(rand.IntN(3)), byte(rand.IntN(3)), byte(rand.IntN(3))
		recent.add(row{rowID: id})
	}
	sorted := slices.Collect(slices.Chunk(recent.takeRecent(), rowBytes))
	if len(sorted) != 1000 || !slices.IsSortedFunc(sorted, bytes.Compare) {
		t.Errorf("the %d rows are not in the order of their bytes", len(sorted))
	}
}
