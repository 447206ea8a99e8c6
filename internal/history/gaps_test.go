package history

import (
	"crypto/sha256"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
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

// At protocol version 6 a recovery could declare a loss only by a trim.
func TestGapsTellsARecoverysTrimFromADiscard(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		seats := c.log.Group(0, 1, 2)
		first := c.log.Open(c.log.ByRecovery(nil, seats[0], seats, seats))
		first.Changes = []state.Change{{Kind: state.Trim, KeepFrom: 31}}
		first.Records = ledger.Marshal(&first.Controls)
		first.Control = sha256.Sum256(first.Records)
		first.Proposal = c.log.Propose(first.Header)
		n := c.start(0, Config{Discard: true}).follow(1, 51)
		for keepFrom, want := range map[uint64][]Positions{31: {{0, c.log.Block(31).First}}, 41: nil} {
			c.keepFrom.Store(keepFrom)
			gaps, err := n.GapPositions(c.Context())
			if c.must(err); !slices.Equal(gaps.Lost, want) {
				c.Errorf("when the log begins at block %d, %v are lost, want %v", keepFrom, gaps.Lost, want)
			}
		}
	})
}
