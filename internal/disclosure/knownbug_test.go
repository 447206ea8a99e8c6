package disclosure

import (
	"errors"
	"slices"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
)

// The cut link stands for the keepers' refusal of a revoked key.
func TestKnownBugWhatANodeGivesAsItIsRevokedIsNeverListed(t *testing.T) {
	inWorld(t, func(w *world) {
		n, member := w.node("n6"), w.log.State.Membership.Named("n6")
		w.node("n1").FlushAt(w.Context(), MemberOf(member), flushTimeout)
		n.cutOff.Store(true)
		member.Standing = state.Released
		n.Note(lookup("ann", "dr-a"))
		n.stop()
		var broken error
		if !slices.ContainsFunc(w.report("n1"), func(line *api.Disclosure) bool { return line.User == "dr-a" }) {
			w.want("n1", "n6 "+cut)
			broken = errors.New("only a missing line is left")
		}
		knownbug.Expect(w.T, broken, "only a missing line")
	})
}
