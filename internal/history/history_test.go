package history

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

func TestNewcomerBackfillsPastALiarAndASilentPeer(t *testing.T) {
	simulate(t, 60, func(c *historyCluster) {
		c.start(0, Config{}).follow(1, 60).tamperWith(func(frame []byte) []byte {
			return bytes.Replace(frame, []byte("<order"), []byte("<forgd"), 1)
		})
		c.start(3, Config{}).follow(1, 60).tamperWith(func([]byte) []byte { return nil })
		newcomer := c.start(2, Config{}).follow(55, 60)
		c.await("it says what it lacks", func() bool { return newcomer.hasProblem("missing here") })
		if holding := newcomer.Holding(); holding.From != 55 || holding.Through != 60 {
			c.Fatalf("with no honest peer it claims %+v", holding)
		}

		c.start(1, Config{}).follow(1, 60)
		newcomer.awaitCovers(60)
		for _, i := range []int{0, 1, 3} {
			c.nodes[i].stop()
		}
		newcomer.stop()
		c.start(2, Config{}).wantLog(1, 60)
		evidence, err := newcomer.store.Evidence(blockstore.Range{Low: 1, High: 60})
		c.must(err)
		if !slices.ContainsFunc(evidence.Certificates, func(c ledger.Certificate) bool { return c.Tip.Height == 14 }) {
			c.Error("the certificate that ends the first round was not copied")
		}
	})
}

func TestReplicaBackfillsSeveralPiecesAtOncePastALiar(t *testing.T) {
	const height = 3 * pieceBlocks
	simulate(t, height, func(c *historyCluster) {
		c.replica.Store(true)
		c.start(0, Config{}).follow(1, height).tamperWith(func(frame []byte) []byte {
			return bytes.Replace(frame, []byte("<order"), []byte("<forgd"), 1)
		})
		honest := c.start(1, Config{}).follow(1, height)
		honest.tamperWith(func(frame []byte) []byte { // it loses the highest piece
			if bytes.Contains(frame, []byte(mark(height-4))) {
				return nil
			}
			return frame
		})
		replica := c.start(4, Config{}).follow(height-3, height)
		c.await("it has the lowest piece", func() bool { return replica.store.Inventory().Held.Has(1) })
		if replica.covers(height) {
			c.Fatal("it took the liar's blocks")
		}
		honest.tamperWith(nil)
		replica.awaitCovers(height)
		c.nodes[0].stop()
		honest.stop()
		replica.stop()
		c.start(4, Config{}).wantLog(1, height)
	})
}

// A node pays for a hole after it has filled it, so only the second hole shows how long it waited.
func TestBackfillKeepsToTheBackgroundRateAndUsesIt(t *testing.T) {
	const height, lacking, perSecond = 70, 30, 10
	const due, slack = lacking / perSecond * time.Second, 500 * time.Millisecond
	simulate(t, height, func(c *historyCluster) {
		link := budget.NewLink(280<<20, perSecond*int64(ledger.Size(c.log.Span(height/2+1, height/2+lacking))/lacking))
		newcomer := c.start(2, Config{Link: link}).follow(lacking+1, height/2).follow(height/2+lacking+1, height)
		c.start(0, Config{}).follow(1, height)
		c.await("it has filled the upper hole", func() bool { return newcomer.store.Inventory().Held.Has(height/2 + 1) })
		began := time.Now()
		c.await("it has filled the lower hole", func() bool { return newcomer.store.Inventory().Held.Has(1) })
		if took := time.Since(began); took < due-slack || took > due+slack {
			c.Errorf("it waited %v, and the rate asks for %v", took, due)
		}
	})
}

func TestBackfillTakesNoOtherBranch(t *testing.T) {
	simulate(t, 10, func(c *historyCluster) {
		branch := c.log.Fork()
		for range 10 {
			c.log.Append("dispense")
			branch.Append("cancel")
		}
		other := c.start(0, Config{})
		for _, b := range branch.Blocks {
			other.write(chain.Write{Block: b.Block}, chain.Write{Commit: branch.Span(b.Height, b.Height)})
		}
		n := c.start(1, Config{}).follow(19, 20)
		if time.Sleep(timeout); n.store.Inventory().Proven.Has(18) {
			c.Fatal("it took signed evidence of another branch")
		}
		if _, err := n.Read(c.Context(), 18, 1); err == nil {
			c.Fatal("it served a certified block of another branch")
		}
	})
}

func TestBackfillPiecesTogetherUndecidedCopies(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		a, b := c.start(0, Config{}).follow(1, 10), c.start(1, Config{})
		a.vote(11, 20)
		b.vote(21, 28)
		a.follow(30, 30)
		b.follow(29, 30)
		for _, n := range []*historyNode{a, b} {
			n.awaitCovers(30)
			n.wantLog(1, 30)
		}
	})
}

func TestBelowKeepFromOnlyEvidenceIsCopied(t *testing.T) {
	simulate(t, 40, func(c *historyCluster) {
		c.keepFrom.Store(25)
		old := c.start(0, Config{}).follow(1, 40)
		old.tamperWith(func(frame []byte) []byte {
			if i := bytes.Index(frame, c.log.Block(7).Signature[:]); i >= 0 {
				frame[i] ^= 1
			}
			return frame
		})
		newcomer, spare := c.start(1, Config{}).follow(39, 40), c.start(3, Config{}).follow(39, 40)
		c.await("it says what it lacks", func() bool { return newcomer.hasProblem("the evidence of blocks 1 to 24") })
		if holding := newcomer.Holding(); holding.Evidence || holding.From != 25 {
			c.Fatalf("given a bad signature, it claims %+v", holding)
		}
		old.tamperWith(nil)
		newcomer.awaitCovers(40)
		c.await("the problem is closed", func() bool { return len(newcomer.Problems()) == 0 })
		if newcomer.Holding().From != 25 || spare.Holding().From != 39 {
			c.Errorf("the newcomer holds %+v and the spare %+v", newcomer.Holding(), spare.Holding())
		}
	})
}

func TestReadsGoThroughToPeers(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		c.start(0, Config{}).follow(1, 30)
		c.start(1, Config{}).follow(1, 30).tamperWith(func(frame []byte) []byte {
			if frameKind(frame[0]) == found && len(frame) == envelopeBytes+16 {
				frame[envelopeBytes+7]++ // a wrong height
			}
			return bytes.Replace(frame, []byte("<order"), []byte("<forgd"), 1)
		})
		spare := c.start(3, Config{}).follow(29, 30)
		for range 10 { // peers are asked in random order
			time.Sleep(10 * time.Second)
			spare.wantLog(1, 30)
		}
		if _, err := spare.Read(c.Context(), 31, 1); !errors.Is(err, blockstore.ErrMissing) {
			c.Errorf("reading past the end: %v", err)
		}
		c.nodes[0].stop()
		if _, err := spare.Read(c.Context(), 5, 1); !errors.Is(err, errNoPeer) {
			c.Errorf("reading what only a liar has: %v", err)
		}
	})
}

func TestScrubFindsRotAndPeersRepairIt(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		n := c.start(0, Config{}).follow(1, 30)
		n.stop()
		n = c.start(0, Config{})
		n.awaitCovers(30)
		n.rot("segments", []byte(mark(8)))
		n.rot("segments", []byte(mark(30)))
		n.rot("evidence", c.log.Block(20).Signature[:])
		n.rot("evidence", c.log.Certificate(14).Votes[0].Signature[:])
		c.await("it owns up", func() bool { h := n.Holding(); return h.From == 9 && h.Through == 29 && !h.Evidence })

		peer := c.start(1, Config{}).follow(1, 30)
		n.awaitCovers(30)
		peer.stop()
		time.Sleep(timeout)
		n.awaitCovers(30)
		n.wantLog(1, 30)
	})
}

func TestHoldingDropsWhenAFileVanishes(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		n := c.start(0, Config{}).follow(1, 30)
		n.stop()
		c.must(n.fs.Remove(dataDir + "/evidence/0000000000.proposals"))
		n = c.start(0, Config{})
		if New(n.config).Holding().Through > 0 {
			c.Fatal("it makes claims before it has looked at its files")
		}
		for range 100 {
			if time.Sleep(time.Millisecond); n.covers(30) {
				c.Fatal("it claims evidence that it has lost")
			}
		}
		c.start(1, Config{}).follow(1, 30)
		n.awaitCovers(30)
	})
}

func TestEntriesGoOnlyBeyondBothRetentionAndKeepFrom(t *testing.T) {
	simulate(t, 100, func(c *historyCluster) {
		const retention = 128 << 10
		discarding := c.start(0, Config{RetainBytes: retention, Discard: true}).followOutlines(1, 100, true)
		careful := c.start(1, Config{RetainBytes: retention}).followOutlines(1, 100, true)
		time.Sleep(timeout)
		offer := discarding.Holding()
		if offer.From != 1 || offer.Dispensable < 50 || offer.Dispensable > 95 || careful.Holding().Dispensable > 1 {
			c.Fatalf("before KeepFrom rises they say %+v and %+v", offer, careful.Holding())
		}
		c.keepFrom.Store(100)
		c.await("both have dropped", func() bool { return discarding.Holding().From > 1 && careful.Holding().From > 1 })
		whole, _ := discarding.packs.Whole().Around(100)
		first := max(discarding.Holding().From, whole.Low)
		if first > offer.Dispensable || !discarding.covers(100) {
			c.Fatalf("its retention began at %d, and it holds %+v", offer.Dispensable, discarding.Holding())
		}
		discarding.wantLog(first, 100)

		spare := c.start(3, Config{Discard: true}).follow(99, 100)
		wantGone := func(n *historyNode) {
			c.Helper()
			_, err := n.Read(c.Context(), 2, 1)
			if gone, ok := errors.AsType[*GoneError](err); !ok || gone.First != c.log.Block(100).First {
				c.Errorf("got %v, want the first position that must be kept", err)
			}
			n.wantLog(99, 100)
		}
		wantGone(discarding)
		wantGone(spare)
		careful.stop()
		wantGone(discarding)
		wantGone(spare)
		spare.wantLog(first, 100) // it serves what its peer has
		discarding.stop()
		wantGone(spare)
		_, err := spare.Locate(c.Context(), 0)
		if gone, ok := errors.AsType[*GoneError](err); !ok || gone.First != c.log.Block(100).First {
			c.Errorf("with no peer and no evidence, got %v", err)
		}
	})
}

func TestRetentionCountsBodiesAndDropsThem(t *testing.T) {
	simulate(t, 100, func(c *historyCluster) {
		config := Config{RetainBytes: 256 << 10, Discard: true}
		holder, follower := c.start(0, config).followOutlines(1, 100, true), c.start(1, config).followOutlines(1, 100, false)
		time.Sleep(timeout)
		offer := holder.Holding().Dispensable
		if other := follower.Holding().Dispensable; offer < other+20 {
			c.Fatalf("with bodies it retains from block %d, and without them from %d", offer, other)
		}
		oldest := &c.log.Block(2).Packs[0].PackHeader
		if !holder.packs.Has(oldest) {
			c.Fatal("it dropped a body before KeepFrom rose")
		}
		c.keepFrom.Store(uint64(offer))
		c.await("it drops bodies", func() bool { return !holder.packs.Has(oldest) })
		holder.wantLog(offer, 100)
	})
}

func TestAReadGetsOnlyTheBodiesThatItNeeds(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		holder, n := c.start(0, Config{}).followOutlines(1, 30, true), c.start(1, Config{}).followOutlines(20, 30, false)
		n.awaitCovers(30)
		outlines, err := n.Outlines(c.Context(), 2, 1<<20)
		if c.must(err); n.filled.Load() > 0 || len(outlines.Blocks) < 5 || outlines.Blocks[0].Whole() {
			c.Fatalf("backfill and a read of %d outlines got %d bodies", len(outlines.Blocks), n.filled.Load())
		}
		some, err := n.ReadSome(c.Context(), 20, 1<<20, func(_ *ledger.Listing, first ledger.Position) bool { return first == c.log.Block(25).First })
		if c.must(err); n.filled.Load() != 1 || !some.Blocks[5].Whole() {
			c.Fatalf("a read of one pack got %d bodies, or not that one", n.filled.Load())
		}
		n.wantLog(1, 30)
		holder.stop()
		if _, err := n.Read(c.Context(), 25, 1); !errors.Is(err, packstore.ErrMissing) {
			c.Errorf("reading what no one holds: %v", err)
		}
	})
}

func TestBodiesThatNoPeerHasComeFromTheArchive(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		c.start(1, c.archived("file://"+c.TempDir(), 30)).followOutlines(1, 30, false).wantLog(1, 30)
	})
}

func TestTheScrubReadsBodiesToo(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		n := c.start(0, Config{}).followOutlines(1, 30, true)
		n.rot("packs/segments", []byte(mark(8)))
		c.await("it owns up", func() bool { return !n.packs.Whole().Has(8) && !n.packs.Has(&c.log.Block(8).Packs[0].PackHeader) })
	})
}

// The block was whole only by the body that rode in it, and the peer's copy has none.
func TestALostBlockIsNoLongerWhole(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		n := c.start(0, Config{}).follow(1, 30)
		n.packs.MarkWhole(c.log.Block(8).Block)
		n.rot("segments", []byte(mark(8)))
		n.store.Forget()
		c.await("it owns up", func() bool { return n.Holding().From == 9 })
		c.start(1, Config{}).followOutlines(1, 30, false)
		if n.awaitCovers(30); n.packs.Whole().Has(8) {
			c.Error("it claims a body that it has lost")
		}
	})
}

func TestRetentionByAge(t *testing.T) {
	simulate(t, 60, func(c *historyCluster) {
		n := c.start(0, Config{RetainAge: time.Minute, Discard: true}).follow(1, 30)
		time.Sleep(50 * time.Second)
		n.follow(31, 60)
		if time.Sleep(time.Second); n.Holding().Dispensable > 1 {
			c.Fatalf("it offers young entries: %+v", n.Holding())
		}
		if time.Sleep(30 * time.Second); n.Holding().Dispensable < 20 || n.Holding().Dispensable > 31 {
			c.Fatalf("only the first 30 blocks are old, and it says %+v", n.Holding())
		}
	})
}

func FuzzReceive(f *testing.F) {
	for kind := askSpan; kind <= notFound; kind++ {
		f.Add(ledger.Append(ledger.Marshal(&envelope{kind, 1}), &request{Heights: blockstore.Range{Low: 2, High: 4}, MaxBytes: 1 << 63}))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		simulate(t, 5, func(c *historyCluster) {
			n := c.start(0, Config{}).follow(1, 5)
			_ = n.Receive(c.nodes[1].key, frame)
			time.Sleep(time.Millisecond)
			if chain := new(blockstore.Chain); ledger.Unmarshal(frame, chain) == nil {
				_ = n.checkChain(chain, blockstore.Range{Low: 1, High: 5}, c.log.Block(5).Hash())
			}
			if span := new(ledger.Span); ledger.Unmarshal(frame, span) == nil {
				_ = n.checkSpan(span, 1)
			}
		})
	})
}

// With an archive, KeepFrom is often above the last checkpoint.
func TestRotInWhatTheNextStartNeedsIsMendedBelowKeepFrom(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		c.keepFrom.Store(25)
		c.start(1, Config{}).follow(1, 30)
		n := c.start(0, Config{}).follow(1, 10)
		n.vote(11, 30)
		n.write(chain.Write{Commit: c.log.Span(11, 14)}, chain.Write{Commit: c.log.Span(15, 30)})
		n.committed.Store(&c.log.Block(30).Header)
		n.stop()
		n.rot("segments", []byte(mark(18)))
		n = c.start(0, Config{})
		c.await("it can replay from its checkpoint", func() bool {
			return len(n.store.Inventory().Held.Holes(blockstore.Range{Low: 10, High: 30})) == 0
		})
	})
}
