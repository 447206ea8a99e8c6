package disclosure

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/store/disk/vfs"
)

func (w *world) record(name, user string) error {
	ctx, cancel := context.WithTimeout(w.Context(), 3*time.Second)
	defer cancel()
	return w.node(name).Record(ctx, lookup("ann", user))
}

func (w *world) lacks(name string) bool {
	short := w.node(name).Shortfall()
	return short.Coming > 0 || len(short.Silent) > 0
}

func (w *world) awaitTakeover(names ...string) {
	w.Helper()
	for began := time.Now(); slices.ContainsFunc(names, w.lacks); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Hour {
			w.Fatalf("%v never take over", names)
		}
	}
}

func (w *world) wantListed(keeper, user string) {
	w.Helper()
	if !slices.ContainsFunc(w.report(keeper), func(d *api.Disclosure) bool { return d.User == user }) {
		w.Fatalf("%s does not list the lookup by %s", keeper, user)
	}
}

// fillSlowKeepers gives n1, n2 and n3 several pages of records, with dr-a's lookup last, and links that take ten seconds for a page.
func (w *world) fillSlowKeepers() {
	for i := range 2000 {
		w.node("n6").outOfScope.pending.add(lookup("bob", fmt.Sprintf("%0250d", i)))
	}
	w.must(w.record("n6", "dr-a"))
	w.rest()
	w.kill("n6")
	for _, name := range []string{"n1", "n2", "n3"} {
		w.node(name).pageTime.Store(int64(10 * time.Second))
	}
}

func TestAMinorityThatIsCutOffAnswersNoLookupOutOfScope(t *testing.T) {
	inWorld(t, func(w *world) {
		w.seat("n1", "n2", "n3", "n4", "n5")
		for _, name := range []string{"n1", "n2", "n3"} {
			w.node(name).cutOff.Store(true)
		}
		if w.record("n4", "dr-a") == nil {
			t.Error("two keepers of five recorded it")
		}
	})
}

func TestKeepersThatHaveHandedOverCountForNoLaterLookup(t *testing.T) {
	inWorld(t, func(w *world) {
		w.node("n6").stale.Store(w.keepers.Load())
		w.seat("n4", "n5")
		w.awaitTakeover("n4", "n5")
		if w.record("n6", "dr-a") == nil {
			t.Error("only leavers have the record of an answered lookup")
		}
		time.AfterFunc(time.Second, func() { w.node("n6").stale.Store(nil) })
		w.must(w.record("n6", "dr-b"))
	})
}

func TestNewcomersHaveEveryRecordOnceTheyHaveTakenOver(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillSlowKeepers()
		w.seat("n4", "n5")
		w.awaitTakeover("n4")
		for _, name := range []string{"n1", "n2", "n3", "n5"} {
			w.kill(name)
		}
		w.wantListed("n4", "dr-a")
	})
}

func TestAKeeperOnAnEmptyDiskHasEveryRecordOnceItHasTakenOver(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillSlowKeepers()
		w.kill("n1")
		w.start("n1", vfs.NewMem())
		w.awaitTakeover("n1")
		w.kill("n2")
		w.kill("n3")
		w.wantListed("n1", "dr-a")
	})
}

func TestATakeoverNeedsAMajorityOfTheEarlierGroupThatKnowsTheLater(t *testing.T) {
	inWorld(t, func(w *world) {
		w.node("n1").paused.Store(true)
		w.node("n2").stale.Store(w.keepers.Load())
		w.seat("n4", "n5")
		w.rest()
		if short := w.node("n4").Shortfall(); !slices.Equal(short.Silent, []string{"n1", "n2"}) {
			t.Errorf("it lacks %+v", short)
		}
		w.node("n2").stale.Store(nil)
		w.awaitTakeover("n4", "n5")
	})
}
