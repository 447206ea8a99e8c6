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
