package scope

import (
	"fmt"
	"slices"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// The floor never falls, so no hole is left for the sweep, though the log still has the entries.
func TestKnownBugChartsThatMadeRoomNeverComeBack(t *testing.T) {
	t.Parallel()
	l := wards()
	k := l.keeper(t, pebblevfs.NewMem())
	k.awaitWhole()
	k.wantGiven(2, 3, 5)
	k.excess.Store(1 << 30)
	k.await("the entries are gone", func() bool { return len(k.given()) == 0 })
	k.excess.Store(0)
	after := l.write("north", 1, "ann")
	k.await("it keeps new entries", func() bool { return len(k.given()) > 0 })
	k.mu.RLock()
	c := k.store.Coverage()
	k.mu.RUnlock()
	var err error
	if given := k.given(); c.Floor > 4 && slices.Equal(given, []ledger.Position{after}) { // block 4 has position 5
		err = fmt.Errorf("it keeps only %v, and seeks nothing below block %d", given, c.Floor)
	}
	knownbug.Expect(t, err, "seeks nothing below")
}
