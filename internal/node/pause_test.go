package node

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

// A node that was paused reads at once all that a spare sent meanwhile, at an honest pace.
func TestANodeThatWasPausedNamesAFlooderAndNoHonestSpare(t *testing.T) {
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
		n.unseated.fetchBytes.Charge(spare, budget.DefaultRates.NodeFetchBytes) // it had repeated a fetch that got no answer
		if !n.overdrawn(spare) {
			t.Error("its fetches are not held to their rate")
		}
		if named := n.noisy.Problems(); len(named) > 0 {
			t.Fatalf("after a pause: %s", named)
		}

		for silence, namedWithin := range map[time.Duration]time.Duration{0: time.Second, time.Minute: 7 * time.Second, 24 * time.Hour: 31 * time.Second} {
			flooder := ledger.Key{2}
			n.unseated = newUnseatedBudgets(budget.Rates{})
			n.noisy.Forget(flooder)
			n.holdBack(flooder, peer.Gossip)
			time.Sleep(silence)
			began := time.Now()
			for read := 0; len(n.noisy.Problems()) == 0; read++ {
				n.holdBack(flooder, peer.Gossip)
				if took := time.Since(began); took > namedWithin || read > int((took.Seconds()+1)*float64(budget.DefaultRates.NodeMessages)) {
					t.Fatalf("after a silence of %v, a flooder has had %d frames read in %v, and is not named", silence, read, took)
				}
			}
		}
	})
}
