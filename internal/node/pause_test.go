package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

// A node that was paused reads at once all that a spare sent meanwhile, at an honest pace.
func TestKnownBugANodeThatWasPausedAdvisesShuttingOutASpare(t *testing.T) {
	const frames, every = 1200, 50 * time.Millisecond
	log := ledgertest.New(1, 3, 0)
	n, spare := newBareNode(t, log), ledger.Key{1}
	status := *n.Status()
	status.Leader = log.Seat(0)
	n.status.Store(&status)
	synctest.Test(t, func(t *testing.T) {
		n.unseated = newUnseatedBudgets(budget.Rates{}) // on this clock
		n.done = nil
		for range frames {
			time.Sleep(every)
			n.holdBack(spare, peer.Gossip)
		}
		if named := n.noisy.Problems(); len(named) > 0 {
			t.Fatalf("with no pause: %s", named)
		}
		time.Sleep(frames * every)
		for range frames {
			n.holdBack(spare, peer.Gossip)
		}
		var broken error
		if named := n.noisy.Problems(); len(named) > 0 {
			broken = errors.New(named[0])
		}
		knownbug.Expect(t, broken, "kestrel shut-out")
	})
}
