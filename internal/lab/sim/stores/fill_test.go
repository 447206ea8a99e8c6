package stores

import (
	"testing"
	"time"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const yearOfThePeak = 250 * 365 * 24 * 3600

// addThird gives a loaded log a new store, which lacks everything.
func addThird(t *testing.T, shape Shape) *World {
	w := New(1, shape, nil)
	w.loaded = true
	for _, n := range w.nodes {
		n.restart()
	}
	w.runUntil(5*time.Second, nil)
	if !w.log.command(ledger.AddingStore("third"), "x", "y") {
		t.Fatal("the log refuses the store")
	}
	return w
}

func TestAYearOfThePeakIsFilledNewestFirstByAllArchiversAtOnce(t *testing.T) {
	w := addThird(t, Shape{Acceptors: 5, Replicas: 32, Stores: 2, Copies: 2, Age: yearOfThePeak, TaskTime: 2 * time.Second})
	busiest, busy := 0, 0
	w.every(time.Second, func() {
		working := 0
		for _, n := range w.nodes {
			busiest, working = max(busiest, len(n.tasks)), working+min(len(n.tasks), 1)
		}
		busy = max(busy, working)
	})
	if w.runUntil(w.now+30*time.Second, nil); w.err != nil {
		t.Fatal(w.err)
	}
	membership := w.log.membership
	has := membership.Store("third").Has
	lots := has.Within(ranges.Range{Low: 1, High: yearOfThePeak}).Count() / 1024
	t.Logf("%d lots in 30 s, in %d runs, by %d nodes at once, with at most %d tasks on one", lots, len(has), busy, busiest)
	// A lot takes two tasks of a second each, and some time in the log. One at a time would make about twelve.
	if lots < 500 || busy < 24 || busiest > 8 {
		t.Error("the filling is not spread over the archivers")
	}
	if len(has) > 64 || has[0].Low < yearOfThePeak-ledger.Height(lots+128)*1024 {
		t.Errorf("the store has %v, which is not the newest blocks in few runs", has)
	}
	if membership.KeepFrom+1000 < w.log.height {
		t.Errorf("KeepFrom is %d at block %d, so the filling holds up the trims", membership.KeepFrom, w.log.height)
	}
}

func TestAnArchiverThatNeverFinishesHoldsUpOnlyItsShare(t *testing.T) {
	filled := func(liars int) uint64 {
		w := addThird(t, Shape{Acceptors: 5, Replicas: 8, Stores: 2, Copies: 2, Age: yearOfThePeak, TaskTime: time.Second})
		w.Liars, w.nodes[7].liar, w.faulty = liars, liars > 0, true
		if w.runUntil(w.now+time.Minute, nil); w.err != nil {
			t.Fatal(w.err)
		}
		return w.log.membership.Store("third").Has.Count() / 1024
	}
	honest, hindered := filled(0), filled(1)
	if t.Logf("%d lots in a minute, and %d with a liar", honest, hindered); hindered < honest/2 {
		t.Error("one of eight archivers has halved the rate")
	}
}

func TestAStoreThatIsSlowForAllIsStillFilled(t *testing.T) {
	w := addThird(t, Shape{Acceptors: 5, Stores: 2, Copies: 2, Age: 40_000, TaskTime: 4 * time.Minute})
	filled := func() bool {
		return len(w.log.membership.Lacks(w.log.membership.Store("third")).Within(ranges.Range{Low: 1, High: 40_000})) == 0
	}
	w.loaded = false
	if !w.runUntil(w.now+time.Hour, filled) {
		t.Fatalf("the store has only %v: %v", w.log.membership.Store("third").Has, w.err)
	}
	t.Logf("40 lots took %v and %d tasks", w.now, w.Counts["task"])
}
