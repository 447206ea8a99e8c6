package archiver

import (
	"math"
	"os"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

// startErrand archives blocks 1 to 4 as a segment each, and has the leader alone run an errand. It returns how far that has got.
func (c *cluster) startErrand(errand func() paxos.Errand, harm func()) func() ledger.Position {
	for c.top() < 4 {
		c.log.Append("order")
	}
	marker := c.record()
	for h := range c.top() {
		_, err := c.open().Put(c.Context(), marker, c.log.Lineage, archive.Spans{*c.log.Span(h+1, h+1)})
		c.must(err)
	}
	harm()
	e := errand()
	k := c.keeper(0)
	k.config.Status = func() *paxos.Status {
		status := c.status(0)
		status.Errands = []paxos.Errand{e}
		return status
	}
	return func() ledger.Position {
		for range 20 {
			time.Sleep(k.runErrands(c.Context()))
		}
		return k.Readings()[e]
	}
}

func TestAnErrandStopsAtDamageAmongItsBlocks(t *testing.T) {
	for name, story := range map[string]struct {
		fromPositionOf ledger.Height
		stops          bool
	}{
		"from the start":           {1, true},
		"from the block's entries": {3, true},
		"from above it":            {4, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
				run := c.startErrand(
					func() paxos.Errand {
						return paxos.Errand{From: c.log.Block(story.fromPositionOf).First}
					},
					func() { c.flipBit(c.objects(archive.Bodies)[2]) })
				switch below, rotten := run(), c.log.Block(3).First; {
				case story.stops && below > rotten, story.fromPositionOf == 1 && below != rotten:
					c.Errorf("it has read below position %d, and the rot begins at %d", below, rotten)
				case !story.stops && below != math.MaxUint64:
					c.Errorf("it has stopped at position %d", below)
				}
			})
		})
	}
}

func TestAnErrandsReadingIsForgottenWhileTheArchiveIsAway(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		run := c.startErrand(func() paxos.Errand { return paxos.Errand{At: 1} }, func() {})
		if below := run(); below != math.MaxUint64 {
			c.Fatalf("it has stopped at position %d of a sound archive", below)
		}
		c.must(os.Rename(c.dir, c.dir+".away"))
		if below := run(); below != 0 {
			c.Errorf("it still answers for the positions below %d", below)
		}
		c.must(os.Rename(c.dir+".away", c.dir))
		if below := run(); below != math.MaxUint64 {
			c.Errorf("it has stopped at position %d, though the archive is back", below)
		}
	})
}
