package disclosure

import (
	"testing"
	"time"
)

func (w *world) bytesAt(name string) (total int64) {
	sizes, err := w.node(name).store.folder.List(Folder)
	w.must(err)
	for _, size := range sizes {
		total += size
	}
	return total
}

func (w *world) wantWithinBound(names ...string) {
	w.Helper()
	for _, name := range names {
		if total := w.bytesAt(name); total > leastBytes || total < leastBytes/2 {
			w.Errorf("%s holds %d bytes", name, total)
		}
	}
}

func TestARecordIsDroppedOnlyAfterTheEntriesThatItTellsOf(t *testing.T) {
	inWorld(t, func(w *world) {
		w.must(w.node("n6").Record(w.Context(), lookup("ann", "dr-a")))
		w.must(w.give("n6", "dr-b"))
		w.must(w.give("n5", "dr-c"))
		w.discardedBefore.Store(now()) // all but the entries of this moment
		w.flood()
		w.want("n1", "n6 ehr dr-a", "n6 ehr dr-b", "n5 ehr dr-c")

		time.Sleep(clockSlackMillis * time.Millisecond)
		w.discardedBefore.Store(now())
		w.rest()
		w.want("n1", "n6 ehr dr-a", "n5 ehr dr-c", "n6 "+dropped)
		w.wantWithinBound("n1", "n6")
	})
}

func TestANodeDropsNoRecordThatTheKeepersLack(t *testing.T) {
	inWorld(t, func(w *world) {
		w.must(w.give("n6", "dr-a"))
		w.rest()
		w.cut(true, "n6")
		w.must(w.give("n6", "dr-b"))
		w.flood()
		w.cut(false, "n6")
		w.rest()
		w.want("n1", "n6 ehr dr-a", "n6 ehr dr-b")
		w.wantWithinBound("n6")
	})
}

func TestASlowClockHasNoRecordDroppedBeforeItsEntries(t *testing.T) {
	inWorld(t, func(w *world) {
		const behind = 24 * 60 * 60 * 1000 // the nodes' clocks, against the log's
		w.logTime.Store(now() + behind)
		w.must(w.give("n6", "dr-a"))
		w.discardedBefore.Store(w.logTime.Load()) // all but the entries of this moment
		w.flood()
		w.want("n1", "n6 ehr dr-a")
	})
}
