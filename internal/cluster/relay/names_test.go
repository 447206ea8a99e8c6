package relay

import (
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestAPrimaryParentThatNamesWildHeightsIsLeft(t *testing.T) {
	p := &response{ID: 1}
	p.Commit.Proposals = make([]ledger.Proposal, 2)
	p.Commit.Proposals[0].Height, p.Commit.Proposals[1].Height, p.Commit.Certificate.Tip.Height = 1, 1000, 2
	r := New(Config{Lineage: ledgertest.New(1, 3, 0).Lineage}, &paxos.Status{Membership: &state.Membership{}})
	f := newFollower(r)
	primary := &parent{key: ledger.Key{1}, naming: naming{asked: 1, from: 1}}
	f.parents[primary.key], f.namers = primary, []*parent{primary}
	if err := r.Receive(primary.key, p.frame()); err != nil {
		t.Fatal(err)
	}
	f.onArrival(t.Context(), new(<-r.arrivals))
	if primary.shunnedTil <= f.now || len(r.window.spans) > 0 {
		t.Errorf("it keeps the primary parent, or its %d spans", len(r.window.spans))
	}
}
