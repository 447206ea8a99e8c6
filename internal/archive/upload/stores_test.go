package upload

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// slowDown has every upload to a store take a time, without a word to the other archivers.
func (c *cluster) slowDown(s *store, by func() time.Duration) {
	c.prepare = func(u *Uploader) {
		if u.name == s.name {
			own := *u.shared
			own.config.Chain = slowChain{own.config.Chain, by}
			u.shared = &own
		}
	}
}

type slowChain struct {
	Chain
	by func() time.Duration
}

func (s slowChain) ReadFromNodes(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	if await.Sleep(ctx, s.by()); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return s.Chain.ReadFromNodes(ctx, from, maxBytes)
}

// The log is longer than the window, so a store whose work waited for KeepFrom would never have it all.
func TestAStoreThatIsAwayOrHangsHoldsUpNoOther(t *testing.T) {
	const segments = windowSegments + 20
	for name, away := range map[string]bool{"away": true, "hanging": false} {
		t.Run(name, func(t *testing.T) {
			simulateWith(t, 2, 3, 4, func(c *cluster) {
				sound, troubled := c.stores[1], c.stores[0]
				troubled.away = away
				c.slowDown(troubled, func() time.Duration { return time.Hour })
				c.grow(segments)
				c.start()
				c.awaitStore(sound, 1)
				if got := len(c.bodies(sound)); got != segments+1 || len(c.bodies(troubled)) > 0 || c.keptFrom() != 1 {
					c.Errorf("%d segments took %d uploads, the other store has %d, and KeepFrom is %d", segments+1, got, len(c.bodies(troubled)), c.keptFrom())
				}
				if time.Sleep(time.Minute); c.nodes[0].Progress(troubled.name).Lag < time.Minute || c.nodes[0].Progress(sound.name).Lag > 0 {
					c.Errorf("the stores' progress is %v and %v", c.nodes[0].Progress(troubled.name), c.nodes[0].Progress(sound.name))
				}
			})
		})
	}
}

func TestAStoreThatComesBackGoesOnFromItsOwnEnd(t *testing.T) {
	simulate(t, 3, 4, func(c *cluster) {
		c.start()
		c.grow(2)
		c.awaitArchived()
		c.locked(func() { c.stores[0].away = true })
		c.grow(12)
		if time.Sleep(time.Minute); len(c.bodies(c.stores[0])) != 3 {
			c.Fatalf("a store that is away has had %d uploads", len(c.bodies(c.stores[0])))
		}
		c.locked(func() { c.stores[0].away = false })
		if c.awaitArchived(); c.mostUploads() != 15 {
			c.Errorf("15 segments took %d uploads", c.mostUploads())
		}
	})
}

// One copy is enough here, so KeepFrom goes by the faster store.
func TestAStoreThatKeepFromHasJustPassedStillGetsEachSegmentOnce(t *testing.T) {
	const segments = 60
	simulateWith(t, 2, 3, 4, func(c *cluster) {
		c.copies = 1
		c.slowDown(c.stores[1], func() time.Duration { return 700 * time.Millisecond })
		c.start()
		for range segments {
			c.grow(1)
			time.Sleep(time.Second / 2)
		}
		if c.awaitArchived(); c.mostUploads() != segments+1 {
			c.Errorf("%d segments took %d uploads", segments+1, c.mostUploads())
		}
	})
}

func TestAStoreThatIsFarBehindKeepFromGoesOnFromThere(t *testing.T) {
	simulateWith(t, 2, 3, 4, func(c *cluster) {
		var delay atomic.Int64
		delay.Store(int64(time.Hour))
		c.copies = 1
		c.slowDown(c.stores[1], func() time.Duration { return time.Duration(delay.Load()) })
		c.start()
		time.Sleep(time.Second)
		c.grow(8)
		c.awaitStore(c.stores[0], 1)
		time.Sleep(3 * FollowsFor)
		delay.Store(0)
		from := c.top() + 1
		c.grow(3)
		if c.awaitStore(c.stores[1], from); len(c.bodies(c.stores[1])) != 3 {
			c.Errorf("three new segments took %d uploads", len(c.bodies(c.stores[1])))
		}
	})
}

// A backup that is wiped has nothing settled, and KeepFrom is still at the log's start.
func TestAStoreWithANewMarkerIsGivenAllFromKeepFromAgain(t *testing.T) {
	simulateWith(t, 2, 3, 4, func(c *cluster) {
		s := c.stores[1]
		c.stores[0].away = true
		c.start()
		c.grow(5)
		c.awaitStore(s, 1)
		c.must(os.RemoveAll(s.dir))
		c.must(c.open(s).Mark(c.Context(), ledger.Hash{9}))
		c.locked(func() { s.marker, s.settled = ledger.Hash{9}, nil })
		c.awaitStore(s, 1)
	})
}

func TestNoTwoHospitalsSignForBothStoresAndEachNodeHasItsShare(t *testing.T) {
	const replicas, segments = 8, 160
	simulateWith(t, 2, 3, replicas, func(c *cluster) {
		storeOf := map[[2]ledger.Key]string{}
		uploads := map[ledger.Attestation]ledger.Key{}
		c.route = func(_, _ int, n *notice) bool {
			for _, s := range n.Claims {
				if len(s.Signatures) == 2 {
					a, b := s.Signatures[0].By, s.Signatures[1].By
					if other := storeOf[[2]ledger.Key{b, a}]; other != "" && other != n.Store {
						c.Errorf("%v and %v have signed for both stores", a, b)
					}
					storeOf[[2]ledger.Key{a, b}], storeOf[[2]ledger.Key{b, a}], uploads[s.Attestation] = n.Store, n.Store, a
				}
			}
			return true
		}
		c.start()
		c.grow(segments)
		c.awaitArchived()
		c.locked(func() {
			shares := map[ledger.Key]int{}
			for _, node := range uploads {
				shares[node]++
			}
			for _, share := range shares {
				if len(shares) != replicas || share > 2*2*segments/replicas {
					c.Errorf("the uploads are shared as %v", slices.Collect(maps.Values(shares)))
				}
			}
		})
	})
}

func TestABacklogTakesThreeHospitalsOnlyIfItsDealIsForgotten(t *testing.T) {
	t.Run("forgotten", func(t *testing.T) { dealAnewOverABacklog(t, true) })
	t.Run("the last", func(t *testing.T) { dealAnewOverABacklog(t, false) })
}

func dealAnewOverABacklog(t *testing.T, forgotten bool) {
	simulateWith(t, 2, 3, 4, func(c *cluster) {
		signatures := map[ledger.Attestation]int{}
		c.route = func(_, _ int, n *notice) bool {
			for _, s := range n.Claims {
				signatures[s.Attestation] = max(signatures[s.Attestation], len(s.Signatures))
			}
			return true
		}
		c.frozen = true
		c.start()
		c.grow(4)
		time.Sleep(10 * time.Second) // by when pairs have signed for all
		dealtAt := c.top() + 1
		c.locked(func() {
			next := *c.membership
			next.Members, next.DealtAt = slices.Clone(next.Members), dealtAt
			next.Members[0].Enrolment.Hospital = next.Members[4].Enrolment.Hospital + "a" // it moves in the ring
			if !forgotten {
				next.LastDeal = c.membership.Deal()
			}
			c.membership = &next
		})
		time.Sleep(time.Second)
		c.locked(func() { c.frozen = false })
		c.grow(4)
		c.awaitArchived()
		c.locked(func() {
			for a, count := range signatures {
				if old := a.First < dealtAt; (old && forgotten) != (count == 3) {
					c.Errorf("the segment from block %d has %d signatures, and the deal is from %d", a.First, count, dealtAt)
				}
			}
		})
		if c.mostUploads() != 9 {
			c.Errorf("nine segments took %d uploads", c.mostUploads())
		}
	})
}
