package state

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

func TestNewestFirstAgreesWithAPlainSort(t *testing.T) {
	for _, spread := range []uint64{1, 2, 256, 257, 1 << 20, 1 << 63} {
		heights := make([]ledger.Height, 2000)
		want := make([]int32, len(heights))
		for i := range heights {
			heights[i] = ledger.Height(1000 + rand.Uint64N(spread))
			want[i] = int32(i)
		}
		slices.SortFunc(want, func(a, b int32) int { return cmp.Or(cmp.Compare(heights[b], heights[a]), cmp.Compare(b, a)) })
		if !slices.Equal(newestFirst(heights), want) {
			t.Errorf("heights that spread over %d are out of order", spread)
		}
	}
}

// Every node does that work in its consensus loop, and one writer can ask for it several times a second.
func TestKnownBugNewWriterIDsMakeEveryNodeRewriteTheTable(t *testing.T) {
	var s Sessions
	add := func(writer int) {
		h := s.hospitalOrNew("mercy")
		spot := h.locate("kiosk", pack.HashWriter("@"+strconv.Itoa(writer)))
		old, _ := h.session(&spot)
		s.put(h, &spot, old, Session{Next: 2, Last: ledger.Height(1 + writer/ledger.MaxPackEntries)})
	}
	for writer := range MaxSessions {
		add(writer)
	}
	before := IDsOf(s.chunks())
	add(MaxSessions)
	rewritten := 0
	for _, chunk := range s.chunks() {
		if !slices.Contains(before, chunk.id()) {
			rewritten += len(chunk.Data) / rowBytes
		}
	}
	var broken error
	if rewritten > maxRecentRows {
		broken = fmt.Errorf("one entry had %d rows sorted and hashed again", rewritten)
	}
	knownbug.Expect(t, broken, "hashed again")
}

// Each round adds as many new writers as expire at once.
func BenchmarkAFloodOfNewWriters(b *testing.B) {
	var s Sessions
	writers := 0
	for b.Loop() {
		for range MaxSessions / 8 {
			writers++
			h := s.hospitalOrNew("mercy")
			spot := h.locate("kiosk", pack.HashWriter("@"+strconv.Itoa(writers)))
			old, _ := h.session(&spot)
			s.put(h, &spot, old, Session{Next: 2, Last: ledger.Height(1 + writers/ledger.MaxPackEntries)})
		}
	}
}
