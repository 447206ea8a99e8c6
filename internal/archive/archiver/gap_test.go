package archiver

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// archiveWithGap archives every block, and loses all three objects of the segment that has blocks 4 to 6. No node runs.
func (c *cluster) archiveWithGap() {
	marker := c.record()
	put := func(from, through ledger.Height) {
		_, err := c.open().Put(c.Context(), marker, c.log.Lineage, archive.Spans{*c.log.Span(from, through)})
		c.must(err)
	}
	put(1, 3)
	put(7, c.top())
}

// The nodes have the gap's headers, and no longer its bodies. A restore would need those headers to link the blocks before the gap.
func TestKnownBugAWrittenOffGapsEvidenceIsNotPutBackInTheArchive(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.settings = "?lost=4-6"
		c.grow(3)
		c.archiveWithGap()
		c.bodiesDropped = c.top() + 1
		c.start()
		c.await("a node has listed the archive, and is content", c.nodes[0].Sound)
		time.Sleep(timeout)
		_, err := archive.NewReader(c.open(), c.log.Lineage.Branch()).Find(c.Context(), 6, archive.EvidenceOnly)
		if archive.Lacks(err) {
			err = errors.New("the archive still lacks evidence that every node has")
		}
		knownbug.Expect(c, err, "still lacks evidence")
	})
}

// Without the gap's headers nothing links the blocks before it. Their bodies are what `kestrel archive read --unlinked` would need.
func TestKnownBugTheScrubMissesRotInBlocksThatAGapCutsOff(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		const rotten = 3
		c.settings = "?lost=4-6"
		c.grow(3)
		c.archiveWithGap()
		c.flipBit(c.bodiesOf(rotten)[0])
		scrub := func(headersFrom ledger.Height) error {
			k := c.keeper(0)
			k.config.Proposal = func(h ledger.Height) (*ledger.Proposal, error) {
				if h < headersFrom {
					return nil, errMissing
				}
				return c.proposal(h)
			}
			c.must(k.checkMarker(c.Context(), c.marker(), false))
			k.scrub.readBegan = time.Now() // so that it begins at the first block
			for range c.top() {
				k.readAll(c.Context())
			}
			if !k.scrub.gaps.Has(rotten) {
				return fmt.Errorf("block %d has rotted, and the scrub has found only %v", rotten, k.scrub.gaps)
			}
			return nil
		}
		if err := scrub(1); err != nil {
			c.Errorf("with every header: %v", err)
		}
		knownbug.Expect(c, scrub(7), "has rotted")
	})
}
