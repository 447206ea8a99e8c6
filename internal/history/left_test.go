package history

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// wantLeft requires that a read of one block is told that it is gone, and is sent to another, or to none.
func (n *historyNode) wantLeft(from, left ledger.Height) {
	c := n.cluster
	c.Helper()
	_, err := n.Read(c.Context(), from, 1)
	gone, ok := errors.AsType[*GoneError](err)
	if !ok {
		c.Fatalf("block %d gives %v", from, err)
	}
	var want ledger.Position
	if left > 0 {
		want = c.log.Block(left).First
	}
	for _, above := range []ledger.Height{from, 0} {
		if got, err := n.FirstLeft(c.Context(), gone, above, c.log.Block(from).First+1); got != want || err != nil {
			c.Errorf("a reader of block %d is sent to position %d, and not to %d: %v", from, got, want, err)
		}
	}
}

func TestGoneNamesTheFirstEntryThatIsLeftOnThisDisk(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(31)
		n := c.start(0, Config{Discard: true}).followOutlines(21, 50, true)
		n.wantLog(21, 40)
		n.wantLeft(5, 21)
	})
}

func TestGoneNamesTheFirstEntryThatIsLeftOnAPeerThatAnswers(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(31)
		config := Config{Discard: true}
		n := c.start(0, config).followOutlines(31, 50, true)
		c.start(1, config).followOutlines(11, 25, false).followOutlines(26, 50, true)
		furthest := c.start(2, config).followOutlines(21, 50, true)
		n.wantLeft(5, 21)
		furthest.stop()
		n.wantLeft(5, 26)
	})
}

func TestGoneNamesNothingIfNothingIsLeft(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(31)
		c.start(0, Config{Discard: true}).followOutlines(1, 30, false).followOutlines(31, 50, true).wantLeft(5, 0)
	})
}

func TestGoneNamesTheFirstEntryThatIsLeftInTheArchive(t *testing.T) {
	simulate(t, 130, func(c *historyCluster) {
		c.start(0, c.gapped("?lost=11-30", 20)).follow(121, 130).wantLeft(15, 21)
	})
}

func TestABlockIsLeftIfSeveralNodesTogetherHaveItsPacks(t *testing.T) {
	one := &remnant{Through: 20, Blocks: []heldBlock{{5, []uint64{0, 2}}, {7, []uint64{1}}, {12, nil}}}
	other := &remnant{Through: 10, Blocks: []heldBlock{{5, []uint64{1, 2}}, {7, []uint64{0, 2}}}}
	if height, whole := firstWhole(blockstore.Range{Low: 1, High: 30}, []*remnant{one, other}); height != 7 || !whole {
		t.Errorf("the first whole block is %d, %v", height, whole)
	}
	if height, whole := firstWhole(blockstore.Range{Low: 8, High: 30}, []*remnant{one, other}); height != 11 || whole {
		t.Errorf("the search goes on from block %d, %v, though one node has said nothing of block 11", height, whole)
	}
}
