package history

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// Node 1 gives the gap's headers without certificates, as one does that cannot read those. No other node runs.
func TestABareCopyOfAGapsEvidenceReleasesNoLeaver(t *testing.T) {
	for name, leaver := range map[string]int{"that gave it": 1, "that is silent": 2} {
		t.Run(name, func(t *testing.T) {
			simulate(t, longLog, func(c *historyCluster) {
				config := c.gapped("?lost=121-690")
				c.keepFrom.Store(691)
				c.log.State.Membership.Members[leaver].Standing = state.Leaving
				giver := c.start(1, Config{}).follow(1, longLog).strip(longLog)
				n := c.start(0, config).follow(691, longLog)
				if time.Sleep(timeout); n.covers(longLog) {
					c.Fatalf("it would release the leaver, and has only the evidence of %v", n.store.Inventory().Proven)
				}
				giver.tamperWith(func(frame []byte) []byte { return frame })
				c.await("it has the evidence", func() bool { return n.covers(longLog) && n.store.Inventory().Proven.Has(1) })
			})
		})
	}
}

// The newcomer would count as whole from the moment when its charters come.
func TestEvidenceThatCannotYetBeVerifiedIsNoLeaversNo(t *testing.T) {
	simulate(t, 126, func(c *historyCluster) {
		config := c.archived("file://"+c.TempDir()+"?lost=1-50", 0) // so it has no charter
		c.keepFrom.Store(51)
		c.log.State.Membership.Members[1].Standing = state.Leaving
		c.start(1, Config{}).follow(1, 126).tamperWith(func(frame []byte) []byte {
			var e blockstore.Evidence
			if ledger.Unmarshal(frame[envelopeBytes:], &e) == nil && len(e.Charters) > 0 {
				return nil
			}
			return frame
		})
		config.Lineage = ledger.NewLineage(c.log.Genesis)
		n := c.start(0, config).follow(51, 126)
		if time.Sleep(timeout); n.givenUp(blockstore.Range{Low: 1, High: 50}) {
			c.Error("it has given up evidence that the leaver has offered")
		}
	})
}
