package disclosure

import "testing"

func TestALookupThatWasRefusedIsListedAsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		n.cutOff.Store(true)
		if n.Record(w.Context(), lookup("ann", "dr-a")) == nil {
			t.Fatal("it was recorded with no keeper")
		}
		n.cutOff.Store(false)
		w.rest()
		w.want("n1", "n6 ehr dr-a "+refusedDetail)
		w.must(n.Record(w.Context(), lookup("ann", "dr-a")))
		w.want("n1", "n6 ehr dr-a "+refusedDetail, "n6 ehr dr-a")
	})
}
