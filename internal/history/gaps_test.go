package history

import (
	"slices"
	"testing"
)

func TestGapsGivesThePositionsThatAreDiscarded(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(31)
		gaps, err := c.start(0, Config{Discard: true}).follow(1, 50).GapPositions(c.Context())
		if c.must(err); gaps.DiscardedBefore != c.log.Block(31).First || len(gaps.Lost) > 0 {
			c.Errorf("the gaps are %+v", gaps)
		}
	})
}

func TestGapsGivesThePositionsThatAreWrittenOff(t *testing.T) {
	simulate(t, 130, func(c *historyCluster) {
		gaps, err := c.start(0, c.gapped("?lost=11-20&lost=81-90", 20, 90)).follow(1, 130).GapPositions(c.Context())
		want := []Positions{{c.log.Block(11).First, c.log.Block(21).First}, {c.log.Block(81).First, c.log.Block(91).First}}
		if c.must(err); gaps.DiscardedBefore != 0 || !slices.Equal(gaps.Lost, want) {
			c.Errorf("the gaps are %+v, and %v are lost", gaps, want)
		}
	})
}
