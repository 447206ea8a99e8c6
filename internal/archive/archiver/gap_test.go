package archiver

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/disk"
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

// declareLost has the log record the settings' gaps, as running acceptors would from version 7.
func (c *cluster) declareLost() {
	if c.membership.Protocol >= ledger.Protocol7 {
		c.membership.Custody.Lost = c.open().AllWrittenOff(c.log.Lineage)
	}
}

// The nodes have the gap's headers, and no longer its bodies. A restore would need those headers to link the blocks before the gap.
func TestAWrittenOffGapsEvidenceIsPutBackInTheArchive(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.settings = "?lost=4-6"
		c.grow(3)
		c.archiveWithGap()
		c.bodiesDropped = c.top() + 1
		c.start()
		c.await("a node has listed the archive, and is content", c.nodes[0].Sound)
		time.Sleep(timeout)
		c.wantEvidence(1, c.top())
		if c.firstLost(1) != 4 || c.firstLost(7) != 0 || !c.nodes[0].Sound() || c.nodes[0].Failing() {
			c.Errorf("the evidence has changed what can be read, or the node says %q", c.nodes[0].Problems())
		}
		objects := c.objects(archive.Evidence)
		if time.Sleep(timeout); !slices.Equal(objects, c.objects(archive.Evidence)) {
			c.Error("the nodes go on storing it")
		}
		for _, path := range objects {
			if strings.Contains(filepath.Base(path), "-4-0-") {
				c.flipBit(path)
			}
		}
		time.Sleep(timeout)
		c.wantEvidence(1, c.top())
	})
}

// wantEvidence requires that the archive alone has the log's headers.
func (c *cluster) wantEvidence(low, high ledger.Height) {
	c.Helper()
	reader := archive.NewReader(c.open(), ledger.NewLineage(c.log.Genesis))
	for h := low; h <= high; h++ {
		p, err := reader.Find(c.Context(), h, archive.EvidenceOnly)
		if own, _ := c.proposal(h); err != nil || p.Proposal(h).Header != own.Header {
			c.Fatalf("the archive lacks the evidence of block %d: %v", h, err)
		}
	}
}

// The gap is longer than a segment, and no node has kept a certificate for its last block or any later one.
func TestAsMuchOfALongGapsEvidenceAsTheNodesHaveIsPutBack(t *testing.T) {
	simulate(t, 1, 0, func(c *cluster) {
		const last = segmentBlocks + 20
		c.settings = fmt.Sprintf("?lost=4-%d", last)
		for c.top() < last+3 {
			c.log.Append()
		}
		marker := c.record()
		for _, span := range []*ledger.Span{c.log.Span(1, 3), c.log.Span(last+1, c.top())} {
			_, err := c.open().Put(c.Context(), marker, c.log.Lineage, archive.Spans{*span})
			c.must(err)
		}
		c.evidenceFrom = 10
		c.declareLost()
		k := c.keeper(0)
		c.must(k.checkMarker(c.Context(), marker, false))
		for range 10 {
			k.keepEvidence(c.Context())
		}
		if gaps, err := k.reader.Gaps(c.Context(), archive.Evidence, disk.Range{Low: 1, High: c.top()}); !slices.Equal(gaps, disk.Ranges{{Low: 4, High: 9}}) {
			c.Errorf("the archive lacks the evidence of %v: %v", gaps, err)
		}
		if n := len(c.objects(archive.Evidence)); n != 4 {
			c.Errorf("there are %d objects of evidence, want two more than at first", n)
		}
		c.wantEvidence(10, 10)
		c.wantEvidence(last, last)
	})
}

// Without the gap's headers nothing links the blocks before it. Their bodies are what `kestrel archive read --unlinked` would need.
func TestTheScrubFindsRotInBlocksThatAGapCutsOff(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		const rotten = 3
		c.settings = "?lost=4-6"
		c.grow(3)
		c.archiveWithGap()
		c.declareLost()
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
				time.Sleep(k.readAll(c.Context()))
			}
			if !k.damage.gaps.Has(rotten) {
				return fmt.Errorf("block %d has rotted, and the scrub has found only %v", rotten, k.damage.gaps)
			}
			return nil
		}
		if err := scrub(1); err != nil {
			c.Errorf("with every header: %v", err)
		}
		c.must(scrub(7))
	})
}

func TestABackupMendsBlocksThatAGapCutsOffUnlessTheNodeHoldsThem(t *testing.T) {
	for name, heldFrom := range map[string]ledger.Height{"dropped": 7, "held": 1} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 0, func(c *cluster) {
				c.settings = "?lost=4-6"
				c.grow(3)
				c.archiveWithGap()
				c.declareLost()
				c.dropped = 7
				k := c.keeper(0)
				k.config.Held = func() disk.Ranges { return disk.Ranges{{Low: heldFrom, High: c.top()}} }
				k.config.Proposal = func(h ledger.Height) (*ledger.Proposal, error) {
					if h < 7 {
						return nil, errMissing
					}
					return c.proposal(h)
				}
				c.must(k.checkMarker(c.Context(), c.marker(), false))
				k.scrub.readBegan = time.Now() // so that it begins at the first block
				complains := func() bool {
					for range c.top() {
						time.Sleep(k.readAll(c.Context()))
						k.mend(c.Context())
					}
					return len(k.Problems()) > 0
				}
				if complains() {
					c.Fatalf("with no rot, it says %q", k.Problems())
				}
				bodies := c.bodiesOf(3)[0]
				if c.flipBit(bodies); !complains() {
					c.Fatal("it says nothing of the rot")
				}
				if c.flipBit(bodies); complains() != (heldFrom == 1) {
					c.Errorf("with the backup put back, it says %q", k.Problems())
				}
			})
		})
	}
}
