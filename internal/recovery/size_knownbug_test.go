package recovery

import (
	"fmt"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
)

func TestKnownBugARestoreFromABackupArchiveHoldsTheWholeLogInMemory(t *testing.T) {
	l, _ := sample()
	_, address := newArchive(t, l, l.Span(1, 5), l.Span(6, 10))
	d := draftFrom(t, l, address)
	held := 0
	for _, span := range slices.Concat(d.Earlier, d.Spans) {
		held += len(span.Blocks)
	}
	var broken error
	if held >= len(l.Blocks) {
		broken = fmt.Errorf("the plan holds all %d blocks", held)
	}
	knownbug.Expect(t, broken, "holds all 10 blocks")
}

func TestKnownBugEveryCharterStaysInMemory(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	for i := range 50 {
		l.Open(l.ByYield(l.Seat((i+1)%3), l.Group(0, 1, 2)))
	}
	l.Anchor()
	_, address := newArchive(t, l, l.Span(1, l.Head().Height))
	lineage, held := openArchived(t, l, address).lineage, 0
	for _, c := range l.Charters[:50] {
		if lineage.Has(c.Link()) {
			held++
		}
	}
	var broken error
	if held > 0 {
		broken = fmt.Errorf("it holds %d charters from before the anchor", held)
	}
	knownbug.Expect(t, broken, "holds 50 charters")
}
