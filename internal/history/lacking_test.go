package history

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

func (c *historyCluster) startSeated(i int, config Config) *historyNode {
	c.nodes[i].seat = c.log.Seat(i)
	return c.start(i, config)
}

func TestAnAcceptorWithALimitFetchesARottenBodyAgain(t *testing.T) {
	simulate(t, 40, func(c *historyCluster) {
		dir := c.TempDir() + "/archive"
		config := c.archived("file://"+dir, 40)
		config.RetainBytes = 1 << 30
		c.startSeated(0, config).followOutlines(1, 40, true).stop()
		n := c.startSeated(0, config) // with no bodies in its memory
		c.keepFrom.Store(40)
		c.await("it has every entry", func() bool { return n.Restocking() == 0 && n.Oldest() == 0 })
		c.must(os.Rename(dir, dir+".away"))
		n.rot("packs/segments", []byte(mark(30)))
		c.await("it owns up to the rot", func() bool { return n.Lacking() > 0 && n.Restocking() > 0 && n.Oldest() >= c.log.Block(30).End() })
		c.must(os.Rename(dir+".away", dir))
		c.await("it has the body again", func() bool {
			return n.packs.Has(&c.log.Block(30).Packs[0].PackHeader) && n.Lacking() == 0 && n.Oldest() == 0
		})
	})
}

func TestRestockingGoesOnBelowAGapThatIsWrittenOff(t *testing.T) {
	for name, kinds := range map[string]string{"its headers are left": "bodies", "nothing is left of it": "*"} {
		t.Run(name, func(t *testing.T) {
			simulateEach(t, 63, func(c *historyCluster) {
				dir := c.TempDir()
				config := c.archived("file://"+dir+"?lost=31-50", 60)
				lost, err := filepath.Glob(dir + "/*/" + kinds + "/*/*/*/050-*")
				for _, name := range lost {
					err = errors.Join(err, os.Remove(name))
				}
				c.must(err)
				c.log.State.Membership.Archive = ledger.Hash{1}
				c.keepFrom.Store(61)
				n := c.startSeated(0, config).followOutlines(61, 63, true)
				// With no headers of the lost segment no hash leads to the one below it, so that is written off too.
				c.await("it has the blocks on both sides", func() bool { return len(disk.Ranges{{Low: 1, High: 30}, {Low: 51, High: 63}}.Minus(n.whole())) == 0 })
				c.await("it does not wait for the gap", func() bool { return !n.Lacks(disk.Ranges{{Low: 41, High: 50}}) })
			})
		})
	}
}

func TestOneNodesDiscardDropsNothingThatItCannotReadBack(t *testing.T) {
	simulate(t, 60, func(c *historyCluster) {
		c.log.State.Membership.Archive = ledger.Hash{1}
		c.keepFrom.Store(50)
		n := c.start(0, Config{RetainBytes: 1, Discard: true}).follow(1, 60)
		if time.Sleep(5 * time.Second); n.Holding().From != 1 {
			c.Fatalf("the log has discarded nothing, and the node says %+v", n.Holding())
		}
		c.record(func(custody *state.Custody) { custody.ExpiredBelow = 50 })
		c.await("it drops what the log has discarded", func() bool { return n.Holding().From > 1 })
	})
}

func TestAShareCountsOnlyWhileAnyMajorityOfTheSeatsHasEveryPack(t *testing.T) {
	for name, story := range map[string]struct {
		groups [][]int
		from   int // the first of them whose round counts; -1 if the round before them does
	}{
		"a swap":           {[][]int{{0, 1, 2, 3, 5}}, -1},
		"a smaller group":  {[][]int{{0, 1, 2}}, 0},
		"a round unseated": {[][]int{{0, 2, 3, 4, 5}, {0, 1, 2, 3, 4}, {0, 1, 2, 3, 5}}, 1},
	} {
		log := ledgertest.New(1, 5, 1)
		h := &History{config: Config{Lineage: log.Lineage}}
		sharesAfter := func() ledger.Height {
			after, _ := h.sharesAfter(&paxos.Status{Seat: log.Seat(1), Charter: log.Charter(), Membership: &state.Membership{Archive: ledger.Hash{1}}})
			return after
		}
		bases := []ledger.Height{sharesAfter()}
		for _, group := range story.groups {
			log.Append("an order")
			log.Open(log.ByYield(log.Seat(0), log.Group(group...)))
			bases = append(bases, log.Charter().Base.Height)
		}
		if got := slices.Index(bases, sharesAfter()) - 1; got != story.from {
			t.Errorf("after %s the share counts from round %d, want %d", name, got, story.from)
		}
	}
}

func TestALeaverThatHasJustLostItsSeatMayHoldAnyEntry(t *testing.T) {
	simulate(t, 40, func(c *historyCluster) {
		config := c.archived("file://"+c.TempDir()+"/archive", 40)
		config.RetainBytes, config.Archiver = 1, new(fakeArchiver) // which lets nothing go
		n := c.startSeated(1, config).followOutlines(1, 40, true)
		c.keepFrom.Store(40)
		c.await("its retention is past the first block", func() bool { return n.Oldest() > 0 && n.Oldest() <= c.log.Block(40).End() })
		n.stop()
		status := n.status()
		status.Membership.Member(n.key).Standing = state.Leaving
		status.Seat.Incarnation++
		n.config.Status = func() *paxos.Status { return status }
		if oldest := n.Oldest(); oldest != 0 {
			c.Errorf("it says that it has nothing before position %d", oldest)
		}
	})
}
