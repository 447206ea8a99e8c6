package follow

import (
	"slices"
	"testing"
	"time"
)

// Two replicas may work out different rotas for a period: one has just started, or asked before it had counted the period's last block.
// Each then takes the other for the forwarder of some packs.
func TestTwoReplicasWithDifferentRotasDoNotWaitForEachOther(t *testing.T) {
	play(t, setting{replicas: 2, archived: true}, func(w *world) {
		w.rate /= 20
		w.makes = slices.Concat(w.replicas[:1], w.acceptors)
		w.pass((2*periodBlocks - 1) * commitEvery)
		forgetful := &w.replicas[1].writers
		forgetful.mu.Lock()
		forgetful.periods = nil
		forgetful.mu.Unlock()
		w.pass(2 * periodBlocks * commitEvery)
		w.wantAll(w.replicas, time.Minute)
	})
}
