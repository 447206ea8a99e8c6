package replicate

import (
	"bytes"
	"testing"

	"example.com/kestrel/ledger"
)

func TestANewcomerCopiesTheLineageBelowItsAnchorAndLearnsOfLaterOnes(t *testing.T) {
	simulate(t, 2, func(c *historyCluster) {
		l := c.log
		reopen := func(rounds int) {
			for range rounds {
				l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
			}
		}
		reopen(3 * charterPageBytes / ledger.Size(l.Charter()))
		anchored := l.Anchor()
		reopen(2)
		top, short := l.Head().Height, ledger.NewLineage(l.Genesis)
		c.must(short.Add(l.Lineage.Anchored(l.Head().Charter)...))
		c.keepFrom.Store(uint64(top))

		c.start(0, historyConfig{}).follow(1, top).tamperWith(func(frame []byte) []byte {
			return bytes.Replace(frame, []byte("hospital-n1"), []byte("hospital-n9"), 1)
		})
		newcomer := c.start(2, historyConfig{Lineage: short}).follow(1, top)
		c.await("it has asked the liar", func() bool { return newcomer.checked.Load() && newcomer.hasAsked(c.nodes[0].key) })
		if missing, _ := short.Gap(l.Head().Charter, ledger.Round{}); missing != anchored.Base.Charter || newcomer.Holding().Evidence {
			c.Fatal("it took a liar's charters, or claims evidence that it lacks")
		}

		c.start(1, historyConfig{}).follow(1, top)
		c.await("its evidence is whole", func() bool { return newcomer.Holding().Evidence })
		if !newcomer.store.CharterStore().Has(l.Charters[0].Link()) {
			c.Error("the first charter is not on its disk")
		}
		latest := l.Anchor().Link()
		c.await("it has the next anchor", func() bool { return newcomer.store.CharterStore().Has(latest) })
	})
}

// hasAsked reports whether the node has had a wrong answer, or none, from a peer.
func (n *historyNode) hasAsked(peer ledger.Key) bool {
	return n.config.Health.doubts(peer)
}
