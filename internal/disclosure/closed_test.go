package disclosure

import (
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
)

// give is what a node does before it answers a lookup.
func (w *world) give(node, user string) error {
	if err := w.node(node).Announce(w.Context()); err != nil {
		return err
	}
	w.node(node).Note(lookup("ann", user))
	return w.node(node).Sync(w.Context())
}

func (w *world) warnOfRevocation(node string) {
	_, err := w.node(node).Close(w.Context(), w.node("n4").config.Credentials.Key, new(api.FlushRecordsRequest))
	w.must(err)
}

// revoke cuts a node's link, which stands for the keepers' refusal of its key.
func (w *world) revoke(node string) {
	w.node(node).cutOff.Store(true)
	w.log.State.Membership.Named(node).Standing = state.Released
}

func TestAllThatANodeGivesAsItIsRevokedIsListed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.must(w.give("n6", "dr-a"))
		w.warnOfRevocation("n6")
		w.must(w.give("n6", "dr-b"))
		w.revoke("n6")
		for range 3 {
			if w.give("n6", "dr-c") == nil {
				w.Fatal("a revoked node gave what it cannot put on record")
			}
			time.Sleep(closedFor)
		}
		w.want("n1", "n6 ehr dr-a", "n6 ehr dr-b")
	})
}

func TestANodeWhoseRevocationFailsNeedsNoKeeperLater(t *testing.T) {
	inWorld(t, func(w *world) {
		w.warnOfRevocation("n5")
		w.rest()
		w.revoke("n5")
		w.must(w.give("n5", "dr-a"))
		w.want("n1", "n5 "+cut)
	})
}
