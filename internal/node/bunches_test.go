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

// Across long round trips, a spare's heartbeats wait while their lane reconnects, and then come at once. Its gossip goes on meanwhile.
func TestASpareWhoseFramesComeInBunchesIsNotNamed(t *testing.T) {
	const gossipEvery = 250 * time.Millisecond
	log := ledgertest.New(1, 3, 0)
	n, spare := newBareNode(t, log), ledger.Key{1}
	status := *n.Status()
	status.Leader = log.Seat(0)
	n.status.Store(&status)
	n.done = nil
	for name, lane := range map[string]struct {
		perSecond int
		waits     []time.Duration // between deliveries
	}{
		"a stall":            {100, []time.Duration{time.Second, 4 * time.Second}},
		"a slow first dial":  {100, []time.Duration{7 * time.Second}},
		"a round trip apart": {200, []time.Duration{1750 * time.Millisecond}},
	} {
		synctest.Test(t, func(t *testing.T) {
			n.unseated = newUnseatedBudgets(budget.Rates{}) // on this clock
			n.noisy.Forget(spare)
			for i := range 40 {
				wait := lane.waits[i%len(lane.waits)]
				for waited := time.Duration(0); i > 0 && waited < wait; waited += gossipEvery {
					time.Sleep(gossipEvery)
					n.holdBack(spare, peer.Gossip)
				}
				for range int(wait.Seconds() * float64(lane.perSecond)) {
					n.holdBack(spare, peer.Control)
				}
				if named := n.noisy.Problems(); len(named) > 0 {
					t.Errorf("%s: %s", name, named)
					return
				}
			}

			// All that it has saved buys it only seconds, and no more frames.
			began := time.Now()
			for read := 0; len(n.noisy.Problems()) == 0; read++ {
				n.holdBack(spare, peer.Control)
				if took := time.Since(began); took > 7*time.Second || read > int((took.Seconds()+1)*float64(budget.DefaultRates.NodeMessages)) {
					t.Fatalf("%s: it then floods, has had %d frames read in %v, and is not named", name, read, took)
				}
			}
		})
	}
}
