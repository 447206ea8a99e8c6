package archiver

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
)

// No signature can make a pair with that of a node that has gone, so its segment would wait for a check for ever.
func TestASegmentIsUploadedAgainIfItsUploaderIsReleasedBeforeTheCheck(t *testing.T) {
	simulate(t, 3, 4, func(c *cluster) {
		c.grow(2)
		allowChecks := func(k *Keeper, room int) {
			k.mu.Lock()
			defer k.mu.Unlock()
			for i := range c.nodes {
				k.colleague(c.log.Seat(i).Node).checks = maxChecksOfUploader - room
			}
		}
		c.prepare = func(k *Keeper) { allowChecks(k, 0) }
		c.start()
		first := c.nodes[0]
		time.Sleep(time.Second)
		first.mu.Lock()
		gone := c.membership.Index(first.cut.segments[0].offer.uploader())
		first.mu.Unlock()
		c.nodes[gone].stop()
		c.locked(func() {
			c.membership = new(*c.membership)
			c.membership.Members = slices.Clone(c.membership.Members)
			c.member(gone).Standing = state.Released
		})
		time.Sleep(2 * idleTick)
		for _, n := range slices.Delete(slices.Clone(c.nodes), gone, gone+1) {
			allowChecks(n.Keeper, maxChecksOfUploader)
		}
		c.awaitArchived()
	})
}
