package archiver

import (
	"os"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Block 3 is deleted just after a check, and for a time no node will give it. The last segment is then lost while its drop waits.
func TestWhatIsLostWhileItsDropWaitsIsNotDropped(t *testing.T) {
	for name, harm := range map[string]func(*cluster, string){
		"rot":      (*cluster).flipBit,
		"deletion": func(c *cluster, path string) { c.must(os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 2, func(c *cluster) {
				c.grow(3)
				c.archiveWithRot()
				third := c.objects(archive.Bodies)[1]
				c.flipBit(third) // which undoes the rot
				c.bodiesDropped = 100
				c.prepare = func(k *Keeper) { // at version 6 only acceptors scrub, and none runs
					k.scrub.heldUntil.Store(new(time.Now().Add(time.Hour)))
				}
				if c.start(3); inCustody(c.status(3)) {
					c.start(0, 1, 2, 4)
					c.await("another replica may drop", func() bool { return c.releases(4, c.top()) })
				}
				c.must(os.Remove(third))
				for began := time.Now(); time.Since(began) < 2*freshFor; time.Sleep(choreEvery / 2) {
					if below := c.nodes[3].Release(c.Context(), disk.Range{Low: 1, High: c.top()}); below > 3 {
						c.Fatalf("it may drop the blocks below %d", below)
					}
				}
				if now := c.status(3); inCustody(now) { // any block will do: on an idle log no check is fresh, so all are made again
					c.locked(func() {
						c.commit(state.Finding{Fact: state.Listed, Blocks: disk.Range{Low: 1, High: 1}, At: now.Committed.Height})
					})
				}
				harm(c, c.bodiesOf(c.top())[0])
				c.locked(func() { c.bodiesDropped = 0 })
				c.await("block 3 is mended", func() bool { return len(c.custody().Damaged)+len(c.nodes[3].Problems()) == 0 })
				c.await("the replica may drop", func() bool { return c.releases(3, c.top()) })
				if lost := c.firstLost(1); lost != 0 {
					c.Errorf("it may drop the last sound copy of block %d", lost)
				}
			})
		})
	}
}

// A file goes only when all of its blocks are due, so the first of them are still on the disk.
func TestWhatWasLetGoIsReadAgainAfterTheArchiveWasAway(t *testing.T) {
	simulate(t, 3, 1, func(c *cluster) {
		c.archiveQuietly(10)
		if c.startWithNoScrub(3); inCustody(c.status(3)) {
			c.start(0, 1, 2)
		}
		c.await("the replica may drop", func() bool { return c.releases(3, c.top()) })
		c.flipBit(c.objects(archive.Bodies)[0])
		c.must(os.Rename(c.dir, c.dir+".away"))
		c.await("it misses the archive", func() bool { return !c.releases(3, c.top()) })
		c.must(os.Rename(c.dir+".away", c.dir))
		c.await("it may drop again", func() bool { return c.releases(3, c.top()) })
		if lost := c.firstLost(1); lost != 0 {
			c.Errorf("it may drop the last sound copy of block %d", lost)
		}
	})
}

// A node hears the leader's proposals before its status has the leader's height. Its own may be days old.
func TestANodeThatWasOffTrustsNoCheckOfThatTime(t *testing.T) {
	leader, now := ledger.Key{1}, time.Now()
	status := &paxos.Status{Leader: ledger.Seat{Node: leader}}
	status.Committed.Height = 100
	var line timeline
	line.note(status, now)
	status.Peers = map[ledger.Key]paxos.PeerStatus{leader: {Alive: true, Committed: 5000}}
	line.note(status, now.Add(choreEvery))
	if from := line.freshFrom(1, now.Add(choreEvery)); from != 5001 {
		t.Errorf("the log had 5,000 blocks when the node started, and it trusts the checks from block %d", from)
	}
}

// evidence/ has no second copy of the headers from before the log had an archive.
func TestHeadersThatOnlyASealedObjectHasAreReadBackBeforeTheyGo(t *testing.T) {
	simulateOld(t, func(c *cluster) {
		c.startWithNoScrub()
		c.awaitSealed()
		c.flipBit(c.objects(archive.Headers)[0])
		c.await("the replica may drop its headers", func() bool { return c.nodes[3].ReleaseEvidence(c.Context(), firstTile) > firstTile.High })
		if holes := c.unsealed(); len(holes) > 0 {
			c.Errorf("it may drop the last sound copy of the headers of %v", holes)
		}
	})
}

func TestAReadersOwnSettingsExcuseNoRot(t *testing.T) {
	for name, set := range map[string]func(*cluster){
		"lost":    func(c *cluster) { c.settings = "?lost=3-3" },
		"from":    func(c *cluster) { c.settings = "?from=4" },
		"expire":  func(c *cluster) { c.settings = "?expire=1s" },
		"discard": func(c *cluster) { c.discard = true },
	} {
		t.Run(name, func(t *testing.T) {
			simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
				c.grow(3)
				c.archiveWithRot()
				time.Sleep(time.Minute)
				set(c)
				k := c.keeper(0)
				for h := range c.top() {
					c.must(k.readForAll(c.Context(), c.status(0), disk.Range{Low: h + 1, High: c.top()}, 0))
				}
				if read := k.read.since(0, time.Now()); read.Has(3) || !read.Has(c.top()) {
					c.Errorf("block 3 has rotted, and the node vouches for %v", read)
				}
			})
		})
	}
}
