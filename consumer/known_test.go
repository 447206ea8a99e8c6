package consumer

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

func TestKnownBugAnyOfItsHospitalsWritersCanMoveAConsumersPlace(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		_ = w.start(pharmacy).stop()
		w.order("ann")
		end := ledger.Position(w.length())
		forged := record{Revision: 1000, Seen: end, Filter: Filter{}.hash(), Shards: []Shard{{Next: end}, {Next: end}, {Next: end}, {Next: end}}}
		w.add("north", pharmacyKey, forged.encode())
		w.entries[end].System = "kiosk"
		_ = w.start(pharmacy).stop()
		var broken error
		if w.got[end-1] == 0 {
			broken = errors.New("the order was skipped")
		}
		knownbug.Expect(t, broken, "the order was skipped")
	})
}
