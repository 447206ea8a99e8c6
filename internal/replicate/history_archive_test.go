package replicate

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// fakeArchiver releases the blocks below a height that the test sets.
type fakeArchiver struct {
	below atomic.Uint64
	whole atomic.Bool
}

func (*fakeArchiver) Failing() bool { return false }

func (f *fakeArchiver) Whole() bool { return f.whole.Load() }

func (f *fakeArchiver) Release(_ context.Context, heights blockstore.Range) ledger.Height {
	return min(heights.High+1, ledger.Height(f.below.Load()))
}

// archived returns the settings of a node whose archive has the blocks up to a height, in segments of ten.
func (c *historyCluster) archived(address string, through ledger.Height) historyConfig {
	a, err := archive.Open(address, c.log.ID)
	c.must(err)
	marker := ledger.Hash{1}
	c.must(a.Mark(c.Context(), marker))
	for h := ledger.Height(10); h <= through; h += 10 {
		_, err := a.Put(c.Context(), marker, c.log.Lineage, archive.Spans{*c.log.Span(h-9, h-5), *c.log.Span(h-4, h)})
		c.must(err)
	}
	return historyConfig{Archive: a, Archiver: new(fakeArchiver)}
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
		simulate(t, 30, func(c *historyCluster) {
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

func TestOnlyAWholeArchiveStandsInForEvidence(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		config := c.archived("file://"+c.TempDir(), 0)
		c.keepFrom.Store(21)
		n := c.start(0, config).follow(21, 30)
		if time.Sleep(time.Minute); n.covers(30) {
			c.Fatalf("it says %+v", n.Holding())
		}
		config.Archiver.(*fakeArchiver).whole.Store(true)
		n.awaitCovers(30)
	})
}

// A reader is told to go on from the position that the error names, and so would skip whatever is left before that.
func TestADiscardedReadNamesTheFirstEntryThatIsLeft(t *testing.T) {
	for name, story := range map[string]struct {
		setting string
		lost    []string
		want    ledger.Height
	}{
		"written off":                        {"?from=11", []string{"010"}, 11},
		"a range is written off":             {"?lost=3-20", []string{"010", "020", "030"}, 21},
		"expired":                            {"?expire=1h", []string{"010", "020"}, 21},
		"more is written off than is lost":   {"?from=31", []string{"010", "030"}, 11},
		"more is lost than is written off":   {"?from=11", []string{"010", "020"}, 11},
		"all that the archive had, and more": {"?expire=1h", []string{"010", "020", "030", "040"}, 41},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 50, func(c *historyCluster) {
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

// Each node has a retention of its own, and serves a read from its peers' disks too.
func TestADiscardedReadNamesTheFirstEntryThatAPeerHas(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(41)
		config := historyConfig{Discard: true}
		n := c.start(0, config).followOutlines(41, 50, true)
		c.start(1, config).followOutlines(31, 50, true)
		c.start(2, config).followOutlines(21, 50, true)
		wantFirst := func(height ledger.Height) {
			c.Helper()
			_, err := n.Read(c.Context(), 5, 1)
			if gone, ok := errors.AsType[*GoneError](err); !ok || gone.First != c.log.Block(height).First {
				c.Errorf("want position %d, and got %v", c.log.Block(height).First, err)
			}
			_, err = n.Read(c.Context(), height, 1)
			c.must(err)
		}
		wantFirst(21)

		// A peer that claims more than it has would send the reader on by one block at a time.
		c.start(3, config).followOutlines(41, 50, true).tamperWith(func(frame []byte) []byte {
			var e envelope
			c.must(ledger.Unmarshal(frame[:envelopeBytes], &e))
			if e.Kind != found && e.Kind != notFound {
				return frame
			}
			return ledger.Append(ledger.Marshal(&envelope{found, e.ID}), &blockstore.Range{Low: 6, High: 6})
		})
		wantFirst(21)
	})
}
