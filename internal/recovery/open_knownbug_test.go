package recovery

import (
	"fmt"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

func TestKnownBugDeclaringOneBlockLostWritesOffAllBeforeIt(t *testing.T) {
	l, snapshot := sample()
	survivors, err := Open(t.Context(), l.Genesis, []string{survivor{10, []ledger.Height{8}}.write(t, l, snapshot)}, "")
	check(t, err)
	defer survivors.Close()
	draft, err := survivors.Draft(t.Context(), true)
	check(t, err)
	var broken error
	for _, change := range signed(t, l, draft).Recovery.Changes {
		if change.Kind == state.Trim {
			broken = fmt.Errorf("the log keeps nothing below block %d", change.KeepFrom)
		}
	}
	knownbug.Expect(t, broken, "below block 9")
}

// A corrupt leader had a block certified, archived it by itself, and dropped it. The log's own block there was never archived.
func TestKnownBugARestoreFromTheArchiveCanGoOnFromADroppedBlock(t *testing.T) {
	l, dropped, _, _ := haunted(8)
	_, address := newArchive(t, l, l.Span(1, 7), dropped.Span(8, 8))
	var broken error
	if base := draftFrom(t, l, address).Base(); *base != l.Block(base.Height).Header {
		broken = fmt.Errorf("the base, block %d, was never in the log", base.Height)
	}
	knownbug.Expect(t, broken, "block 8, was never")
}
