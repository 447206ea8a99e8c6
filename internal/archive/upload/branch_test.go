package upload

import (
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

// The liar signs for true blocks, in a segment that runs on to a block which is certified and then left out.
func TestASegmentIsCheckedOnlyOnceItsLastBlockIsCommitted(t *testing.T) {
	simulateWith(t, 1, 3, 4, func(c *cluster) {
		c.grow(1)
		tip, ghost := c.log.Head(), c.log.Fork()
		ghost.Append("certified, and then left out")
		const lieFor = 15 * time.Second
		honestFrom := time.Now().Add(3 * lieFor) // no honest upload ends before then
		c.readTime = func(int) time.Duration { return time.Until(honestFrom) }
		c.start(0, 1, 2, 4, 5, 6)
		marker := c.stores[0].marker
		name, err := c.open(c.stores[0]).Put(c.Context(), marker, c.log.Lineage, archive.Spans{*ghost.Span(1, tip.Height+1)})
		c.must(err)
		attestation := ledger.Attestation{Marker: marker, First: 1, Tip: tip.Tip(), Through: name.High, Bytes: name.Bytes, Object: name.Hash}
		lie := func() {
			for began := time.Now(); time.Since(began) < lieFor; {
				c.tell(c.stores[0], c.signedBy(attestation, liar))
				time.Sleep(tellEvery)
			}
			if c.keptFrom() > 1 {
				c.Fatalf("nodes may drop the blocks below %d, on the strength of a segment that none of them will read", c.keptFrom())
			}
		}
		lie()
		c.locked(func() { c.log.Append("the true block") })
		lie()
		c.awaitArchived()
	})
}

func TestACheckerRefusesASegmentThatIsStrippedOfCertificates(t *testing.T) {
	simulateWith(t, 1, 3, 0, func(c *cluster) {
		for range 300 {
			c.log.Append("an order")
		}
		tip := c.log.Head()
		c.start(0)
		marker := c.stores[0].marker
		name, err := c.open(c.stores[0]).Put(c.Context(), marker, c.log.Lineage, archive.Spans{*c.log.Span(1, tip.Height)})
		c.must(err)
		attestation := ledger.Attestation{Marker: marker, First: 1, Tip: tip.Tip(), Through: name.High, Bytes: name.Bytes, Object: name.Hash}
		if err := c.nodes[0].main().check(c.Context(), &attestation); !archive.Lacks(err) {
			c.Errorf("checking %d blocks with one certificate: %v", tip.Height, err)
		}
	})
}
