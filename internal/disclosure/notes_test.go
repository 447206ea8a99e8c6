package disclosure

import (
	"fmt"
	"testing"

	"example.com/kestrel/ledger"
)

func TestAPowerCutLosesNoRoutineRecordAndCountsNoneTwice(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		want := []string{"n6 follower", "n6 " + cut, "n6 " + cut}
		for i := range 4 * sealBurst {
			n.Note(lookup("ann", fmt.Sprint("dr-", i)))
			w.must(n.Sync(w.Context()))
			want = append(want, fmt.Sprint("n6 ehr dr-", i))
		}
		for position := range ledger.Position(11) {
			n.Note(read("follower", position, position+1))
			w.must(n.Sync(w.Context()))
		}
		for range 2 {
			w.start("n6", w.kill("n6"))
			w.rest()
		}
		w.want("n1", want...)
		n = w.node("n6")
		n.Note(lookup("ann", "last"))
		w.must(n.Sync(w.Context()))
		w.rest()
		w.start("n6", w.kill("n6"))
		for _, line := range w.report("n1") {
			if line.User == "last" && line.Count != 1 {
				t.Errorf("one lookup is listed as %v", line)
			}
		}
	})
}

func TestLookupsThatShareABatchAreEachCounted(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		for _, patient := range []string{"ann", "bob", "ann", "ann"} {
			n.Note(lookup(patient, "dr-1"))
		}
		w.must(n.Sync(w.Context()))
		w.rest()
		var count uint64
		for _, line := range w.report("n1") {
			if line.User == "dr-1" {
				count += line.Count
			}
		}
		if count != 3 {
			t.Errorf("three lookups are listed as %d", count)
		}
	})
}
