package follow

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/archive"
)

func TestAReleasedNodeGivesNoBodies(t *testing.T) {
	play(t, setting{archived: true}, func(w *world) {
		w.pass(2 * commitEvery)
		released := *w.view.Load() // every node's
		released.Released = true
		w.view.Store(&released)
		if _, err := w.acceptors[3].Fill(w.ctx, w.blocks[:1], archive.EveryPack); !errors.Is(err, ErrMissing) {
			t.Errorf("it returned %v", err)
		}
	})
}
