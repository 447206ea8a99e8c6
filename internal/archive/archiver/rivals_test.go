package archiver

import (
	"os"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

func TestAnotherBranchsSegmentHidesNoRotBelowAGap(t *testing.T) {
	for _, kind := range []archive.Kind{archive.Evidence, archive.Outlines, archive.Bodies} {
		t.Run(string(kind), func(t *testing.T) { simulate(t, 3, 0, func(c *cluster) { rotBesideAnotherBranch(c, kind) }) })
	}
}

func rotBesideAnotherBranch(c *cluster, kind archive.Kind) {
	const rotten = 3
	c.settings = "?lost=4-6"
	ghost := c.log.Fork()
	for ghost.Head().Height < rotten {
		ghost.Append("left out")
	}
	c.grow(3)
	c.archiveWithGap()
	c.declareLost()
	path := c.objects(kind)[0]
	backup, err := os.ReadFile(path)
	c.must(err)
	c.flipBit(path)
	_, err = c.open().Put(c.Context(), c.marker(), ghost.Lineage, archive.Spans{*ghost.Span(1, rotten)})
	c.must(err)

	k := c.keeper(0)
	k.config.Held = func() disk.Ranges { return nil }
	k.config.Proposal = func(h ledger.Height) (*ledger.Proposal, error) {
		if h < 7 {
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
		c.Fatalf("the scrub finds no rot in the %v", kind)
	} else if _, err := k.findMended(c.Context(), c.status(0), rotten); err == nil {
		c.Fatalf("the other branch ends the damage to the %v", kind)
	}
	c.must(os.WriteFile(path, backup, 0o600))
	_, err = k.findMended(c.Context(), c.status(0), rotten)
	c.must(err)
}
