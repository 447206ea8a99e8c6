package archiver

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

func TestReplicasOfDifferentHospitalsArchiveEachSegmentOnce(t *testing.T) {
	const segments = 12
	simulate(t, 3, 4, func(c *cluster) {
		signers := map[ledger.Key]bool{}
		c.route = func(_, _ int, n *notice) bool {
			for _, claim := range n.Claims {
				for _, s := range claim.Signatures {
					signers[s.By] = true
				}
			}
			return true
		}
		c.start()
		c.grow(segments)
		c.awaitArchived()
		if got := len(c.objects(archive.Bodies)); got != segments+1 {
			c.Errorf("%d segments took %d uploads", segments+1, got)
		}
		c.locked(func() {
			for i := range c.nodes {
				if signers[c.key(i)] != (i >= c.acceptors) {
					c.Errorf("node %d signed: %v", i, signers[c.key(i)])
				}
			}
		})
		if c.await("it says what the store lacks", func() bool { return c.nodes[0].says("allows deletes") }); len(c.nodes[0].Problems()) > 0 {
			c.Errorf("problems: %v", c.nodes[0].Problems())
		}
	})
}

func TestStandInsTakeOverFromTheDead(t *testing.T) {
	for name, running := range map[string][]int{"one replica": {0, 1, 2, 3, 4, 5}, "every replica": {0, 1, 2}, "all but two acceptors": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 4, func(c *cluster) {
				c.start(running...)
				c.grow(8)
				if took := c.awaitArchived(); took > 6*time.Second {
					c.Errorf("it took %v", took)
				}
			})
		})
	}
}

// Fast nodes run ahead, and must not stand in for slow ones that are getting on.
func TestABacklogOnUnevenNodesMakesNoMoreUploads(t *testing.T) {
	const segments = 80
	simulate(t, 3, 4, func(c *cluster) {
		c.readTime = func(node int) time.Duration {
			return time.Duration(node-2) * 300 * time.Millisecond
		}
		c.grow(segments)
		c.start()
		if c.awaitArchived(); len(c.objects(archive.Bodies)) > segments+3 {
			c.Errorf("%d segments took %d uploads", segments+1, len(c.objects(archive.Bodies)))
		}
	})
}

// The peak is sixteen segments a second. The nodes have the log's blocks as soon as they are committed.
func TestAtThePeakEachSegmentIsUploadedAndCheckedOnce(t *testing.T) {
	slowtest.Mark(t)
	const acceptors, replicas, segments, segmentEvery = 7, 60, 112, time.Second / 16
	const spanTime, trouble = 150 * time.Millisecond, 2 * time.Second // a segment is two spans
	for name, story := range map[string]struct {
		dead    int
		slowed  func(node int) time.Duration // once the trouble has begun
		maxLag  time.Duration
		maxWork float64
	}{
		"a replica is dead":   {dead: 9, maxLag: 5 * time.Second, maxWork: 1},
		"all are slow":        {slowed: func(node int) time.Duration { return 4*time.Second + time.Duration(node%5)*time.Second }, maxLag: timeout, maxWork: 1.1},
		"one in ten is stuck": {slowed: func(node int) time.Duration { return time.Duration(1-min(1, node%10)) * 5 * time.Second }, maxLag: 5 * time.Second, maxWork: 1.1},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, acceptors, replicas, func(c *cluster) {
				var troubled atomic.Bool
				var spans atomic.Int64
				c.readTime = func(node int) time.Duration {
					spans.Add(1)
					if troubled.Load() && story.slowed != nil {
						return spanTime + story.slowed(node)
					}
					return spanTime
				}
				type check struct {
					attestation ledger.Attestation
					by          ledger.Key
				}
				checks := map[check]bool{}
				c.route = func(_, _ int, n *notice) bool {
					for _, s := range n.Claims {
						if len(s.Signatures) > 1 {
							checks[check{s.Attestation, s.Signatures[1].By}] = true
						}
					}
					return true
				}
				for i := range acceptors + maxReplicas + 1 { // the rest are not archivers
					if story.dead == 0 || i != story.dead {
						c.start(i)
					}
				}
				time.Sleep(2 * choreEvery)
				var lag time.Duration
				for i := range segments {
					troubled.Store(time.Duration(i)*segmentEvery > trouble)
					c.grow(1)
					time.Sleep(segmentEvery)
					lag = max(lag, c.nodes[0].Standing().Lag)
				}
				c.awaitArchived()
				uploads := int(spans.Load()+1) / 2 // those that were given up count too
				most := int(story.maxWork * (segments + 1))
				c.locked(func() {
					c.Logf("%d uploads, %d checks, a lag of %v", uploads, len(checks), lag)
					if uploads > most || len(checks) > most || lag > story.maxLag {
						c.Errorf("that is too much for %d segments", segments+1)
					}
				})
			})
		})
	}
}

func TestSegmentsOverlapOnlyWhereAnAcceptorSendsAFalseCertificate(t *testing.T) {
	for name, lying := range map[string]bool{"honest": false, "one lies": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 4, func(c *cluster) {
				c.readTime = func(int) time.Duration { return idleTick }
				c.end = func(node int, end *ledger.Certificate) {
					if lying && node == 0 {
						end.Votes = end.Votes[:1]
					}
				}
				c.start()
				c.marker()
				synctest.Wait() // or an acceptor could tick just before the log grows, and send its certificate only as the upload ends
				c.grow(24)
				c.awaitArchived()
				twice := -int(c.top())
				for _, path := range c.objects(archive.Bodies) {
					var high, low int
					_, err := fmt.Sscanf(filepath.Base(path), "%d-%d", &high, &low)
					c.must(err)
					twice += high - low + 1
				}
				if lying != (twice > 0) {
					c.Errorf("%d blocks are in two segments", twice)
				}
			})
		})
	}
}

func TestSmallClustersArchiveAndSayWhatTheyLack(t *testing.T) {
	for name, acceptors := range map[string]int{"one node": 1, "three nodes": 3} {
		t.Run(name, func(t *testing.T) {
			simulate(t, acceptors, 0, func(c *cluster) {
				for i := range c.nodes {
					c.member(i).Enrolment.Hospital = "mercy"
				}
				c.start()
				c.grow(3)
				if c.awaitArchived(); !c.nodes[0].says("every acceptor is of mercy") {
					c.Errorf("it says %v", c.nodes[0].Caveats())
				}
			})
		})
	}
}

// The honest nodes cannot read the blocks, so only the claims that are made up here could move KeepFrom.
func TestOnlyAnUnbrokenRunOfTwoHospitalsOnTheOwnChainCounts(t *testing.T) {
	simulate(t, 3, 4, func(c *cluster) {
		c.member(4).Enrolment.Hospital = c.member(3).Enrolment.Hospital
		c.member(6).GatewayOnly = true
		other := c.log.Fork()
		c.grow(3)
		for range 9 {
			other.Append("another branch")
		}
		c.dropped, c.frozen = 100, true
		c.start(0)
		marker := c.marker()
		claim := func(log *ledgertest.Log, first, last ledger.Height) ledger.Attestation {
			return ledger.Attestation{Marker: marker, First: first, Tip: log.Block(last).Tip(), Through: last, Object: ledger.Hash{byte(time.Now().Unix())}}
		}
		elsewhere, forged := claim(c.log, 1, 4), c.signedBy(claim(c.log, 1, 3), 3, 4)
		elsewhere.Marker[0]++
		forged.Signatures[1].By = c.key(5)
		for name, s := range map[string]signed{
			"one signature":     c.signedBy(claim(c.log, 1, 4), 3),
			"one node twice":    c.signedBy(claim(c.log, 1, 5), 3, 3),
			"one hospital":      c.signedBy(claim(c.log, 1, 6), 3, 4),
			"not an archiver":   c.signedBy(claim(c.log, 1, 7), 3, 6),
			"a forgery":         forged,
			"another archive":   c.signedBy(elsewhere, 3, 5),
			"another branch":    c.signedBy(claim(other, 1, 4), 3, 5),
			"beyond a gap":      c.signedBy(claim(c.log, 3, 8), 3, 5),
			"not yet committed": c.signedBy(ledger.Attestation{Marker: marker, First: 1, Tip: ledger.Tip{Height: 50}, Through: 50}, 3, 5),
		} {
			c.tell(s)
			if time.Sleep(time.Second); c.nodes[0].Standing().Below != 1 {
				c.Fatalf("%s: the acceptor can do without the blocks below %d", name, c.nodes[0].Standing().Below)
			}
		}
		c.tell(c.signedBy(claim(c.log, 1, 2), 3, 5))
		c.await("the gap is closed", func() bool { return c.nodes[0].Standing().Below == 9 })
	})
}

func TestNoOneKeyStopsTheArchiveOrGetsAFalseClaimChecked(t *testing.T) {
	// Each lie is told again and again, by a node that always says that it is ready.
	lies := map[string]func(c *cluster, marker ledger.Hash){
		"does nothing": func(c *cluster, _ ledger.Hash) { c.tell() },
		"signs for nothing": func(c *cluster, marker ledger.Hash) {
			var claims []signed
			for h := c.keepFrom(); h <= c.top(); h++ {
				p, _ := c.proposal(h)
				claims = append(claims, c.signedBy(ledger.Attestation{Marker: marker, First: c.keepFrom(), Tip: p.Tip(), Through: h, Bytes: uint64(time.Now().UnixMilli())}, liar))
			}
			c.tell(claims...)
		},
		"uploads fewer blocks than it signs for": func(c *cluster, marker ledger.Hash) {
			span, _ := c.read(c.Context(), 1, 0)
			name, err := c.open().Put(c.Context(), marker, c.log.Lineage, archive.Spans{*span})
			c.must(err)
			p, _ := c.proposal(c.top())
			c.tell(c.signedBy(ledger.Attestation{Marker: marker, First: 1, Tip: p.Tip(), Through: p.Height, Bytes: name.Bytes, Object: name.Hash}, liar))
		},
		"uploads no bodies": func(c *cluster, marker ledger.Hash) {
			var span *ledger.Span
			c.locked(func() { span = c.log.Span(1, c.log.Head().Height) })
			for i, b := range span.Blocks {
				span.Blocks[i] = b.Outline()
			}
			name, err := c.open().Put(c.Context(), marker, c.log.Lineage, archive.Spans{*span})
			c.must(err)
			c.tell(c.signedBy(ledger.Attestation{Marker: marker, First: 1, Tip: span.Certificate.Tip, Through: name.High, Bytes: name.Bytes, Object: name.Hash}, liar))
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 4, func(c *cluster) {
				c.start(0, 1, 2, 4, 5, 6)
				marker := c.marker()
				c.grow(8)
				took := c.await("KeepFrom passes the last block", func() bool {
					lie(c, marker)
					time.Sleep(tellEvery / 2)
					return c.keepFrom() > c.top()
				})
				if c.awaitArchived(); took > 8*time.Second {
					c.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestACheckerRefusesSoundBlocksThatAreNotThoseSignedFor(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.start(0)
		attestation, err := c.nodes[0].upload(c.Context(), c.marker(), disk.Range{Low: 1, High: 1})
		c.must(errors.Join(err, c.nodes[0].check(c.Context(), &attestation)))
		if attestation.Tip.Hash[0]++; !archive.Lacks(c.nodes[0].check(c.Context(), &attestation)) {
			c.Error("it vouches for a block that the segment does not have")
		}
	})
}

// Those who see the pair do not do the segment again, so they must pass the pair on.
func TestAPairThatIsKeptFromTheAcceptorsReachesThem(t *testing.T) {
	simulate(t, 3, 12, func(c *cluster) {
		c.route = func(from, to int, n *notice) bool {
			n.Claims = slices.DeleteFunc(n.Claims, func(s signed) bool {
				return from == liar && len(s.Signatures) == 2 && (to < c.acceptors || s.Signatures[0].By == c.key(to))
			})
			return to >= c.acceptors || slices.ContainsFunc(n.Claims, func(s signed) bool { return len(s.Signatures) == 2 }) || from != liar
		}
		c.start()
		c.grow(24)
		if took := c.awaitArchived(); took > 6*time.Second || len(c.objects(archive.Bodies)) > 25 {
			c.Errorf("it took %v, and %d uploads", took, len(c.objects(archive.Bodies)))
		}
	})
}

func TestAnArchiveThatIsAwayGetsNothingAndFreesNothing(t *testing.T) {
	places := map[string]func(c *cluster){
		"unmounted":    func(c *cluster) { c.must(os.Mkdir(c.dir, 0o700)) },
		"not a folder": func(c *cluster) { c.must(os.WriteFile(c.dir, nil, 0o600)) },
		"swapped":      func(c *cluster) { c.must(c.open().Mark(c.Context(), ledger.Hash{})) },
	}
	for name, leave := range places {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 4, func(c *cluster) {
				c.start()
				c.grow(2)
				c.awaitArchived()
				archived := c.top()
				c.must(os.Rename(c.dir, c.dir+".away"))
				if leave(c); c.releases(0, archived) || c.releases(3, archived) {
					c.Error("a node may drop what it cannot find in the archive")
				}
				c.grow(12)
				time.Sleep(archive.MaxLag + 2*time.Second)
				if n := c.nodes[1]; c.keepFrom() != archived+1 || len(c.objects(archive.Bodies)) > 0 || !n.Standing().Faulty || !n.says("behind the log") || n.Whole() {
					c.Fatalf("KeepFrom is %d, the place holds %v, and a node says %v", c.keepFrom(), c.objects(archive.Bodies), n.Problems())
				}

				c.must(errors.Join(os.RemoveAll(c.dir), os.Rename(c.dir+".away", c.dir)))
				if c.awaitArchived(); len(c.objects(archive.Bodies)) != 15 {
					c.Errorf("15 segments took %d uploads", len(c.objects(archive.Bodies)))
				}
				c.await("all is well", func() bool {
					return !c.nodes[1].Standing().Faulty && c.nodes[1].Whole() && c.releases(0, c.top()) && c.releases(3, c.top())
				})
				for _, n := range c.nodes {
					c.await("the problems are closed", func() bool { return len(n.Problems()) == 0 })
				}
			})
		})
	}
}

func TestAFailureIsNotReportedForEverByANodeThatGetsNoWork(t *testing.T) {
	simulate(t, 3, 4, func(c *cluster) {
		c.start()
		c.grow(2)
		c.awaitArchived()
		acceptor := c.nodes[0] // the replicas do all the work
		for i := range 350 {
			c.grow(1)
			if time.Sleep(forgiveAfter / 200); i == 50 {
				acceptor.mu.Lock()
				acceptor.fail(errors.New("it was away"))
				acceptor.mu.Unlock()
			}
		}
		if acceptor.says("it was away") {
			c.Errorf("it still says %v", acceptor.Problems())
		}
	})
}

func TestDamageIsFoundBeforeADropAndMended(t *testing.T) {
	harms := map[string]func(c *cluster, path string){
		"deleted":   func(c *cluster, path string) { c.must(os.Remove(path)) },
		"cut short": func(c *cluster, path string) { c.must(os.Truncate(path, 60)) },
		"rotten":    (*cluster).flipBit,
	}
	for name, harm := range harms {
		for _, kind := range []archive.Kind{archive.Evidence, archive.Outlines, archive.Bodies} {
			t.Run(name+" "+string(kind), func(t *testing.T) {
				simulate(t, 3, 0, func(c *cluster) {
					var held atomic.Int64 // keeps another node from mending the damage before this one has heard of it
					c.readTime = func(int) time.Duration { return time.Duration(held.Load()) }
					c.start()
					c.grow(4)
					c.awaitArchived()
					held.Store(int64(choreEvery))
					harm(c, c.objects(kind)[2])
					if lost := c.firstLost(1); lost == 0 || c.releases(2, c.top()) || !c.nodes[2].says("the archive has lost") {
						c.Fatalf("block %d is lost, and the node says %v", lost, c.nodes[2].Problems())
					}
					held.Store(0)
					c.await("it is mended", func() bool { return c.releases(2, c.top()) && len(c.nodes[2].Problems()) == 0 })
					if lost := c.firstLost(1); lost != 0 || len(c.objects(archive.Bodies)) > 7 {
						c.Errorf("block %d is still lost, after %d uploads", lost, len(c.objects(archive.Bodies)))
					}
				})
			})
		}
	}
}

func TestADropListsWhatIsNewAndWhatWasListedLongAgo(t *testing.T) {
	const replica = 3
	for name, story := range map[string]struct {
		lost    int
		later   time.Duration
		dropped bool
	}{
		"a new segment":         {lost: 3},
		"one listed just now":   {lost: 0, dropped: true},
		"one listed long since": {lost: 0, later: listingLasts},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 1, func(c *cluster) {
				c.start()
				c.grow(2)
				c.awaitArchived()
				first := c.top()
				c.grow(3)
				c.awaitArchived()
				if !c.releases(replica, first) {
					c.Fatal("a sound archive lets nothing go")
				}
				time.Sleep(story.later)
				c.must(os.Remove(c.objects(archive.Bodies)[story.lost]))
				if dropped := c.releases(replica, c.top()); dropped != story.dropped {
					c.Errorf("dropped is %v", dropped)
				}
			})
		})
	}
}

func TestTheScrubFindsDamageUnaskedAndMendsWhatNodesStillHold(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.start()
		c.grow(6)
		c.awaitArchived()
		c.locked(func() { c.dropped = 11 })
		old := c.bodiesOf(7)[0]
		c.must(os.Rename(old, c.dir+"/backup"))
		c.flipBit(c.bodiesOf(16)[0])
		c.await("the newer block is mended", func() bool { return c.firstLost(11) == 0 })
		time.Sleep(time.Minute)
		for i, n := range c.nodes {
			if !n.Standing().Faulty || !n.says("the archive has lost") || n.Whole() {
				c.Errorf("node %d says %v", i, n.Problems())
			}
		}
		c.must(os.Rename(c.dir+"/backup", old))
		c.await("the backup has mended the older", func() bool { return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.Standing().Faulty }) })
	})
}

func TestALostArchiveIsFilledAgainOnceItIsMarked(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.start()
		c.grow(4)
		c.awaitArchived()
		marker := c.marker()
		c.must(os.RemoveAll(c.dir))
		c.await("the status gives the command", func() bool { return c.nodes[0].says("kestrel archive mark") })
		c.must(c.open().Mark(c.Context(), marker))
		c.await("it is whole again", func() bool { return c.firstLost(1) == 0 && len(c.nodes[0].Problems()) == 0 })
	})
}

func TestWhatMayExpireOrIsWrittenOffIsNotMissed(t *testing.T) {
	for settings, kinds := range map[string][]archive.Kind{"?expire=1m": {archive.Bodies, archive.Outlines}, "?from=100": {archive.Evidence}} {
		t.Run(settings[1:], func(t *testing.T) {
			simulate(t, 3, 0, func(c *cluster) {
				c.settings = settings
				c.start()
				c.grow(3)
				c.awaitArchived()
				time.Sleep(time.Minute)
				c.locked(func() { c.dropped = 100 })
				for _, kind := range kinds {
					for _, path := range c.objects(kind) {
						c.must(os.Remove(path))
					}
				}
				if time.Sleep(10 * time.Second); !c.releases(0, c.top()) || len(c.nodes[0].Problems()) > 0 {
					c.Errorf("the node says %v", c.nodes[0].Problems())
				}
			})
		})
	}
}

func TestOneSoundSnapshotIsArchivedWhateverALiarPuts(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.grow(1)
		snapshot := c.log.Checkpoint()
		c.grow(1)
		c.start()
		c.awaitArchived()
		c.must(c.open().PutSnapshot(c.Context(), c.marker(), 0, &state.Snapshot{Height: snapshot.Height, Chunks: []state.Chunk{state.NewChunk([]byte("false"))}}))
		c.locked(func() { c.snapshot = snapshot })
		time.Sleep(time.Minute)
		reader := archive.NewReader(c.open(), c.log.Lineage.Branch())
		names, err := reader.Snapshots(c.Context())
		c.must(err)
		sound := slices.DeleteFunc(names, func(n archive.Name) bool { _, err := reader.Snapshot(c.Context(), n); return err != nil })
		if len(sound) != 1 {
			c.Errorf("the archive has %d sound snapshots", len(sound))
		}
	})
}

func TestNodesThatBeginApartCutAlikeFromTheNextSeam(t *testing.T) {
	const blockMillis, blockBytes = 10, 1 << 20
	outline := func(h ledger.Height) (*ledger.Block, error) {
		b := &ledger.Block{Packs: []ledger.Listing{{Pack: ledger.Pack{PackHeader: ledger.PackHeader{Bytes: blockBytes + uint64(h%7)<<16}}}}}
		b.Height, b.Time = h, uint64(h)*blockMillis
		return b, nil
	}
	type cut struct {
		disk.Range
		turn uint64
	}
	const seam = segmentMillis / blockMillis
	cutsAfterSeam := func(from ledger.Height) (cuts []cut) {
		var c cutter
		for range 3 {
			c.advance(from, 2*seam, outline, time.Now())
		}
		for _, p := range c.segments {
			if p.Low >= seam {
				cuts = append(cuts, cut{p.Range, p.number})
			}
		}
		return cuts
	}
	want := cutsAfterSeam(1)
	for from := ledger.Height(2); from <= seam; from += 11 {
		if got := cutsAfterSeam(from); len(want) < 10 || !slices.Equal(got, want) {
			t.Fatalf("from block %d the cuts are %v, and from block 1 %v", from, got, want)
		}
	}
}

func TestADeadNodesShareIsSpreadOverTheRest(t *testing.T) {
	simulate(t, 7, 8, func(c *cluster) {
		archivers, uploads, checks := newArchivers(c.status(0)), map[ledger.Key]int{}, map[ledger.Key]int{}
		alive := func(order []ledger.Key) ledger.Key {
			return slices.DeleteFunc(order, func(node ledger.Key) bool { return node == c.key(9) })[0]
		}
		for turn := range uint64(7 * 8 * 10) {
			uploader := alive(archivers.order(turn))
			uploads[uploader]++
			checks[alive(archivers.checkers(turn, uploader))]++
		}
		for node, n := range uploads {
			if len(uploads) != 7 || n != 80 || checks[node] > 100 {
				c.Errorf("of %d nodes, one uploads %d segments of 560 and checks %d", len(uploads), n, checks[node])
			}
		}
	})
}

func TestASegmentThatNoOneChecksIsUploadedOnceByEachNode(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.route = func(_, _ int, n *notice) bool {
			n.Claims = nil
			return true
		}
		c.log.Append("waiting")
		c.start()
		if time.Sleep(time.Minute); len(c.objects(archive.Bodies)) > len(c.nodes) {
			c.Errorf("one segment took %d uploads", len(c.objects(archive.Bodies)))
		}
		c.locked(func() { c.route = nil })
		c.awaitArchived()
	})
}

func TestWritingOffAGapFreesTheDisksAndLeavesTheBlocksBelowItGuarded(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.start()
		c.grow(6)
		c.awaitArchived()
		for _, n := range slices.Clone(c.nodes) {
			n.stop()
		}
		c.locked(func() { c.dropped = 100 })
		for _, path := range c.bodiesOf(13) {
			c.must(os.Remove(path))
		}
		reader := archive.NewReader(c.open(), c.log.Lineage.Branch())
		gaps, err := reader.Gaps(c.Context(), archive.Bodies, disk.Range{Low: 1, High: c.top()})
		c.must(err)
		c.settings = fmt.Sprintf("?lost=%d-%d", gaps[0].Low, gaps[0].High)
		c.start()
		if time.Sleep(10 * time.Second); !c.releases(0, c.top()) || len(c.nodes[0].Problems()) > 0 || c.nodes[0].Whole() {
			c.Fatalf("the node says %v", c.nodes[0].Problems())
		}
		for _, path := range c.bodiesOf(4) {
			c.must(os.Remove(path))
		}
		c.await("a loss below the gap is found", func() bool { return c.nodes[0].says("the archive has lost") })
	})
}

func TestTheFirstNodeToBeGivenAnArchiveLeavesTheLogHealthy(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.member(0).HasArchive = true
		c.start(0)
		c.grow(2)
		if time.Sleep(archive.MaxLag + 5*time.Second); c.nodes[0].Failing() || !c.nodes[0].says("most acceptors have no address") {
			c.Errorf("it says %v, and notes %v", c.nodes[0].Problems(), c.nodes[0].Caveats())
		}
	})
}
