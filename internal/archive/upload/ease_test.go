package upload

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

func TestAPressedNodeIsExcusedOnlyWhileManyOthersAreReady(t *testing.T) {
	const acceptors = 3
	for name, test := range map[string]struct {
		replicas, pressed int
		works             bool
	}{
		"two of twenty":    {20, 2, false},
		"two of eight":     {8, 2, true},
		"twenty of twenty": {20, 20, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateWith(t, 2, acceptors, test.replicas, func(c *cluster) {
				pressed := map[ledger.Key]bool{}
				for i := range test.pressed {
					pressed[c.key(acceptors+i)] = true
				}
				c.prepare = func(u *Uploader) { u.config.Pressed = func() bool { return pressed[u.self] } }
				c.frozen = true // so that entries wait, and the archivers speak
				c.grow(1)
				c.start()
				time.Sleep(2 * silentAfter)
				from, worked := c.top()+1, false
				c.locked(func() {
					c.route = func(_, _ int, n *notice) bool {
						for _, claim := range n.Claims {
							for _, s := range claim.Signatures {
								worked = worked || pressed[s.By] && claim.Attestation.First > from
							}
						}
						return true
					}
				})
				c.grow(test.replicas + 1)
				time.Sleep(time.Second)
				c.locked(func() { c.frozen = false })
				c.awaitArchived()
				c.locked(func() {
					if worked != test.works {
						c.Errorf("a pressed node signed for a segment: %v", worked)
					}
				})
			})
		})
	}
}
