package follow

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// A node that replays old blocks counts their bodies, and its retention then drops those.
func TestAWalkDoesNotWaitForTheSyncOfADroppedBody(t *testing.T) {
	play(t, setting{}, func(w *world) {
		w.rate /= 10
		w.pass(time.Second)
		w.wantAll(w.acceptors, time.Second)
		m, top := w.acceptors[0], w.view.Load().Committed
		k := &walk{BodyFetcher: m.BodyFetcher, class: live}
		for h := ledger.Height(1); h <= top; h++ {
			k.add(must(w.outline(h)))
		}
		w.see(func(v *FetchView) { v.Membership = new(*v.Membership); v.Membership.KeepFrom = top + 1 })
		w.locked(func() { clear(m.bodies) })
		if k.reap(); len(k.steps) > 0 {
			t.Errorf("it waits for %d blocks of %d", len(k.steps), top)
		}
	})
}
