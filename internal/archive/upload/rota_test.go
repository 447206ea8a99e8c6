package upload

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/lab/slowtest"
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
		if got := c.mostUploads(); got != segments+1 {
			c.Errorf("%d segments took %d uploads", segments+1, got)
		}
		c.locked(func() {
			for i := range c.nodes {
				if signers[c.key(i)] != (i >= c.acceptors) {
					c.Errorf("node %d signed: %v", i, signers[c.key(i)])
				}
			}
		})
	})
}

func TestStandInsTakeOverFromTheDead(t *testing.T) {
	for name, running := range map[string][]int{"one replica": {0, 1, 2, 3, 4, 5}, "every replica": {0, 1, 2}, "all but two acceptors": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			stores := min(2, len(running)-1) // two hospitals can vouch for only one
			simulateWith(t, stores, 3, 4, func(c *cluster) {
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
		if c.awaitArchived(); c.mostUploads() > segments+3 {
			c.Errorf("%d segments took %d uploads", segments+1, c.mostUploads())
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
				for i := range acceptors + 33 { // the rest are not archivers
					if story.dead == 0 || i != story.dead {
						c.start(i)
					}
				}
				time.Sleep(2 * retryAfter)
				var lag time.Duration
				for i := range segments {
					troubled.Store(time.Duration(i)*segmentEvery > trouble)
					c.grow(1)
					time.Sleep(segmentEvery)
					lag = max(lag, c.nodes[0].Progress(c.stores[i%len(c.stores)].name).Lag)
				}
				c.awaitArchived()
				uploads := (int(spans.Load()) + len(c.stores)) / 2 // those that were given up count too
				most := int(story.maxWork*(segments+1)) * len(c.stores)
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
				time.Sleep(time.Second)
				synctest.Wait() // or an acceptor could tick just before the log grows, and send its certificate only as the upload ends
				c.grow(24)
				c.awaitArchived()
				twice := -int(c.top())
				for _, path := range c.bodies(c.stores[len(c.stores)-1]) {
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

func TestOneHospitalsNodesArchiveByThemselves(t *testing.T) {
	for name, acceptors := range map[string]int{"one node": 1, "three nodes": 3} {
		t.Run(name, func(t *testing.T) {
			simulate(t, acceptors, 0, func(c *cluster) {
				for i := range c.nodes {
					c.member(i).Enrolment.Hospital = "mercy"
				}
				c.start()
				c.grow(3)
				c.awaitArchived()
			})
		})
	}
}

func TestAFailureIsNotReportedForEverByANodeThatGetsNoWork(t *testing.T) {
	simulate(t, 3, 4, func(c *cluster) {
		c.start()
		c.grow(2)
		c.awaitArchived()
		acceptor := c.nodes[0].main() // the replicas do all the work
		for i := range 350 {
			c.grow(1)
			if time.Sleep(forgiveAfter / 200); i == 50 {
				acceptor.mu.Lock()
				acceptor.fail(errors.New("it was away"))
				acceptor.mu.Unlock()
			}
		}
		if err := acceptor.progress.Load().Failure; err != nil {
			c.Errorf("it still says %v", err)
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
		if time.Sleep(time.Minute); c.mostUploads() > len(c.nodes) {
			c.Errorf("one segment took %d uploads", c.mostUploads())
		}
		c.locked(func() { c.route = nil })
		c.awaitArchived()
	})
}

// Only some pairs count for a store. So the one node that may check an uploader can be dead, or can say that it is ready and do nothing.
func TestAnUploaderWhoseCheckersAreUselessIsPassedOver(t *testing.T) {
	for name, lying := range map[string]bool{"dead": false, "idle": true} {
		for useless := range 4 {
			t.Run(fmt.Sprint(name, " ", useless), func(t *testing.T) {
				simulateWith(t, 2, 4, 0, func(c *cluster) {
					c.start(slices.DeleteFunc([]int{0, 1, 2, 3}, func(i int) bool { return i == useless })...)
					c.grow(8)
					c.await("KeepFrom passes the last block", func() bool {
						for i := range c.nodes {
							for _, s := range c.stores {
								c.deliver(useless, c.key(i), ledger.Marshal(&notice{Store: s.name, Ready: lying}))
							}
						}
						return c.keptFrom() > c.top()
					})
					c.awaitArchived()
				})
			})
		}
	}
}
