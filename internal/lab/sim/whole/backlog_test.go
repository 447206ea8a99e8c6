package whole

import (
	"testing"
	"time"
)

// Packs that wait behind a backlog must not be passed by, and so signed and sent again.
// The count runs to the backlog's end, since over a few seconds the packs on their way would move it by a fifth.
func TestABacklogOnThinLinksIsSentOnce(t *testing.T) {
	if !*missed {
		t.Skip("its figure varies from 1.0 to 1.3 against a bound of 1.4, and it needs -missed")
	}
	playToMiss(t, story{layout: layout{shares: fourHospitals}, trouble: func(c *cluster) {
		c.outage(c.manyWriters())
		before, offered, began := c.tally(), c.counts().offered, time.Now()
		c.await(progress, "the backlog to drain", func() bool { return c.counts().committed >= offered })
		t.Logf("the backlog drained in %v", time.Since(began))
		taken := c.tally().since(before).perByte(c.toAcceptors)
		c.atMost(copies, "the rise in the bytes that acceptors take in while a backlog drains", taken/c.calm.perByte(c.toAcceptors), rise)
	}})
}
