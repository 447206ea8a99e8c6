package history

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// gapped returns the settings of a node whose archive has blocks 1 to 120, less the segments that end at the given heights.
// No later header names a block from 32 to 40, so a gap from 41 to 50 cuts their segment off.
func (c *historyCluster) gapped(settings string, lost ...ledger.Height) Config {
	dir := c.TempDir()
	config := c.archived("file://"+dir+settings, 120)
	for _, high := range lost {
		objects, err := filepath.Glob(fmt.Sprintf("%s/*/*/*/*/*/%03d-*", dir, high))
		if err != nil || len(objects) < 3 {
			c.Fatalf("the segment's objects are %q: %v", objects, err)
		}
		for _, name := range objects {
			c.must(os.Remove(name))
		}
	}
	c.keepFrom.Store(121)
	return config
}

func TestANodeDoesWithoutOnlyTheEvidenceThatIsWrittenOff(t *testing.T) {
	for name, story := range map[string]struct {
		settings     string
		unsound      bool
		archivedFrom ledger.Height
		covers       bool
		problem      string
	}{
		"not written off":             {problem: "evidence of blocks 1 to 50 is missing"},
		"another is written off":      {settings: "?lost=11-20", problem: "evidence of blocks 1 to 50 is missing"},
		"the archive lacks more":      {settings: "?lost=41-50", unsound: true, problem: "evidence of blocks 1 to 50 is missing"},
		"the archive began later":     {settings: "?lost=31-50", archivedFrom: 11, problem: "evidence of blocks 1 to 50 is missing"},
		"but not what it cuts off":    {settings: "?lost=41-50", covers: true, problem: "write them off too, with lost=31-40"},
		"with what it cuts off":       {settings: "?lost=41-50&lost=31-40", covers: true},
		"with more than is lost":      {settings: "?lost=25-65", covers: true},
		"with everything that is old": {settings: "?from=51", unsound: true, covers: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateEach(t, 126, func(c *historyCluster) {
				config := c.gapped(story.settings, 50)
				config.Archiver.(*fakeArchiver).unsound.Store(story.unsound)
				c.log.State.Membership.ArchivedFrom = story.archivedFrom
				n := c.start(0, config).follow(121, 126)
				time.Sleep(timeout)
				if n.covers(126) != story.covers || len(n.Problems()) != min(len(story.problem), 1) || !n.hasProblem(story.problem) {
					c.Errorf("it holds %+v, and says %q", n.Holding(), n.Problems())
				}
				if want := story.covers && story.problem != ""; n.CutsOff() != want {
					c.Errorf("CutsOff is %t", !want)
				}
			})
		})
	}
}

func TestAReplicaIsContentWithAGapThatIsWrittenOff(t *testing.T) {
	simulateEach(t, 126, func(c *historyCluster) {
		config := c.gapped("?lost=31-50", 50)
		config.Archiver.(*fakeArchiver).unsound.Store(true) // it does not watch the archive
		c.replica.Store(true)
		n := c.start(4, config).follow(121, 126)
		if time.Sleep(timeout); n.store.Unbroken().Low != 51 || len(n.Problems()) > 0 {
			c.Errorf("it has the evidence of %v, and says %q", n.store.Unbroken(), n.Problems())
		}
	})
}

func TestEvidenceThatIsWrittenOffIsStillCopiedFromAPeerThatHasIt(t *testing.T) {
	simulateEach(t, 126, func(c *historyCluster) {
		config := c.gapped("?lost=41-50", 50)
		early := c.start(0, config).follow(121, 126)
		early.awaitCovers(126)
		c.start(1, config).follow(1, 126)
		all := func(n *historyNode) bool {
			return len(n.store.Inventory().Proven.Holes(blockstore.Range{Low: 1, High: 126})) == 0
		}
		late := c.start(2, config).follow(121, 126)
		if late.awaitCovers(126); !all(late) {
			c.Error("a newcomer does without evidence that a peer has")
		}
		c.await("the node that did without has it, and is content", func() bool { return all(early) && len(early.Problems()) == 0 })
	})
}

func TestTheLastGapIsGoneOnlyIfItIsWrittenOff(t *testing.T) {
	for settings, resumes := range map[string]ledger.Height{"": 0, "?lost=11-20": 21, "?lost=41-50": 51, "?lost=25-65": 66, "?from=51": 51} {
		simulateEach(t, 126, func(c *historyCluster) {
			config := c.gapped(settings, 50)
			above := c.log.Block(51).First
			acceptor := c.start(0, config).follow(121, 126)
			c.await("it has the evidence above the gap", func() bool { return acceptor.store.Unbroken().Low == 51 })
			if proven, _ := acceptor.LastGap(c.Context()); proven != above {
				c.Errorf("with %q, the evidence begins at position %d, want %d", settings, proven, above)
			}
			for _, n := range []*historyNode{acceptor, c.start(3, config).follow(121, 126)} { // a spare fills no holes
				if _, gone := n.LastGap(c.Context()); (gone != nil) != (resumes > 0) || gone != nil && gone.First != c.log.Block(resumes).First {
					c.Errorf("with %q, the last gap is %v", settings, gone)
				}
			}
		})
	}
}

func TestAReadAtAGapWithoutHeadersIsToldThatOnlyWhatIsWrittenOffIsGone(t *testing.T) {
	for settings, resumes := range map[string]ledger.Height{"": 0, "?lost=41-50": 0, "?lost=31-40": 0, "?lost=31-50": 51, "?lost=25-65": 66, "?from=51": 51} {
		simulateEach(t, 126, func(c *historyCluster) {
			n := c.start(0, c.gapped(settings, 50)).follow(121, 126)
			time.Sleep(timeout)
			_, readErr := n.Read(c.Context(), 35, 1)
			_, cutErr := n.Locate(c.Context(), c.log.Block(35).First)
			_, lostErr := n.Locate(c.Context(), c.log.Block(45).First)
			for _, err := range []error{readErr, cutErr, lostErr} {
				if gone, ok := errors.AsType[*GoneError](err); err == nil || ok != (resumes > 0) || ok && gone.First != c.log.Block(resumes).First {
					c.Errorf("with %q, a reader is told: %v", settings, err)
				}
			}
			n.wantLog(26, 30)
			n.wantLog(51, 55)
		})
	}
}

// The search for a position begins in blocks 61 to 70, which only the lost segment above them could link.
func TestTwoLostSegmentsDoNotHideTheEntriesBetweenThem(t *testing.T) {
	simulateEach(t, 126, func(c *historyCluster) {
		n := c.start(3, c.gapped("", 80, 120)).follow(121, 126)
		n.wantLog(81, 90)
		n.wantLog(1, 60)
	})
}

// Only the leaver has the headers that lead through the gap, to blocks that are not written off.
func TestANodeDoesNotDoWithoutEvidenceThatASilentLeaverMayHave(t *testing.T) {
	for name, waived := range map[string]bool{"awaited": false, "waived": true} {
		t.Run(name, func(t *testing.T) {
			simulateEach(t, 126, func(c *historyCluster) {
				config := c.gapped("?lost=41-50", 50)
				leaver := &c.log.State.Membership.Members[1]
				leaver.Standing = state.Leaving
				if waived {
					leaver.WaivedBy = [2]string{"one", "another"}
				}
				n := c.start(0, config).follow(121, 126)
				if time.Sleep(5 * timeout); n.covers(126) != waived {
					c.Errorf("it holds %+v, and says %q", n.Holding(), n.Problems())
				}
				if n.hasProblem("write them off") != waived || n.hasProblem("a leaver that may have it") == waived {
					c.Errorf("it advises %q", n.Problems())
				}
			})
		})
	}
}

func TestAMemberThatWasSilentBeforeItLeftIsWaitedFor(t *testing.T) {
	simulateEach(t, 126, func(c *historyCluster) {
		n := c.start(0, c.gapped("?lost=41-50", 50)).follow(121, 126)
		n.awaitCovers(126)
		synctest.Wait()
		c.log.State.Membership.Members[1].Standing = state.Leaving
		if n.covers(126) {
			c.Error("it would release a member that may have the last headers of the gap")
		}
	})
}

func TestALeaverThatAnswersWithoutTheEvidenceIsNotWaitedFor(t *testing.T) {
	simulateEach(t, 126, func(c *historyCluster) {
		config := c.gapped("?lost=41-50", 50)
		c.log.State.Membership.Members[1].Standing = state.Leaving
		c.start(1, config).follow(121, 126)
		c.start(0, config).follow(121, 126).awaitCovers(126)
	})
}

// The leaver has given the headers that lead through the gap, and no evidence. Then no disk has them.
func TestHeadersInMemoryDoNotHideWhatAGapCutsOff(t *testing.T) {
	simulateEach(t, 126, func(c *historyCluster) {
		config := c.gapped("?lost=41-50", 50)
		member := &c.log.State.Membership.Members[1]
		member.Standing = state.Leaving
		member.WaivedBy = [2]string{"one", "another"}
		leaver := c.start(1, config).follow(1, 126)
		leaver.tamperWith(func(frame []byte) []byte {
			if bytes.Contains(frame, c.log.Block(50).Signature[:]) {
				return nil
			}
			return frame
		})
		n := c.start(0, config).follow(121, 126)
		n.wantLog(1, 40)
		if time.Sleep(timeout); n.CutsOff() {
			c.Errorf("while a peer has the headers, it says %q", n.Problems())
		}
		leaver.stop()
		if time.Sleep(timeout); !n.CutsOff() || !n.hasProblem("lost=31-40") {
			c.Errorf("no disk has the headers that lead to blocks 31 to 40, and it says %q", n.Problems())
		}
		n.wantLog(1, 40) // until it restarts
	})
}

// Every peer is silent, as a dead leaver is. A new index begins with such a search, and lookups wait for it.
func TestAHeaderThatIsWrittenOffIsNotWaitedForOverAndOver(t *testing.T) {
	simulateEach(t, 126, func(c *historyCluster) {
		config := c.gapped("?lost=41-50", 50)
		n := c.start(3, config).follow(121, 126) // a spare fills no holes
		if _, err := n.Ancestor(c.Context(), 40); !errors.Is(err, errHeadersLost) {
			c.Fatalf("a block that is cut off: %v", err)
		}
		began := time.Now()
		for h := ledger.Height(32); h <= 40; h++ {
			if _, err := n.Ancestor(c.Context(), h); !errors.Is(err, errHeadersLost) {
				c.Fatalf("block %d: %v", h, err)
			}
		}
		if took := time.Since(began); took > 0 {
			c.Errorf("it has waited another %v for the same header", took)
		}
		c.start(1, config).follow(1, 126)
		time.Sleep(forgoneRetry)
		n.wantLog(31, 40)
	})
}
