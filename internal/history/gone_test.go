package history

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// Of blocks 1 to 40, a peer has 21 whole, and only the pack of 30.
func TestAStrayInsideADeclaredGapIsServedAndDoesNotMoveItsEnd(t *testing.T) {
	simulateEach(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(41)
		config := Config{Discard: true}
		n := c.start(0, config).followOutlines(1, 40, false).followOutlines(41, 50, true)
		peer := c.start(1, config).followOutlines(21, 21, true).followOutlines(41, 50, true)
		peer.packs.Put(&c.log.Block(30).Packs[0].Pack, func() {})
		for _, from := range []ledger.Height{2, 14, 20, 22, 29, 31, 40} {
			n.wantStart(from, 41)
		}
		n.wantLog(21, 21)
		n.wantLog(30, 30)
	})
}

func TestASilentPeerNeverChangesWhatIsGone(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(31)
		config := Config{Discard: true}
		n := c.start(0, config).followOutlines(41, 50, true)
		peer := c.start(1, config).followOutlines(21, 50, true)
		n.wantStart(5, 31)
		n.wantLog(21, 40)
		c.await("it has the evidence", func() bool { return n.store.Inventory().Proven.Has(31) })
		peer.stop()
		_, err := n.Read(c.Context(), 5, 1)
		if gone, ok := errors.AsType[*GoneError](err); !ok || gone.First != c.log.Block(31).First {
			c.Errorf("with the peer silent, a discarded block gives %v", err)
		}
	})
}

func TestAMissingEntryOutsideADeclaredGapIsUnavailable(t *testing.T) {
	simulateEach(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(31)
		n := c.start(0, Config{Discard: true}).followOutlines(1, 40, false).followOutlines(41, 50, true)
		if _, err := n.Read(c.Context(), 31, 1); err == nil || errors.As(err, new(*GoneError)) {
			c.Errorf("a block that the log must keep gives %v", err)
		}
	})
}

func TestANodesSettingsDeclareNoGapEvenBeforeAnOldLogIsLifted(t *testing.T) {
	simulateAt(t, ledger.FirstProtocol, 50, func(c *historyCluster) {
		config := c.archived("file://"+c.TempDir()+"?expire=10h&lost=30-35", 0)
		c.log.State.Membership.Archive = ledger.Hash{1}
		time.Sleep(time.Until(time.UnixMilli(int64(c.log.Block(50).Time)).Add(10 * time.Hour)))
		n := c.start(0, config).follow(1, 50)
		c.keepFrom.Store(41)
		if gaps := n.declaredGaps(); len(gaps) > 0 {
			c.Errorf("the gaps are %v", gaps)
		}
	})
}
