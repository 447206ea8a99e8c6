package history

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// fakeArchiver lets go of the blocks below a height that the test sets. It doubts block 100 if it is told to.
type fakeArchiver struct {
	below   atomic.Uint64
	unsound atomic.Bool
	seen    atomic.Pointer[archive.Inventory]
}

func (f *fakeArchiver) Observe(inventory archive.Inventory) { f.seen.Store(&inventory) }

func (*fakeArchiver) Failing() bool { return false }

func (f *fakeArchiver) Doubted() blockstore.Ranges {
	if f.unsound.Load() {
		return blockstore.Ranges{{Low: 100, High: 100}}
	}
	return nil
}

func (f *fakeArchiver) MayDrop(due blockstore.Ranges, _ bool) blockstore.Ranges {
	return due.Without(blockstore.Range{Low: ledger.Height(f.below.Load()), High: maxHeight})
}

// archived returns the settings of a node whose archive has the blocks up to a height, in segments of ten.
// The log declares the gaps that the address names.
func (c *historyCluster) archived(address string, through ledger.Height) Config {
	a, err := archive.Open(address, c.log.ID)
	c.must(err)
	marker := ledger.Hash{1}
	c.must(a.Mark(c.Context(), marker))
	for h := ledger.Height(10); h <= through; h += 10 {
		_, err := a.Put(c.Context(), marker, c.log.Lineage, archive.Spans{*c.log.Span(h-9, h-5), *c.log.Span(h-4, h)})
		c.must(err)
	}
	if through > 0 {
		c.log.State.Membership.Archive = marker
		c.record(func(custody *state.Custody) {
			custody.Lost = a.AllWrittenOff(c.log.Lineage)
			if a.Expire > 0 {
				custody.ExpiredBelow = through + 1
			}
		})
	}
	return Config{Archive: archive.Only(a), Archiver: new(fakeArchiver)}
}

func TestNewcomerLivesOffTheArchive(t *testing.T) {
	simulate(t, 60, func(c *historyCluster) {
		config := c.archived("file://"+c.TempDir(), 50)
		c.keepFrom.Store(45)
		c.start(3, config).follow(51, 60).wantLog(1, 60)
		newcomer := c.start(1, config).follow(51, 60)
		newcomer.awaitCovers(60)
		c.await("it has all the evidence", func() bool {
			return len(newcomer.store.Inventory().Proven.Holes(blockstore.Range{Low: 1, High: 60})) == 0
		})
	})
}

func TestMissingEntriesAreGoneOnlyIfTheyMayExpire(t *testing.T) {
	for setting, want := range map[string]bool{"": false, "?expire=1h": true, "?from=11": true} {
		simulateEach(t, 30, func(c *historyCluster) {
			dir := c.TempDir()
			config := c.archived("file://"+dir+setting, 20)
			bodies, err := filepath.Glob(dir + "/*/bodies/*/*/*/010-*")
			c.must(errors.Join(err, os.Remove(bodies[0])))
			time.Sleep(time.Until(time.UnixMilli(int64(c.log.Block(30).Time))) + 2*time.Hour)
			c.keepFrom.Store(21)
			n := c.start(0, config).follow(21, 30)
			c.await("it has all the evidence", func() bool { return n.store.Inventory().Proven.Has(1) })
			_, err = n.Read(c.Context(), 5, 1)
			if _, gone := errors.AsType[*GoneError](err); err == nil || gone != want {
				c.Errorf("with %q, reading lost entries: %v", setting, err)
			}
		})
	}
}

func TestNothingIsDroppedThatTheArchiverDoesNotRelease(t *testing.T) {
	simulate(t, 60, func(c *historyCluster) {
		config := c.archived("file://"+c.TempDir(), 0)
		config.RetainBytes = 1
		c.keepFrom.Store(50)
		n := c.start(0, config).follow(1, 60)
		if time.Sleep(time.Minute); n.Holding().From != 1 {
			c.Fatalf("it says %+v", n.Holding())
		}
		config.Archiver.(*fakeArchiver).below.Store(50)
		c.await("it drops blocks", func() bool { return n.Holding().From > 1 })
	})
}

// A reader is told to go on from the position that the error names. The log must keep the entry there.
func TestADiscardedReadNamesTheEndOfTheDeclaredGap(t *testing.T) {
	for name, story := range map[string]struct {
		setting string
		lost    []string
		want    ledger.Height
	}{
		"written off":                      {"?from=11", []string{"010"}, 11},
		"a range is written off":           {"?lost=3-20", []string{"010", "020", "030"}, 21},
		"more is written off than is lost": {"?from=31", []string{"010", "030"}, 31},
		"more is lost than is written off": {"?from=11", []string{"010", "020"}, 11},
		"an empty block parts two gaps":    {"?lost=1-14&lost=16-30", []string{"010", "020", "030"}, 31},
		"an entry parts two gaps":          {"?lost=1-10&lost=12-30", []string{"010", "030"}, 11},
		"what the nodes must keep":         {"?lost=1-45", []string{"010"}, 41},
		"some may have expired":            {"?expire=1h", []string{"010", "020"}, 41},
		"all has expired":                  {"?expire=1h", []string{"010", "020", "030", "040"}, 41},
	} {
		t.Run(name, func(t *testing.T) {
			simulateEach(t, 50, func(c *historyCluster) {
				dir := c.TempDir()
				config := c.archived("file://"+dir+story.setting, 40)
				for _, high := range story.lost {
					bodies, err := filepath.Glob(dir + "/*/bodies/*/*/*/" + high + "-*")
					c.must(errors.Join(err, os.Remove(bodies[0])))
				}
				time.Sleep(time.Until(time.UnixMilli(int64(c.log.Block(50).Time))) + 2*time.Hour)
				c.keepFrom.Store(41)
				n := c.start(0, config).follow(41, 50)
				c.await("it has all the evidence", func() bool { return n.store.Inventory().Proven.Has(1) })
				_, err := n.Read(c.Context(), 5, 1)
				if gone, ok := errors.AsType[*GoneError](err); !ok || gone.First != c.log.Block(story.want).First {
					c.Errorf("want position %d, and got %v", c.log.Block(story.want).First, err)
				}
			})
		})
	}
}

func TestANewcomerCopiesTheLineageFromTheArchiveIfNoPeerHasIt(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		config := c.archived("file://"+c.TempDir(), 20)
		config.Lineage = ledger.NewLineage(c.log.Genesis)
		c.must(config.Lineage.Add(c.log.Anchor()))
		c.keepFrom.Store(21)
		n := c.start(0, config).follow(21, 30)
		c.await("the first charter is on its disk", func() bool { return n.store.CharterStore().Has(c.log.Charters[0].Link()) })
	})
}

// The node has the bodies of blocks 1 to 30 without their outlines, as after rot in its block store.
func TestBodiesWhoseOutlinesAreLostGoOnlyIfTheArchiverReleasesThem(t *testing.T) {
	for name, lowest := range map[string]ledger.Height{"it has seen them listed": 1, "it has not": 31} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 60, func(c *historyCluster) {
				config := c.archived("file://"+c.TempDir(), 0)
				archiver := &rottenArchiver{rotten: 8}
				config.Archiver = archiver
				config.RetainBytes = 1
				c.keepFrom.Store(31)
				n := c.nodes[0]
				packs, err := packstore.Open(dataDir, packstore.Options{Log: c.log.ID, FS: n.fs, SegmentBytes: 16 << 10})
				c.must(err)
				for _, b := range c.log.Span(1, 30).Blocks {
					for i := range b.Packs {
						synced := make(chan struct{})
						packs.Put(&b.Packs[i].Pack, func() { close(synced) })
						<-synced
					}
					if b.Height >= lowest {
						packs.Listed(b.Outline())
					}
				}
				c.must(packs.Close())
				for c.log.Head().Height <= 31+ledger.PackWindow && lowest > 1 { // until then a later block might list them
					c.log.Append("more")
				}
				top := c.log.Head().Height
				c.start(0, config).followOutlines(top-10, top, true)
				c.keepFrom.Store(uint64(top))
				time.Sleep(time.Minute)
				rotten := &c.log.Block(8).Packs[0].PackHeader
				if !n.packs.Has(rotten) || !archiver.seen.Load().Due.Has(8) {
					c.Fatalf("the archive's copy of block 8 is rotten, and the node has let its own go: it holds %v", n.copies())
				}
				archiver.mended.Store(true)
				c.await("it drops the body", func() bool { return !n.packs.Has(rotten) })
			})
		})
	}
}

// rottenArchiver releases all that it is asked about, but for one block.
type rottenArchiver struct {
	fakeArchiver
	rotten ledger.Height
	mended atomic.Bool
}

func (r *rottenArchiver) MayDrop(due blockstore.Ranges, _ bool) blockstore.Ranges {
	if r.mended.Load() {
		return due
	}
	return due.Without(blockstore.Range{Low: r.rotten, High: r.rotten})
}

func TestANodeWithNoAddressForTheArchiveDropsNothing(t *testing.T) {
	simulate(t, 60, func(c *historyCluster) {
		c.log.State.Membership.Archive = ledger.Hash{1}
		c.keepFrom.Store(50)
		n := c.start(0, Config{RetainBytes: 1}).follow(1, 60)
		if time.Sleep(time.Minute); n.Holding().From != 1 {
			c.Errorf("it cannot read the archive back, and says %+v", n.Holding())
		}
	})
}

// The node has every outline, and the bodies of all but blocks 21 to 40.
func TestEntriesBelowADiscardedGapAreNotCalledDiscarded(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(41)
		n := c.start(0, Config{Discard: true}).followOutlines(1, 20, true).followOutlines(21, 40, false).followOutlines(41, 50, true)
		next := ledger.Height(1)
		for pages := 0; next <= 20; pages++ {
			span, err := n.Read(c.Context(), next, 1<<20)
			if err != nil || pages == 15 {
				c.Fatalf("page %d, from block %d: %v", pages, next, err)
			}
			next = span.Certificate.Tip.Height + 1
		}
		_, err := n.Read(c.Context(), next, 1<<20)
		if gone, ok := errors.AsType[*GoneError](err); !ok || gone.First != c.log.Block(41).First {
			c.Errorf("at the gap, the read ends with %v", err)
		}
	})
}

// followPair commits two blocks under one certificate, and has the bodies of the first alone.
func (n *historyNode) followPair(low ledger.Height) *historyNode {
	span := n.cluster.log.Span(low, low+1)
	for i := range span.Blocks[0].Packs {
		n.packs.Put(&span.Blocks[0].Packs[i].Pack, func() {})
	}
	span.Blocks = []*ledger.Block{span.Blocks[0].Outline(), span.Blocks[1].Outline()}
	n.write(chain.Write{Block: span.Blocks[0]}, chain.Write{Block: span.Blocks[1]}, chain.Write{Commit: span})
	n.packs.Listed(span.Blocks[0])
	n.packs.MarkWhole(span.Blocks[0])
	return n
}

// wantStart requires that a read from a discarded block is sent to the entry of another, and that it can read that.
func (n *historyNode) wantStart(from, start ledger.Height) {
	c := n.cluster
	c.Helper()
	_, err := n.Read(c.Context(), from, 1<<20)
	if gone, ok := errors.AsType[*GoneError](err); !ok || gone.First != c.log.Block(start).First {
		c.Fatalf("want position %d, and got %v", c.log.Block(start).First, err)
	}
	n.wantLog(start, start)
}

// Blocks 21 and 22 have one certificate, and only the second has lost its bodies. A span ends at a certificate.
func TestAnEntryThatSharesACertificateWithADiscardedOneIsNotCalledDiscarded(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(41)
		n := c.start(0, Config{Discard: true}).followOutlines(1, 20, true).followPair(21).followOutlines(23, 50, true)
		for _, maxBytes := range []int{1, 1 << 20} {
			span, err := n.Read(c.Context(), 21, maxBytes)
			c.must(err)
			if c.must(c.log.Lineage.CheckSpan(span)); !span.Blocks[0].Whole() {
				c.Error("block 21 comes without its bodies")
			}
		}
		n.wantStart(22, 41)
	})
}

// A client gives a node five seconds for a call.
func TestASilentPeerIsWaitedForOnlyOnceAtADiscardedBlock(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(41)
		config := Config{Discard: true}
		c.start(1, config).followOutlines(41, 50, true).tamperWith(func([]byte) []byte { return nil })
		n := c.start(0, config).followOutlines(41, 50, true)
		began := time.Now()
		_, err := n.Read(c.Context(), 5, 1)
		if took := time.Since(began); !errors.As(err, new(*GoneError)) || took > follow.AnswerTimeout+4*hedgeTime {
			c.Errorf("after %v: %v", took, err)
		}
	})
}

// Block 51 has two packs, and only the second is lost. A lookup or a receipt needs only the first.
func TestOnePackOfAPartlyDiscardedBlockCanBeRead(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		entry := ledger.Entry{Origin: "north", System: "pharmacy", Writer: "two", Sequence: 1, Payload: []byte(payload(51))}
		other := entry
		other.Origin = "south"
		c.log.Add(state.Controls{}, entry, other)
		c.log.Append("more")
		c.keepFrom.Store(52)
		n := c.start(0, Config{Discard: true})
		b := c.log.Block(51)
		n.packs.Put(&b.Packs[0].Pack, func() {})
		n.followOutlines(51, 51, false).followOutlines(52, 52, true)
		_, err := n.ReadSome(c.Context(), 51, 1, func(_ *ledger.Listing, at ledger.Position) bool { return at == b.First })
		c.must(err)
		if _, err = n.Read(c.Context(), 51, 1); !errors.As(err, new(*GoneError)) {
			c.Errorf("the whole block gives %v", err)
		}
	})
}

// The way down from block 51 begins in the lost segment. The way from block 63 passes over it.
func TestALostSegmentDoesNotHideTheEntriesBeforeIt(t *testing.T) {
	simulate(t, 63, func(c *historyCluster) {
		dir := c.TempDir()
		config := c.archived("file://"+dir, 50)
		lost, err := filepath.Glob(dir + "/*/*/*/*/*/050-*")
		if err != nil || len(lost) < 2 {
			c.Fatalf("the segment's objects are %q: %v", lost, err)
		}
		for _, name := range lost {
			c.must(os.Remove(name))
		}
		c.keepFrom.Store(51)
		c.start(0, config).follow(51, 63).wantLog(1, 30)
	})
}
