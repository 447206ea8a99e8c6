package archiver

import (
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Rot shows what was read. The second of three segments has it.
func TestANodeReadsBackTheBodiesOnlyOfSegmentsOfWhichItHasOne(t *testing.T) {
	for name, story := range map[string]struct {
		rotten archive.Kind
		bodyOf ledger.Height
		keeps  bool
	}{
		"it has a body of another segment": {archive.Bodies, 2, false},
		"it has a body of that segment":    {archive.Bodies, 6, true},
		"the outlines have rotted":         {archive.Outlines, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
				c.archiveByRounds(4)
				c.flipBit(c.objects(story.rotten)[1])
				k := c.keeper(0)
				k.config.LacksBodies = func(blocks disk.Range) bool { return !blocks.Has(story.bodyOf) }
				if below := k.Release(c.Context(), disk.Range{Low: 1, High: 9}); below != map[bool]ledger.Height{true: 4, false: 10}[story.keeps] {
					c.Errorf("it may drop the blocks below %d", below)
				}
			})
		})
	}
}

func TestAReadingOfOutlinesLetsNoBodyGo(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.archiveByRounds(4)
		c.flipBit(c.objects(archive.Bodies)[1])
		k, due := c.keeper(0), disk.Range{Low: 1, High: 9}
		k.config.LacksBodies = func(blocks disk.Range) bool { return !blocks.Has(2) }
		if below := k.Release(c.Context(), due); below != 10 || len(k.readToDrop) != 1 || k.readToDrop[0].Blocks != due.Bottom(3) {
			c.Errorf("it may drop the blocks below %d, and would tell replicas that it has read %v", below, k.readToDrop)
		}
		// A body comes late, and then its file is due.
		k.config.LacksBodies = func(blocks disk.Range) bool { return !blocks.Has(2) && !blocks.Has(5) }
		k.config.Going = func(ledger.Height) disk.Ranges { return disk.Ranges{{Low: 5, High: 5}} }
		if below := k.Release(c.Context(), due); below > 5 {
			c.Errorf("it may drop the blocks below %d, with the last sound body of block 5", below)
		}
	})
}

func TestJustAboveDamageTooANodeWithNoBodyReadsOnlyOutlines(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.archiveByRounds(4)
		c.flipBit(c.objects(archive.Bodies)[1])
		k, damaged := c.keeper(0), disk.Range{Low: 1, High: 3}
		k.config.LacksBodies = func(disk.Range) bool { return true }
		c.must(k.noteGaps(c.Context(), c.status(0), archive.ErrDamaged, damaged))
		if below := k.Release(c.Context(), disk.Range{Low: 1, High: 9}, damaged); below != 10 {
			c.Errorf("it may drop only the blocks below %d", below)
		}
	})
}
