package light

import (
	"errors"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

func (r *rig) awaitCharts(block *ledger.Header) (c *Charts) {
	r.Helper()
	r.await("the charts", func() bool { c = r.node.Charts(); return c.View() != nil && *c.Block() == *block })
	return c
}

// settle has the acceptors name some positions of a key that has no links.
func (r *rig) settle(c *Charts, key string, positions ...uint64) {
	r.Helper()
	var reach Reach
	care, err := c.CareOf(pack.HashKey(key))
	if err == nil {
		err = care.Narrow(&reach, nil, positions)
	}
	if err != nil || care.Settle(0, reach, nil) != nil {
		r.Fatalf("%s is not settled: %v", key, err)
	}
}

func (r *rig) wantChart(c *Charts, key string, reach Reach, want ...ledger.Position) {
	r.Helper()
	settled, hits, err := c.Find(pack.HashKey(key), Query{Before: c.End().Position, Limit: 10})
	if err != nil {
		r.Fatal(err)
	}
	groups, err := c.Receipts(hits, 1<<20)
	var given []ledger.Position
	for _, receipt := range slices.Concat(groups...) {
		given, err = append(given, receipt.Position), errors.Join(err, r.node.Lineage.CheckReceipt(&receipt))
	}
	if err != nil || settled.Reach != reach || !slices.Equal(given, want) {
		r.Fatalf("%s has %v from %+v, want %v from %+v: %v", key, given, settled.Reach, want, reach, err)
	}
}

func TestASettlementOutlivesARestartButNotTheEntriesThatItCountsOn(t *testing.T) {
	r := newRig(t)
	r.serve(nil)
	r.add(theirs, "ann", false)
	r.add(ours, "ann", true)
	r.add(ours, "bob", true)
	r.add(theirs, "ann", true)
	r.serve(r.branch)
	c := r.awaitCharts(r.add(theirs, "cy", false))
	if _, err := c.CareOf(pack.HashKey("cy")); !errors.Is(err, ErrUnsettled) {
		t.Fatalf("a stranger may be settled: %v", err)
	}
	r.settle(c, "ann", 0, 1)
	r.wantChart(c, "ann", Reach{All: 1}, 1, 3)
	r.stop()
	r.start()
	for len(r.owes) < ledger.FeedEpoch {
		r.add("", "", false)
	}
	last := r.add(ours, "ann", true)
	r.wantChart(r.awaitCharts(last), "ann", Reach{All: 1}, 1, 3, 5)

	r.excess.Store(1)
	r.await("the drop", func() bool { _, err := r.node.View().Locate(2); return err != nil })
	if _, _, err := r.awaitCharts(last).Find(pack.HashKey("ann"), Query{Before: 6, Limit: 10}); !errors.Is(err, ErrUnsettled) {
		t.Fatalf("the settlement has outlived its entries: %v", err)
	}
	r.await("the sweep", func() bool { return !r.awaitCharts(r.add("", "", false)).Knows(pack.HashKey("bob")) })
	c = r.awaitCharts(r.add("", "", false))
	r.settle(c, "ann", 0, 1, 3, 5)
	r.wantChart(c, "ann", Reach{All: 4, Own: 4}, 5)
}

func TestTheStoreHasTheMilestonesOfTheHospitalsWriters(t *testing.T) {
	r := newRig(t)
	r.serve(nil)
	e := ledger.Entry{Origin: ours, System: "s", Writer: "w", Payload: []byte("order")}
	before := r.log.Head().Height
	for e.Sequence = 1; e.Sequence <= 40; e.Sequence++ {
		r.owes = append(r.owes, []ledger.Position{r.log.Add(state.Controls{}, e).First})
	}
	r.serve(r.fork())
	c := r.awaitCharts(new(r.log.Head().Header))
	for sequence, want := range map[uint64]ledger.Height{3: before + 16, 17: before + 32, 33: chartstore.Top} {
		if got := c.view.node.Milestone(state.WriterOf(&e), sequence, chartstore.Top); got != want {
			t.Errorf("the search for entry %d begins at block %d, want %d", sequence, got, want)
		}
	}
}
