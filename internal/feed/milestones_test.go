package feed

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestAFeedThatIsFarBehindIsGivenANearRoot(t *testing.T) {
	membership := ledgertest.New(1, 3, 0).State.Membership
	w := &witness{Config: &Config{Membership: func() *state.Membership { return membership }}, moved: make(chan struct{})}
	for height := ledger.Height(1); height <= 401; height++ { // 100 ms apart
		tick := NewTick(&ledger.Header{Height: height, Time: 100 * uint64(height)}, ledger.FeedRoot{}, nil)
		if tick.Signatures = []ledger.FeedSignature{{Node: membership.Members[0].Key()}}; height == 206 {
			tick.Signatures[0].Node = ledger.Key{} // that of no seat
		}
		w.mu.Lock()
		w.unlockAndPublish(tick)
	}
	for after, want := range map[ledger.Height]ledger.Height{0: 86, 100: 101, 101: 106, 201: 211, 390: 391, 391: 0, 401: 0} {
		var got ledger.Height
		if tick := w.milestoneAfter(after); tick != nil {
			got = tick.Root.Height
		}
		if got != want {
			t.Errorf("after block %d it is given block %d, want %d", after, got, want)
		}
	}
}
