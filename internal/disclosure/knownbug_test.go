package disclosure

import (
	"fmt"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/pack"
)

func TestKnownBugASearchReadsEveryRecordOfAccess(t *testing.T) {
	inWorld(t, func(w *world) {
		w.node("n6").Note(lookup("ann", "dr-a"))
		others := read("filler", 0, 0)
		others.Keys = make([]pack.KeyHash, maxEventKeys)
		for range 20 {
			w.node("n6").Note(others)
			w.rest()
		}
		w.node("n1").stop()
		counted := &countingFS{FS: w.node("n1").disk}
		keeper := New(w.node("n1").config)
		keeper.store.folder.FS = counted
		w.must(keeper.store.locked(func() error { return nil }))
		counted.opened = 0

		found, ann := 0, pack.HashKey("ann")
		_, _, err := keeper.search(w.Context(), func(_ *batch, e *Event) bool { return slices.Contains(e.Keys, ann) }, func(*batch, *Event) { found++ })
		w.must(err)
		var broken error
		if files := len(keeper.store.series[w.node("n6").routine.id].files); found == 1 && files > 5 && counted.opened >= files {
			broken = fmt.Errorf("to find one record it read all %d files", files)
		}
		knownbug.Expect(w.T, broken, "it read all")
	})
}
