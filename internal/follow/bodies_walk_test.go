package follow

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// A walk counts the bodies that the store claims. Retention may then drop them, or the scrub find them damaged.
func TestAWalkDoesNotWaitForTheSyncOfALostBody(t *testing.T) {
	play(t, setting{}, func(w *world) {
		w.rate /= 10
		w.pass(time.Second)
		w.wantAll(w.acceptors, time.Second)
		m, top := w.acceptors[0], w.view.Load().Committed
		k := &walk{BodyFetcher: m.BodyFetcher, class: live}
		for h := ledger.Height(1); h <= top; h++ {
			k.add(must(w.outline(h)))
		}
		w.locked(func() { clear(m.bodies) })
		if k.reap(); len(k.steps) > 0 {
			t.Errorf("it waits for %d blocks of %d", len(k.steps), top)
		}
	})
}
