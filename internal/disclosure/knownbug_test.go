package disclosure

import (
	"errors"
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
