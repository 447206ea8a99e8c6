package disclosure

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
)

func TestKnownBugWhatACutOffNodeGivesAsItIsRevokedIsNeverListed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.revoke("n6")
		w.must(w.give("n6", "dr-a"))
		w.node("n6").stop()
		var broken error
		if !slices.ContainsFunc(w.report("n1"), func(line *api.Disclosure) bool { return line.User == "dr-a" }) {
			w.want("n1", "n6 "+cut)
			broken = errors.New("only a missing line is left")
		}
		knownbug.Expect(w.T, broken, "only a missing line")
	})
}

// The world's keepers have the settings of a log that discards.
func TestKnownBugALogThatDiscardsDropsRoutineRecordsForRoom(t *testing.T) {
	inWorld(t, func(w *world) {
		w.must(w.give("n6", "dr-a"))
		for range 8 {
			for i := range 2000 {
				w.node("n6").Note(lookup("bob", fmt.Sprintf("%0100d", i)))
			}
			w.rest()
		}
		var broken error
		if !slices.ContainsFunc(w.report("n1"), func(line *api.Disclosure) bool { return line.User == "dr-a" }) {
			w.want("n1", "n6 "+dropped)
			broken = errors.New("only a missing line is left")
		}
		knownbug.Expect(w.T, broken, "only a missing line")
	})
}
