package consumer

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

func TestAnIdleScopedConsumerKeepsItsRecordInALogThatDiscards(t *testing.T) {
	const retained = 100
	story(t, func(t *testing.T, w *world) {
		first := w.startOn(&machine{world: w, scoped: true}, pharmacy)
		for range 10 * retained {
			w.order("ann")
			w.do(func() { w.discarded = ledger.Position(max(0, len(w.entries)-retained)) })
			time.Sleep(200 * time.Millisecond)
			if _, err := inspect(t.Context(), first, pharmacy.Name); err != nil {
				t.Fatal(err)
			}
		}
		first.fail(true, true)
		if err := w.startOn(&machine{world: w, scoped: true}, pharmacy).stop(); err != nil {
			t.Error(err)
		}
	})
}

// Another hospital's twenty consumers answer each record with their own.
func TestScopedConsumersDoNotKeepALogGrowing(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		w.startOn(&machine{world: w, scoped: true}, pharmacy)
		for answered := 0; answered < w.length(); time.Sleep(3 * saveEvery) {
			for range 20 {
				w.add("south", recordKey("south", "pharmacy"), []byte(payloadPrefix))
			}
			if answered = w.length(); answered > 100 {
				t.Fatal("the log goes on growing")
			}
		}
	})
}
