package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/knownbug"
)

// A corrupt leader had a block certified, archived it by itself, and yielded from the block before.
func TestAnArchivedCharterShowsThatTheLastBlockWasDropped(t *testing.T) {
	for _, isDropped := range []bool{true, false} {
		l, _ := sample()
		archived := l.Fork()
		last := archived.Append("certified").Height
		if !isDropped {
			l = archived
		}
		a, address := newArchive(t, l, archived.Span(1, last))
		l.Open(l.ByYield(l.Seat(1), l.Group(0, 1, 2)))
		_, err := a.KeepCharter(t.Context(), marker, l.Lineage, l.Charter())
		check(t, err)
		if proof := signed(t, l, draftFrom(t, l, address)).Recovery.Signed.Proof; len(proof) > 0 != isDropped {
			t.Errorf("dropped: %v; the recovery's word of a fork is %q", isDropped, proof)
		}
	}
}

func TestARivalSegmentThatHasNoEvidenceShowsAFork(t *testing.T) {
	for _, lost := range [][]string{{"evidence"}, {"evidence", "outlines"}} {
		l, dropped, _, _ := haunted(4)
		a, address := newArchive(t, l, dropped.Span(4, 4))
		for _, kind := range lost {
			folders, err := filepath.Glob(filepath.Join(strings.TrimPrefix(address, "file://"), "*", kind))
			check(t, err)
			check(t, os.RemoveAll(folders[0]))
		}
		_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(1, 10)})
		if check(t, err); !draftFrom(t, l, address).Forked {
			t.Errorf("without its %v, the rival is missed", lost)
		}
	}
}

// Nothing of the log's own block 8, or of any later round, is left. So the archive is just that of a log which acknowledged the dropped block, and then stopped.
func TestLimitARestoreKeepsADroppedBlockThatNothingContradicts(t *testing.T) {
	l, dropped, _, _ := haunted(8)
	_, address := newArchive(t, dropped, dropped.Span(1, 7), dropped.Span(8, 8))
	var broken error
	if base := draftFrom(t, l, address).Base(); *base != l.Block(base.Height).Header {
		broken = fmt.Errorf("the base, block %d, was never in the log", base.Height)
	}
	knownbug.ExpectLimit(t, broken, "block 8, was never")
}
