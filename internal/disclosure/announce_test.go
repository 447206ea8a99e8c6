package disclosure

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
)

// losesARunUnseen has n6 start again while no keeper is in reach, answer a lookup, and die.
func (w *world) losesARunUnseen(keepersReturnFirst bool) bool {
	cutKeepers := func(cut bool) {
		for _, name := range []string{"n1", "n2", "n3"} {
			w.node(name).cutOff.Store(cut)
		}
	}
	w.node("n6").stop()
	cutKeepers(true)
	w.start("n6", w.node("n6").disk)
	time.Sleep(40 * time.Second)
	synctest.Wait()
	cutKeepers(!keepersReturnFirst)
	w.must(w.give("n6", "dr-a"))
	w.revoke("n6")
	cutKeepers(false)
	return !slices.ContainsFunc(w.report("n1"), func(line *api.Disclosure) bool { return line.Kind == "missing" && line.Node == "n6" })
}

func TestAKeeperHearsOfARunBeforeItsFirstAnswer(t *testing.T) {
	inWorld(t, func(w *world) {
		if w.losesARunUnseen(true) {
			w.Error("the report passes for whole")
		}
	})
}

func TestKnownBugARunThatNoKeeperHearsOfLeavesNoMissingLine(t *testing.T) {
	inWorld(t, func(w *world) {
		var broken error
		if w.losesARunUnseen(false) {
			broken = errors.New("the report passes for whole")
		}
		knownbug.Expect(w.T, broken, "passes for whole")
	})
}
