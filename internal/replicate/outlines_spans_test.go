package replicate

import (
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestAPrimaryParentThatSendsWildHeightsIsLeft(t *testing.T) {
	log := ledgertest.New(1, 3, 0)
	p := &spanReply{ID: 1, Blocks: []*state.Block{log.Append("5 mg")}}
	p.Blocks[0].Height, p.Certificate.Tip.Height = 1000, 2
	r := NewRelay(RelayConfig{Health: new(health), Lineage: log.Lineage}, &paxos.Status{Membership: &state.Membership{}})
	f := newSpanFollower(r)
	primary := &parent{key: ledger.Key{1}, polling: polling{asked: 1, from: 1}}
	f.parents[primary.key], f.polled = primary, []*parent{primary}
	r.expect(primary.key)
	if err := r.Receive(primary.key, p.frame()); err != nil {
		t.Fatal(err)
	}
	f.onArrival(t.Context(), new(<-r.arrivals))
	if !r.config.Health.backsOff(primary.key, newOutlines) {
		t.Error("it keeps the primary parent")
	}
}
