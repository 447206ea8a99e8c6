package archiver

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestEachStoreGetsTheLogOnceAndTheNodesMayThenDropIt(t *testing.T) {
	const segments = 12
	simulate(t, func(c *cluster) {
		c.grow(segments)
		c.start()
		if c.mayDropAll(c.nodes[1]) {
			c.Error("a node may drop what no store has")
		}
		c.awaitTrimmed()
		c.await("a node may drop it", func() bool { return c.mayDropAll(c.nodes[1]) })
		if got := len(c.objects(archive.Bodies)); got != segments+1 {
			c.Errorf("%d segments took %d uploads", segments+1, got)
		}
		for _, name := range c.stores {
			if s := c.nodes[1].Store(name); !s.Reliable || s.Lag > 0 || c.nodes[1].Failing() || !c.nodes[1].says("allows deletes") {
				c.Errorf("%s stands at %+v, and the node says %q and %q", name, s, c.nodes[1].Problems(), c.nodes[1].Caveats())
			}
		}
		time.Sleep(time.Minute)
		height := c.status(0).Committed.Height
		if time.Sleep(time.Minute); c.status(0).Committed.Height != height {
			c.Error("an idle log does not come to rest")
		}
	}, bothVersions...)
}

func TestAStoreThatIsAwayGetsNothingAndFreesNothing(t *testing.T) {
	places := map[string]func(c *cluster, path string){
		"unmounted":    func(*cluster, string) {},
		"not a folder": func(c *cluster, path string) { c.must(errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600))) },
		"swapped":      func(c *cluster, _ string) { c.must(c.open(state.MainStore).Mark(c.Context(), ledger.Hash{})) },
	}
	for name, leave := range places {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				c.start()
				c.grow(2)
				c.awaitTrimmed()
				keepFrom, uploads, n := c.membership().KeepFrom, len(c.objects(archive.Bodies)), c.nodes[1]
				var mounts []func()
				for _, store := range c.stores { // one alone would be begun afresh, and filled from the other
					mounts = append(mounts, c.unmount(store))
				}
				leave(c, c.path(state.MainStore))
				if time.Sleep(2 * lookEvery); c.mayDropAll(n) {
					c.Error("a node may drop what it cannot find in the archive")
				}
				c.grow(12)
				time.Sleep(archive.MaxLag + 2*time.Second)
				s := n.Standing()
				if c.membership().KeepFrom != keepFrom || len(c.objects(archive.Bodies)) > 0 || !s.Faulty || !s.Away || !s.CutOff || !n.says("behind the log") {
					c.Fatalf("the place holds %v, and a node stands at %+v and says %q", c.objects(archive.Bodies), s, n.Problems())
				}

				for _, mount := range mounts {
					mount()
				}
				if c.awaitTrimmed(); len(c.objects(archive.Bodies)) > uploads+13 { // one has only the log's own records
					c.Errorf("12 segments took %d uploads", len(c.objects(archive.Bodies))-uploads)
				}
				for _, n := range c.nodes {
					c.await("all is well", func() bool { return c.mayDropAll(n) && n.Standing() == c.nodes[0].Standing() && !n.Failing() })
				}
			}, bothVersions...)
		})
	}
}

func TestAWipedStoreIsFilledFromTheOther(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.start()
		c.grow(6)
		c.awaitTrimmed()
		c.locked(func() { c.dropped = c.top + 1 })
		c.unmount(state.MainStore)
		c.await("it is full again", func() bool {
			return c.whole(state.MainStore) && len(c.membership().ShortOfCopies()) == 0 && !c.nodes[0].Failing()
		})
	}, ledger.Protocol9)
}

func TestRotIsFoundUnaskedAndMended(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.start()
		c.grow(6)
		c.awaitTrimmed()
		if len(c.stores) > 1 {
			c.locked(func() { c.dropped = c.top + 1 })
		}
		c.flipBit(c.objects(archive.Bodies)[2])
		c.await("it is mended", func() bool {
			return c.whole(state.MainStore) && len(c.membership().ShortOfCopies()) == 0 && !c.nodes[0].Failing()
		})
	}, bothVersions...)
}

func TestAVerdictFromBeforeAPauseLetsNothingGo(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.start()
		c.grow(2)
		c.awaitTrimmed()
		n := c.nodes[1]
		c.await("a node may drop it", func() bool { return c.mayDropAll(n) })
		n.stop()
		if time.Sleep(verdictLasts); c.mayDropAll(n) {
			c.Error("it still may")
		}
	}, bothVersions...)
}

func TestALeaverSaysHowFarItHasReadBack(t *testing.T) {
	const leaver = acceptors - 1
	simulate(t, func(c *cluster) {
		c.start()
		c.grow(4)
		c.awaitTrimmed()
		rotten := c.objects(archive.Bodies)[2]
		c.flipBit(rotten)
		c.locked(func() {
			c.dropped = c.top + 1
			c.adjust = func(node int, status *paxos.Status) {
				if node == leaver {
					status.Membership, status.Charter = new(*status.Membership), new(*status.Charter)
					status.Membership.Members, status.Charter.Acceptors = slices.Clone(status.Membership.Members), c.log.Group(0, 1, 2, 3)
					self := status.Membership.Member(status.Seat.Node)
					self.Acceptor, self.Matchmaker, self.Standing = false, false, state.Leaving
				}
			}
		})
		n := c.nodes[leaver]
		if time.Sleep(10 * time.Second); n.ReadBelow() != 0 {
			c.Errorf("before it knows what it holds, it has read below %d", n.ReadBelow())
		}
		n.Observe(archive.Inventory{Held: c.all(), Copies: c.all()})
		if time.Sleep(time.Minute); n.ReadBelow() != 2 {
			c.Errorf("it has read below %d, and the second segment with entries is rotten", n.ReadBelow())
		}
		c.flipBit(rotten)
		c.await("it has read all", func() bool { return n.ReadBelow() == math.MaxUint64 })
	}, ledger.Protocol8)
}

func TestTheFirstNodeToBeGivenAnArchiveLeavesTheLogHealthy(t *testing.T) {
	simulate(t, func(c *cluster) {
		membership := new(*c.log.State.Membership)
		membership.Members = slices.Clone(membership.Members)
		membership.Member(c.log.Seat(0).Node).HasArchive = true
		c.locked(func() { c.adjust = func(_ int, status *paxos.Status) { status.Membership = membership } })
		c.start()
		for _, n := range slices.Clone(c.nodes[1:]) {
			n.stop()
		}
		c.grow(2)
		if time.Sleep(archive.MaxLag + 5*time.Second); c.nodes[0].Failing() || !c.nodes[0].says("most acceptors have no address") {
			c.Errorf("it says %q, and notes %q", c.nodes[0].Problems(), c.nodes[0].Caveats())
		}
	}, bothVersions...)
}

func TestARefillIsEstimatedFromItsRecentRate(t *testing.T) {
	var r refill
	began := time.Now()
	for i, step := range []struct {
		lacks uint64
		want  time.Duration
	}{{1000, 0}, {1000, 0}, {800, 80 * time.Second}, {700, 70 * time.Second}, {5000, 0}, {4000, 40 * time.Second}, {0, 0}} {
		if got := r.estimate(step.lacks, began.Add(time.Duration(i)*10*time.Second)); got != step.want {
			t.Errorf("step %d: %v, want %v", i, got, step.want)
		}
	}
}

func TestAProblemIsLoggedOnceHoweverItsFiguresChange(t *testing.T) {
	var out bytes.Buffer
	var log problemLog
	logger := slog.New(slog.NewTextHandler(&out, nil))
	const first, second = "the archive's store main has lost blocks 1 to 9 (gaps in all: 1)", "the archive's store second has lost blocks 1 to 9 (gaps in all: 1)"
	for _, open := range [][]string{{first}, {strings.ReplaceAll(first, "9", "120")}, {first, second}, {second}, nil, nil} {
		log.note(logger, open)
	}
	if got := out.String(); strings.Count(got, "needs attention") != 2 || strings.Count(got, "in order again") != 2 {
		t.Error(got)
	}
}
