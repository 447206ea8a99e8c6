package archiver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Another node has just had the blocks read back, and has dropped them. Then the store loses them.
func TestNoSeatedNodeDropsOnAnotherNodesCheck(t *testing.T) {
	harms := map[string]func(*cluster){
		"rotten":    func(c *cluster) { c.flipBit(c.objects(archive.Bodies)[0]) },
		"deleted":   func(c *cluster) { c.must(os.Remove(c.objects(archive.Bodies)[0])) },
		"unmounted": func(c *cluster) { c.must(os.Rename(c.dir, c.dir+".away")) },
	}
	roles := map[string]func(*state.Member){
		"acceptor":   func(*state.Member) {},
		"matchmaker": func(m *state.Member) { m.Acceptor, m.Matchmaker = false, true },
		"leaver":     func(m *state.Member) { m.Acceptor, m.Matchmaker, m.Standing = false, false, state.Leaving },
	}
	for store, harm := range harms {
		for role, assign := range roles {
			for _, discard := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/discard=%v", store, role, discard), func(t *testing.T) {
					simulateAt(t, ledger.Protocol7, 3, 1, func(c *cluster) {
						c.archiveQuietly(10)
						assign(c.member(2))
						c.startWithNoScrub(0, 1, 3)
						c.discard = discard
						c.startWithNoScrub(2)
						c.await("the replica may drop", func() bool { return c.releases(3, c.top()) })
						harm(c)
						if below := c.nodes[2].Release(c.Context(), disk.Range{Low: 1, High: c.top()}); below > 1 && c.firstLost(1) != 0 {
							c.Errorf("it may drop the blocks below %d", below)
						}
					})
				})
			}
		}
	}
}

// dropAfterRot has an object rot between two replicas' drops. It fails if the second may then drop the last sound copy.
func (c *cluster) dropAfterRot() error {
	c.archiveQuietly(10)
	c.startWithNoScrub()
	c.await("one replica may drop", func() bool { return c.releases(3, c.top()) })
	c.flipBit(c.objects(archive.Bodies)[0])
	if below := c.nodes[4].Release(c.Context(), disk.Range{Low: 1, High: c.top()}); below > 1 && c.firstLost(1) != 0 {
		return errors.New("the other replica may drop the last sound copy")
	}
	return nil
}

func TestOnAQuietLogEachReplicaReadsBackWhatItDrops(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 2, func(c *cluster) {
		c.quiet = true
		c.must(c.dropAfterRot())
	})
}

// A block comes due with the first of its files, and its bodies may stay for days in another.
func TestBlocksAreReadAgainWhenTheirFileGoesMuchLater(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.archiveQuietly(10)
		all := disk.Range{Low: 1, High: c.top()}
		k := c.keeper(0)
		if below := k.Release(c.Context(), all); below <= all.High {
			c.Fatalf("it may drop only the blocks below %d", below)
		}
		c.flipBit(c.objects(archive.Bodies)[0])
		time.Sleep(2 * freshFor)
		k.config.Going = func(ledger.Height) disk.Ranges { return disk.Ranges{all} }
		if below := k.Release(c.Context(), all); below > 1 {
			c.Errorf("it may drop the blocks below %d", below)
		}
	})
}

func TestSealedHeadersAreReadBackBeforeTheyGoThoughEvidenceShouldHaveThemToo(t *testing.T) {
	simulateOld(t, func(c *cluster) {
		c.startWithNoScrub()
		c.awaitSealed()
		for _, n := range slices.Clone(c.nodes) {
			n.stop()
		}
		c.locked(func() { c.membership.ArchivedFrom = 1 })
		c.flipBit(c.objects(archive.Headers)[0])
		if below := c.keeper(0).ReleaseEvidence(c.Context(), firstTile); below > 1 {
			c.Errorf("it may drop the headers below %d, and those of %v are in no sound object", below, c.unsealed())
		}
	})
}

func TestAnObjectThatTheStoreKeepsFailingToGiveIsStoredAgain(t *testing.T) {
	for code, isDamage := range map[string]bool{"SlowDownRead": true, "InternalError": true, "SlowDown": false} {
		t.Run(code, func(t *testing.T) {
			var rotten atomic.Pointer[string]
			c, k := inBucket(t, func(r *http.Request) string {
				if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/bodies/") {
					rotten.CompareAndSwap(nil, new(r.URL.Path))
				} else if path := rotten.Load(); path != nil && r.URL.Path == *path {
					return code
				}
				return refuseChanges(r)
			})
			_, _, _, err := k.lookAt(t.Context(), c.status(0), 1)
			gaps := k.gaps(c.status(0))
			if len(gaps) > 0 != isDamage || (err == nil) != isDamage || strings.Contains(fmt.Sprint(k.Problems()), "has lost") {
				t.Fatalf("the scrub ends with %v, finds the gaps %v, and says %v", err, gaps, k.Problems())
			}
			for _, gap := range gaps {
				c.must(k.mendDown(t.Context(), gap))
			}
			if below := k.Release(t.Context(), disk.Range{Low: 1, High: c.top()}); below > c.top() != isDamage {
				t.Errorf("it may drop the blocks below %d, and says %v", below, k.Problems())
			}
		})
	}
}

func TestAScrubThatGetsNowhereIsReported(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.archiveQuietly(10)
		var mended atomic.Bool
		c.prepare = func(k *Keeper) {
			k.reader.Accept = func(context.Context, *archive.Segment) error {
				if mended.Load() {
					return nil
				}
				return errors.New("the store hangs up")
			}
			k.unlinked.Accept = k.reader.Accept
		}
		c.start()
		c.await("a node says so, and counts on no block", func() bool { return c.nodes[0].says("the store hangs up") && c.nodes[0].Doubted().Has(10) })
		mended.Store(true)
		c.await("the report ends", func() bool { return len(c.nodes[0].Problems())+len(c.nodes[0].Doubted()) == 0 })
	})
}

func TestANodeDoubtsTheArchiveUntilItHasLooked(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.grow(3)
		c.archiveWithGap()
		c.bodiesDropped = 100
		if got := c.keeper(0).Doubted(); !slices.Equal(got, disk.Ranges{{Low: 1, High: c.top()}}) {
			c.Errorf("before its first look it doubts %v", got)
		}
		c.start()
		c.await("it doubts only the gap", func() bool { return slices.Equal(c.nodes[0].Doubted(), disk.Ranges{{Low: 4, High: 6}}) })
	})
}

// holdOnly leaves a node with the bodies of some blocks, which its peers cannot get from it.
func (c *cluster) holdOnly(k *Keeper, held disk.Range) {
	k.config.HasEntries = func(h ledger.Height) (some, all bool) {
		some, _ = c.hasEntries(h)
		return some, held.Has(h)
	}
	k.config.Read = func(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
		if !held.Has(from) {
			return nil, errMissing
		}
		return c.read(ctx, from, maxBytes)
	}
}

func TestANodeUploadsWhatItHoldsInTheMiddleOfAGap(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.grow(6)
		c.record()
		c.bodiesDropped = 100
		c.start(0, 1)
		c.await("the loss is known", func() bool { return c.nodes[0].says("has lost blocks 1 to") })
		c.prepare = func(k *Keeper) { c.holdOnly(k, disk.Range{Low: 5, High: 10}) }
		c.start(2)
		want := disk.Ranges{{Low: 1, High: 4}, {Low: 11, High: c.top()}}
		for i, n := range c.nodes {
			c.await("each node calls only the rest lost", func() bool { return slices.Equal(n.gaps(c.status(i)), want) })
		}
	})
}

func TestAStoreThatTakesNoUploadIsNotTakenForALoss(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.grow(3)
		c.record()
		obstacle := filepath.Join(c.dir, fmt.Sprintf("%x", c.log.ID[:]), string(archive.Bodies), "000000")
		c.must(errors.Join(os.MkdirAll(filepath.Dir(obstacle), 0o700), os.WriteFile(obstacle, nil, 0o600)))
		c.start()
		c.await("a node warns against writing the blocks off", func() bool { return c.nodes[0].says("write nothing off") })
		c.must(os.Remove(obstacle))
		c.await("they are mended", func() bool { return c.firstLost(1) == 0 && len(c.nodes[0].Problems()) == 0 })
	})
}

// The others have read the blocks back, and will not do so again until they have forgotten that.
func TestDamageEndsThoughTheLeaderIsTheLastToFindItMended(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.archiveQuietly(10)
		all := disk.Range{Low: 1, High: 10}
		c.commit(state.Finding{Fact: state.Damaged, Blocks: all, At: 10})
		look := func(i int) state.Findings {
			c.log.Append()
			k := c.keeper(i)
			_, err := k.examine(c.Context(), c.status(i), all)
			c.must(err)
			found, _ := k.survey(c.status(i), time.Now())
			return found
		}
		follower := look(1)
		if leader := look(0); !slices.ContainsFunc(leader, func(f state.Finding) bool { return c.membership.IsNews(f) && follower.Cover(f) }) {
			c.Errorf("the leader suggests %v, and the other would witness %v", leader, follower)
		}
	})
}

func TestOneLostObjectStopsOnlyItsOwnDrop(t *testing.T) {
	simulate(t, 3, 1, func(c *cluster) {
		c.grow(3)
		c.archiveWithGap()
		c.dropped = 7
		c.start()
		c.await("the damage is known", func() bool { return c.nodes[0].Damaged().Has(4) })
		time.Sleep(5 * time.Second) // for the log to record it
		all := disk.Range{Low: 1, High: c.top()}
		for _, i := range []int{0, 3} {
			k := c.nodes[i].Keeper
			c.await("the blocks above it may go", func() bool { return k.Release(c.Context(), disk.Range{Low: 7, High: all.High}) > all.High })
			c.await("and those around it", func() bool { return k.Release(c.Context(), all, k.Damaged()...) > all.High })
			time.Sleep(2 * choreEvery)
			if below := c.release(k, all); below > 4 {
				c.Errorf("node %d may drop the blocks below %d", i, below)
			}
		}
	})
}

// Each node in turn drops the blocks. The object rots before the last one's turn, while the shared check is still fresh.
func TestOnABusyLogTheLastReplicaReadsBackWhatItDrops(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 4, func(c *cluster) {
		readers := c.noteReaders()
		c.archiveQuietly(10)
		c.startWithNoScrub()
		for i := range 6 {
			c.await("a node may drop", func() bool { return c.releases(i, c.top()) })
		}
		if len(readers()) == 0 {
			c.Fatal("the first replicas shared no check")
		}
		time.Sleep(readingStands)
		c.flipBit(c.objects(archive.Bodies)[0])
		c.await("the last may drop", func() bool { return c.releases(6, c.top()) })
		if lost := c.firstLost(1); lost != 0 {
			c.Errorf("it may drop the last sound copy of block %d", lost)
		}
	})
}

// One node has the last copy. Whatever its role and settings, it lets that go, by a drop or by its release, only once the store is sound again.
func TestNoLastCopyGoesWhateverTheStoreTheRoleAndTheSettings(t *testing.T) {
	harms := map[string]func(*cluster){
		"sound":     func(*cluster) {},
		"rotten":    func(c *cluster) { c.flipBit(c.objects(archive.Bodies)[0]) },
		"deleted":   func(c *cluster) { c.must(os.Remove(c.objects(archive.Bodies)[0])) },
		"unmounted": func(c *cluster) { c.must(os.Rename(c.dir, c.dir+".away")) },
	}
	settings := map[string]func(*cluster){
		"plain": func(*cluster) {},
		"quiet": func(c *cluster) {
			c.prepare = func(k *Keeper) { holdScrub(k); k.config.Quiet = func() bool { return true } }
		},
		"discard": func(c *cluster) { c.discard = true },
		"lost":    func(c *cluster) { c.settings = "?lost=1-10" },
	}
	for store, harm := range harms {
		for role, last := range map[string]int{"acceptor": 2, "replica": 3, "swapped out": 3} {
			for setting, set := range settings {
				t.Run(strings.Join([]string{store, role, setting}, "/"), func(t *testing.T) {
					simulateAt(t, ledger.Protocol7, 3, 2, func(c *cluster) {
						c.archiveQuietly(10)
						c.startWithNoScrub(c.allBut(last)...)
						set(c)
						c.start(last)
						for _, i := range slices.Backward(c.allBut(last)) {
							c.await("the others may drop", func() bool { return c.releases(i, c.top()) })
						}
						time.Sleep(readingStands)
						harm(c)
						c.wantKeptUntilSound(last, role == "swapped out")
					})
				})
			}
		}
	}
}

func (c *cluster) wantKeptUntilSound(last int, leaves bool) {
	letsGo := func() bool { return c.releases(last, c.top()) }
	if leaves {
		c.locked(func() {
			c.membership = new(*c.membership)
			c.membership.Members = slices.Clone(c.membership.Members)
			c.member(last).Replica, c.member(last).Standing = false, state.Leaving
		})
		letsGo = func() bool { return c.nodes[last].ReadBelow() > 0 }
	}
	if _, err := os.Stat(c.dir + ".away"); err == nil {
		if time.Sleep(5 * time.Second); letsGo() {
			c.Fatal("it lets the blocks go while the archive is away")
		}
		c.must(os.Rename(c.dir+".away", c.dir))
	}
	c.await("it lets the blocks go", letsGo)
	if lost := c.firstLost(1); lost != 0 {
		c.Errorf("it lets the last sound copy of block %d go", lost)
	}
}
