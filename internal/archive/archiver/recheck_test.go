package archiver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// archiveQuietly adds empty blocks up to a height, and has the log say that all are archived. No node runs.
func (c *cluster) archiveQuietly(through ledger.Height) {
	for c.top() < through {
		c.log.Append()
	}
	marker := c.record()
	for low := ledger.Height(1); low <= through; low += segmentBlocks {
		var spans archive.Spans
		for h := low; h <= min(low+segmentBlocks-1, through); h += 128 {
			spans = append(spans, *c.log.Span(h, min(h+127, through)))
		}
		_, err := c.open().Put(c.Context(), marker, c.log.Lineage, spans)
		c.must(err)
	}
}

// startWithNoScrub runs nodes whose scrub has years to go before it comes to any block.
func (c *cluster) startWithNoScrub(indices ...int) {
	c.prepare = holdScrub
	c.start(indices...)
}

func holdScrub(k *Keeper) { k.scrub.debt, k.scrub.paidAt = math.MaxInt64, time.Now() }

// noteReaders returns a function that gives the nodes which have said that they have read blocks back.
func (c *cluster) noteReaders() func() []int {
	readers := map[int]bool{}
	c.routeWord = func(from, _ int, w *word) bool {
		if !w.Asks && w.Finding.Fact == state.Checked {
			readers[from] = true
		}
		return true
	}
	return func() (nodes []int) {
		c.locked(func() { nodes = slices.Sorted(maps.Keys(readers)) })
		return nodes
	}
}

// inTurn returns the node at a place in the rota of the first lot, and of the first tile.
func (c *cluster) inTurn(place int) int {
	key := newArchivers(c.status(0)).order(0)[place]
	return slices.IndexFunc(c.log.Nodes, func(m *ledgertest.Member) bool { return m.Seat.Node == key })
}

// allBut returns the other nodes.
func (c *cluster) allBut(absent ...int) (nodes []int) {
	for i := range c.nodes {
		if !slices.Contains(absent, i) {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// lie has a node that does not run say, again and again, that it is ready, and some words.
func (c *cluster) lie(from int, words func() []word) {
	var lying sync.WaitGroup
	c.Cleanup(lying.Wait)
	lying.Go(func() {
		repeat(c.Context(), nil, func(context.Context) time.Duration {
			for i := range c.acceptors {
				c.deliver(from, c.key(i), ledger.Marshal(&notice{Ready: true}))
				for _, w := range words() {
					w.Marker = c.status(0).Membership.Archive
					c.deliver(from, c.key(i), ledger.Marshal(&w))
				}
			}
			return idleTick
		})
	})
}

// claimsAll returns a word that every block has just been found so.
func (c *cluster) claimsAll(fact state.Fact) func() []word {
	return func() []word {
		return []word{{Finding: state.Finding{Fact: fact, Blocks: disk.Range{Low: 1, High: c.top()}, At: c.status(0).Committed.Height}}}
	}
}

func TestOneReplicaReadsBackForAll(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 6, func(c *cluster) {
		c.member(8).HasArchive = false // so it is no archiver
		readers := c.noteReaders()
		c.archiveQuietly(10)
		c.start()
		for i := range slices.Backward(c.nodes) {
			if !c.releases(i, c.top()) {
				c.Fatalf("node %d may not drop, and says %v", i, c.nodes[i].Problems())
			}
		}
		if got := readers(); len(got) != 1 || got[0] < c.acceptors {
			c.Errorf("nodes %v read the blocks back", got)
		}
		before := c.status(0).Committed.Height
		for range 10 { // a node keeps some outlines long after it has let them go
			if time.Sleep(freshFor / 2); !c.releases(8, c.top()) || c.status(0).Committed.Height != before {
				c.Fatal("what a node has let go is checked again")
			}
		}
	})
}

func TestAnotherNodeReadsBackForOneThatDoesNot(t *testing.T) {
	for name, within := range map[string]time.Duration{"dead": 5 * time.Second, "idle": 3 * blindTurn} {
		t.Run(name, func(t *testing.T) {
			simulateAt(t, ledger.Protocol7, 3, 4, func(c *cluster) {
				readers := c.noteReaders()
				c.archiveQuietly(10)
				c.start(c.allBut(c.inTurn(0))...)
				if name == "idle" {
					c.lie(c.inTurn(0), func() []word { return nil })
				}
				took := c.await("a replica may drop", func() bool { return c.releases(c.inTurn(2), c.top()) })
				if got := readers(); took > within || !slices.Equal(got, []int{c.inTurn(1)}) {
					c.Errorf("it took %v, and nodes %v read the blocks back", took, got)
				}
			})
		})
	}
}

// Block 3 has rotted, and at first no node will give it. A liar says all along that it has read every block back.
func TestRotStopsItsDropUntilItIsMended(t *testing.T) {
	for name, dropper := range map[string]int{"an acceptor": 1, "a replica that is no archiver": 7} {
		t.Run(name, func(t *testing.T) {
			simulateAt(t, ledger.Protocol7, 3, 5, func(c *cluster) {
				c.member(7).HasArchive = false
				c.grow(3)
				c.archiveWithRot()
				c.bodiesDropped = 100
				honest := c.allBut(c.inTurn(2))
				c.startWithNoScrub(honest...)
				c.lie(c.inTurn(2), c.claimsAll(state.Checked))
				c.await("the log has the damage", func() bool {
					if below := c.nodes[dropper].Release(c.Context(), disk.Range{Low: 1, High: c.top()}); below > 3 {
						c.Fatalf("it may drop the blocks below %d", below)
					}
					return c.custody().Damaged.Has(3)
				})
				for _, i := range honest { // so that only the log knows
					c.nodes[i].stop()
				}
				c.startWithNoScrub(honest...)
				if time.Sleep(5 * time.Second); c.releases(dropper, 3) || c.nodes[0].Sound() || !c.nodes[2].says("has lost blocks 3 to 3") {
					c.Fatalf("the damage is forgotten: an acceptor says %v", c.nodes[2].Problems())
				}
				c.locked(func() { c.bodiesDropped = 0 })
				c.await("it may drop all", func() bool { return c.releases(dropper, c.top()) })
				if lost := c.firstLost(1); lost != 0 {
					c.Errorf("the archive lacks block %d", lost)
				}
				c.await("the archive is sound", c.nodes[0].Sound)
			})
		})
	}
}

// The acceptors may have a shorter retention, so the replica's copy can be the last that is sound.
func TestAnOldCheckIsMadeAgain(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"later":           func(*cluster) { time.Sleep(2 * freshFor) },
		"after a restart": func(c *cluster) { c.nodes[3].stop(); c.startWithNoScrub(3) },
		"after the archive was away": func(c *cluster) {
			c.must(os.Rename(c.dir, c.dir+".away"))
			time.Sleep(2 * choreEvery)
			c.must(os.Rename(c.dir+".away", c.dir))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateAt(t, ledger.Protocol7, 3, 2, func(c *cluster) {
				c.archiveQuietly(10)
				c.startWithNoScrub()
				if !c.releases(4, c.top()) {
					c.Fatal("a sound archive lets nothing go")
				}
				c.flipBit(c.objects(archive.Bodies)[0])
				meanwhile(c)
				c.await("the replica may drop", func() bool { return c.releases(3, c.top()) })
				if lost := c.firstLost(1); lost != 0 {
					c.Errorf("it may drop the last sound copy of block %d", lost)
				}
			})
		})
	}
}

func TestAFreshCheckSparesNoNodeItsOwnLook(t *testing.T) {
	for name, harm := range map[string]func(*cluster) error{
		"an object is deleted": func(c *cluster) error { return os.Remove(c.objects(archive.Bodies)[0]) },
		"the marker is gone":   func(c *cluster) error { return os.Remove(fmt.Sprintf("%s/%x/marker", c.dir, c.log.ID[:])) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateAt(t, ledger.Protocol7, 3, 3, func(c *cluster) {
				c.archiveQuietly(10)
				c.start()
				all := disk.Range{Low: 1, High: c.top()}
				if !c.releases(4, all.High) || c.nodes[5].Release(c.Context(), all) <= all.High {
					c.Fatal("one node's check does not serve another")
				}
				c.must(harm(c))
				if below := c.nodes[3].Release(c.Context(), all); below > 1 {
					c.Errorf("it may drop the blocks below %d", below)
				}
			})
		})
	}
}

func TestALiarCanHaveNoDamageRecorded(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 1, func(c *cluster) {
		c.archiveQuietly(10)
		c.start(0, 1, 2)
		c.lie(liar, c.claimsAll(state.Damaged))
		if time.Sleep(2 * backOffFor); c.custody().DamagedAt != 0 || !c.nodes[0].Sound() {
			c.Errorf("the log has %+v", c.custody())
		}
	})
}

func TestTheScrubOutlivesItsNodesAndAddsFewBlocks(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.archiveQuietly(segmentBlocks + 10)
		c.membership.Custody.Reading.Next = segmentBlocks + 1
		var first ledger.Height
		c.routeWord = func(_, _ int, w *word) bool {
			if w.Finding.Fact == state.Read {
				first = cmp.Or(first, w.Finding.Blocks.Low)
			}
			return true
		}
		c.start(0, 1)
		if took := c.await("the archive is sound", c.nodes[1].Sound); took > choreEvery {
			c.Errorf("that took %v", took)
		}
		time.Sleep(10 * time.Second)
		var began ledger.Height
		if c.locked(func() { began = first }); began != segmentBlocks+1 || c.status(0).Committed.Height != c.top() {
			c.Fatalf("the scrub began at block %d, and the log has %+v", began, c.custody())
		}
		leader := c.nodes[0]
		leader.mu.Lock()
		leader.scrub.listing.movedAt, leader.scrub.reading.movedAt = time.Now().Add(-cursorEvery), time.Now().Add(-cursorEvery)
		leader.mu.Unlock()
		time.Sleep(10 * time.Second)
		if now := c.custody(); now.Reading.Began == 0 || now.Listing.Began == 0 || c.status(0).Committed.Height != c.top()+2 {
			c.Errorf("when its step was due the log gained %d blocks, and has %+v", c.status(0).Committed.Height-c.top(), now)
		}
	})
}

func TestTheAcceptorsShareAPassAndStandInForOneThatIsAway(t *testing.T) {
	const lots = 60
	log := ledgertest.New(1, 3, 0)
	status := &paxos.Status{Charter: log.Charter(), Membership: new(*log.State.Membership)}
	status.Membership.KeepFrom = lots*segmentBlocks + 1
	for alive, most := range map[int]int{3: lots + 3, 2: lots*4/3 + 3} { // each acceptor stands in for itself
		passes := slices.Repeat([]pass{{fact: state.Read, lotBlocks: segmentBlocks}}, alive)
		steps := 0
		for ; len(passes[0].vouched.Holes(trimmed(status))) > 0 && steps <= most; steps++ {
			self := log.Seat(steps % alive).Node
			p := &passes[steps%alive]
			f := state.Finding{Fact: state.Read, Blocks: p.next(status, self)}
			p.note(f)
			for i := range passes {
				passes[i].hear(status, self, f)
			}
		}
		if steps > most {
			t.Errorf("%d acceptors took over %d steps", alive, most)
		}
	}
	p := pass{fact: state.Read, lotBlocks: segmentBlocks}
	for h := ledger.Height(1); h < status.Membership.KeepFrom; h += segmentBlocks {
		p.hear(status, log.Seat(0).Node, state.Finding{Blocks: disk.Range{Low: h, High: lots * segmentBlocks}})
	}
	if len(p.vouched) != lots/3 {
		t.Errorf("one acceptor is believed for %v", p.vouched)
	}
}

func TestAGapIsDeclaredByAMajorityOrNotAtAll(t *testing.T) {
	for name, declare := range map[string]func(*cluster){
		"lost":    func(c *cluster) { c.settings = "?lost=4-6" },
		"from":    func(c *cluster) { c.settings = "?from=7" },
		"expire":  func(c *cluster) { c.settings = "?expire=1s" },
		"discard": func(c *cluster) { c.discard = true },
	} {
		t.Run(name, func(t *testing.T) {
			simulateAt(t, ledger.Protocol7, 3, 1, func(c *cluster) {
				c.grow(3)
				c.archiveWithGap()
				c.bodiesDropped = 100
				c.start(1, 2, 3)
				declare(c)
				c.start(0)
				time.Sleep(10 * time.Second)
				if now := c.custody(); len(now.Lost) > 0 || now.ExpiredBelow > 1 || c.releases(3, c.top()) || c.nodes[0].Sound() {
					c.Fatalf("one acceptor has declared a gap: %+v", now)
				}
				c.nodes[1].stop()
				c.start(1)
				c.await("the nodes with no such setting go by it", func() bool {
					return c.releases(2, c.top()) && c.releases(3, c.top()) && c.nodes[2].Sound() && len(c.nodes[3].Problems()) == 0
				})
			})
		})
	}
}

// At the peak a segment has 16 blocks. Each archiver here has room on its link for a quarter of the log.
// An acceptor reads back all that it drops, so it has room for the log and a quarter.
func TestDropsKeepUpWithSixteenSegmentsASecond(t *testing.T) {
	for name, dropper := range map[string]int{"an acceptor": 1, "a replica": 3} {
		t.Run(name, func(t *testing.T) { keepUpWithDrops(t, dropper) })
	}
}

func keepUpWithDrops(t *testing.T, dropper int) {
	const blocksEach, perSecond, seconds = 16, 16, 32
	const most = 20 * time.Second
	log := oldLog().Fork()
	simulateAt(t, ledger.Protocol7, 3, oldReplicas, func(c *cluster) {
		c.log = log
		marker := c.record()
		for h := ledger.Height(1); h <= c.top(); h += blocksEach {
			_, err := c.open().Put(c.Context(), marker, log.Lineage, archive.Spans{*log.Span(h, min(h+blocksEach-1, c.top()))})
			c.must(err)
		}
		var segmentsRead atomic.Int64
		c.prepare = func(k *Keeper) {
			holdScrub(k)
			link := rate.NewLimiter(perSecond/4, 1)
			if k.self == c.key(dropper) && dropper < c.acceptors {
				link.SetLimit(perSecond * 5 / 4)
			}
			k.reader.Accept = func(ctx context.Context, _ *archive.Segment) error {
				segmentsRead.Add(1)
				return link.Wait(ctx)
			}
		}
		c.start()
		c.marker()
		time.Sleep(choreEvery)
		c.locked(func() { log.Append() })
		const all, blockTime = blocksEach * perSecond * seconds, time.Second / (blocksEach * perSecond)
		var longest time.Duration
		for began, dropped := time.Now(), ledger.Height(0); dropped < all; time.Sleep(idleTick) {
			due := disk.Range{Low: dropped + 1, High: min(all, ledger.Height(time.Since(began)/blockTime))}
			dropped = max(dropped+1, c.nodes[dropper].Release(c.Context(), due)) - 1
			if longest = max(longest, time.Since(began)-time.Duration(dropped)*blockTime); longest > most {
				c.Fatalf("block %d has been due for %v", dropped+1, longest)
			}
		}
		c.Logf("the longest wait was %v, and %d segments were read", longest, segmentsRead.Load())
		if segmentsRead.Load() > perSecond*seconds*5/4 || len(c.nodes[dropper].Problems()) > 0 {
			c.Errorf("too many were read, or the node says %v", c.nodes[dropper].Problems())
		}
	})
}

func TestASegmentThatHasOnlyPartlyExpiredIsReadWhole(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.archiveQuietly(10)
		c.membership.Custody.ExpiredBelow = 5
		c.flipBit(c.objects(archive.Bodies)[0])
		k := c.keeper(0)
		c.must(k.readForAll(c.Context(), c.status(0), disk.Range{Low: 1, High: 10}, 0))
		if read := k.read.since(0, time.Now()); read.Has(5) {
			c.Errorf("the node vouches for %v", read)
		}
	})
}

// The segment may be of another branch, and nodes would drop their blocks on the strength of that finding.
func TestASegmentThatCannotBeLinkedEndsNoDamage(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.archiveQuietly(10)
		all := disk.Range{Low: 1, High: 10}
		c.membership.Custody.Damaged = disk.Ranges{all}
		k := c.keeper(0)
		k.config.Proposal = func(ledger.Height) (*ledger.Proposal, error) { return nil, errMissing }
		if sound, _ := k.examine(c.Context(), c.status(0), all); sound || len(k.mended) > 0 {
			c.Errorf("the node would witness %v", k.mended)
		}
	})
}
